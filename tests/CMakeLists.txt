find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)

# Builds every program that the tests need.
add_custom_target(test_programs DEPENDS orbitwarp)
# Builds those that scripts/test-engine needs.
add_custom_target(engine_test_programs DEPENDS orbitwarp orbitwarp_failpoints reference_simulator)

# The program with working failpoints: this definition keeps the one in orbitwarp_base unlinked.
add_executable(orbitwarp_failpoints EXCLUDE_FROM_ALL failpoints/failpoint.cpp)
target_link_libraries(orbitwarp_failpoints PRIVATE orbitwarp_cli)
add_dependencies(test_programs orbitwarp_failpoints)

function(add_test_shards name shard_count)
  foreach(shard RANGE 1 ${shard_count})
    math(EXPR shard_index "${shard} - 1")
    add_test(NAME ${name}_${shard} COMMAND test_${name})
    set(environment RC_PARAMS=seed=1 GTEST_TOTAL_SHARDS=${shard_count}
                    GTEST_SHARD_INDEX=${shard_index})
    set_tests_properties(${name}_${shard} PROPERTIES ENVIRONMENT "${environment}")
  endforeach()
endfunction()

# One GoogleTest program per directory of tests/unit: unit/model/plan becomes test_model_plan.
file(GLOB_RECURSE directories RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit CONFIGURE_DEPENDS
     unit/*.cpp)
list(TRANSFORM directories REPLACE "/[^/]+$" "")
list(REMOVE_DUPLICATES directories)
foreach(directory IN LISTS directories)
  string(REGEX MATCH "^[^/]+" module ${directory})
  string(REPLACE "/" "_" name ${directory})
  file(GLOB sources CONFIGURE_DEPENDS unit/${directory}/*.cpp)
  add_executable(test_${name} EXCLUDE_FROM_ALL ${sources})
  target_include_directories(test_${name} PRIVATE .)
  target_compile_definitions(test_${name}
                             PRIVATE ORBITWARP_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  target_link_libraries(test_${name} PRIVATE orbitwarp_${module} GTest::gmock_main rapidcheck
                                             rapidcheck_gtest)
  if(module STREQUAL "model" OR name STREQUAL "engine_host")
    target_link_libraries(test_${name} PRIVATE orbitwarp_schemes)
  endif()
  # These tests wait for timeouts and for etcd.
  if(module STREQUAL "cluster")
    add_test_shards(${name} 12)
  else()
    add_test_shards(${name} 1)
  endif()
  add_dependencies(test_programs test_${name})
  if(module MATCHES "^(engine|parallel)$")
    add_dependencies(engine_test_programs test_${name})
  endif()
endforeach()

# The leader in virtual time: virtual_time.cpp keeps src/base/concurrency.cpp unlinked.
file(GLOB sources CONFIGURE_DEPENDS simulation/*.cpp)
add_executable(test_simulation EXCLUDE_FROM_ALL ${sources})
target_include_directories(test_simulation PRIVATE .)
target_link_libraries(test_simulation PRIVATE orbitwarp_cluster GTest::gmock_main)
add_test_shards(simulation 24)
add_dependencies(test_programs test_simulation)

add_executable(reference_simulator EXCLUDE_FROM_ALL reference/reference_access.cpp
                                                    reference/reference_agents.cpp
                                                    reference/reference_conditions.cpp
                                                    reference/reference_discipline.cpp
                                                    reference/reference_network.cpp
                                                    reference/reference_queues.cpp
                                                    reference/reference_routes.cpp
                                                    reference/reference_simulator.cpp)
target_link_libraries(reference_simulator PRIVATE orbitwarp_schemes orbitwarp_engine)
add_dependencies(test_programs reference_simulator)

# ThreadSanitizer cannot be combined with AddressSanitizer.
if(NOT ORBITWARP_SANITIZE)
  add_subdirectory(races)
endif()
