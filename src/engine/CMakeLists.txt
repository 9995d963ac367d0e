orbitwarp_add_module(engine orbitwarp_results)

# One ACK passes through eight source files, whose calls a unity build inlines.
file(GLOB tcp_sources CONFIGURE_DEPENDS host/tcp/*.cpp host/congestion/*.cpp
     host/application/*.cpp)
set_target_properties(orbitwarp_engine PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
set_source_files_properties(${tcp_sources} host/endpoint_driver.cpp PROPERTIES UNITY_GROUP tcp)

# Packing two scalars into one vector store lengthens the event loop's dependency chains.
target_compile_options(orbitwarp_engine PRIVATE -fno-tree-slp-vectorize)

# GCC would note for each Event parameter that its ABI changed in GCC 4.6.
target_compile_options(orbitwarp_engine PRIVATE -Wno-psabi)
