orbitwarp_add_module(engine orbitwarp_results)

# One ACK passes through six source files, whose calls a unity build inlines.
file(GLOB tcp_sources CONFIGURE_DEPENDS host/tcp/*.cpp host/congestion/*.cpp)
set_target_properties(orbitwarp_engine PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
set_source_files_properties(${tcp_sources} PROPERTIES UNITY_GROUP tcp)

# Packing two scalars into one vector store lengthens the event loop's dependency chains.
file(GLOB_RECURSE event_loop_sources CONFIGURE_DEPENDS *.cpp)
list(FILTER event_loop_sources EXCLUDE REGEX "/engine/(core|host/tcp|host/congestion)/")
set_source_files_properties(${event_loop_sources} PROPERTIES COMPILE_OPTIONS
                                                             "-fno-tree-slp-vectorize;-fno-strict-aliasing")
