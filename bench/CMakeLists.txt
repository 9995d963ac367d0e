# bench/micro/<module>/<name>.cpp becomes the program bench_<name>, linked against <module>.
add_custom_target(bench_programs DEPENDS orbitwarp)
foreach(module IN LISTS ORBITWARP_MODULES)
  file(GLOB sources CONFIGURE_DEPENDS micro/${module}/*.cpp)
  foreach(source IN LISTS sources)
    cmake_path(GET source STEM name)
    add_executable(bench_${name} EXCLUDE_FROM_ALL ${source})
    target_link_libraries(bench_${name} PRIVATE orbitwarp_${module})
    if(module STREQUAL "model")
      target_link_libraries(bench_${name} PRIVATE orbitwarp_schemes)
    endif()
    add_dependencies(bench_programs bench_${name})
  endforeach()
endforeach()

# The network of validation/validate_linux_tcp.py.
file(GLOB sources CONFIGURE_DEPENDS validation/kernel_tcp/*.cpp)
add_executable(tcp_relay EXCLUDE_FROM_ALL ${sources})
target_link_libraries(tcp_relay PRIVATE orbitwarp_schemes orbitwarp_engine)
add_dependencies(bench_programs tcp_relay)

# The traffic in the virtual machine of validation/validate_queue_disciplines.py.
add_executable(bottleneck_flows EXCLUDE_FROM_ALL validation/kernel_queue/bottleneck_flows.cpp)
add_dependencies(bench_programs bottleneck_flows)

# The plugin of many_nodes.py.
add_library(paced_handover MODULE EXCLUDE_FROM_ALL paced_handover.cpp)
target_include_directories(paced_handover PRIVATE ${PROJECT_SOURCE_DIR}/include)
set_target_properties(paced_handover PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_dependencies(bench_programs paced_handover)

# The client of validation/validate_video.py.
add_executable(trace_player EXCLUDE_FROM_ALL validation/trace_player.cpp)
target_link_libraries(trace_player PRIVATE orbitwarp_schemes orbitwarp_engine)
add_dependencies(bench_programs trace_player)
