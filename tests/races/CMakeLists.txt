# The modules whose threads share memory, compiled once more with ThreadSanitizer. These definitions
# keep those in the libraries unlinked. The other modules are left out because the resolvers of their
# target_clones functions would call the sanitizer before it is initialized.
set(patterns base engine/core parallel run)
list(TRANSFORM patterns REPLACE ".+" "${PROJECT_SOURCE_DIR}/src/\\0/*.cpp")
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp ${patterns})
list(FILTER sources EXCLUDE REGEX "/worker_pool\\.cpp$")

add_executable(test_races EXCLUDE_FROM_ALL ${sources})
# clang-tidy would check each source once per entry of the compilation database.
set_target_properties(test_races PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
# Asio uses fences, about which GCC warns.
target_compile_options(test_races PRIVATE -fsanitize=thread -Og -g1
                                          $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
target_link_options(test_races PRIVATE -fsanitize=thread)
target_link_libraries(test_races PRIVATE orbitwarp_cluster GTest::gtest)
add_test(NAME races COMMAND test_races WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(races PROPERTIES FAIL_REGULAR_EXPRESSION ThreadSanitizer)
add_dependencies(test_programs test_races)
