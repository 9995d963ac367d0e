cmake_minimum_required(VERSION 3.20)
project(OrbitWarpExamplePlugins LANGUAGES CXX)

# Uses the installation of the `orbitwarp` on PATH, or the one in -DCMAKE_PREFIX_PATH.
find_package(OrbitWarp REQUIRED)

orbitwarp_add_plugin(handover_freeze handover_freeze.cpp)
orbitwarp_add_plugin(maximum_matching maximum_matching.cpp)
orbitwarp_add_plugin(minimum_dwell minimum_dwell.cpp)
orbitwarp_add_plugin(plugin_cubic plugin_cubic.cpp)
orbitwarp_add_plugin(round_robin round_robin.cpp)
orbitwarp_add_plugin(two_paths two_paths.cpp)
