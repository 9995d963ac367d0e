orbitwarp_add_module(results orbitwarp_orbit orbitwarp_storage tsl::robin_map)
target_compile_options(orbitwarp_results PRIVATE -fopenmp-simd)
