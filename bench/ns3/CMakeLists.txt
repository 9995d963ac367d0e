# Programs that OrbitWarp is compared with. They need ns-3 (libns3-dev), so they are a project of
# their own:
#   cmake -S bench/ns3 -B build/ns3 && cmake --build build/ns3
cmake_minimum_required(VERSION 3.25)
project(OrbitWarpNs3Programs LANGUAGES CXX)

set(CMAKE_BUILD_TYPE Release)
set(CMAKE_CXX_STANDARD 17 CACHE STRING "The C++ standard that the ns-3 headers need")
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

# ns-3's CMake and pkg-config files name libraries that libns3-dev does not depend on.
find_path(NS3_INCLUDE_DIRECTORY ns3/simulator.h REQUIRED)
include_directories(SYSTEM ${NS3_INCLUDE_DIRECTORY})
foreach(module core network point-to-point internet applications traffic-control)
  find_library(NS3_LIBRARY_${module} ns3-${module} REQUIRED)
  link_libraries(${NS3_LIBRARY_${module}})
endforeach()

add_executable(ns3_bottleneck bottleneck.cpp)
add_executable(ns3_torus torus.cpp)
add_executable(ns3_web web.cpp)
