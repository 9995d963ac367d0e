orbitwarp_add_module(results orbitwarp_model tsl::robin_map)
target_compile_options(orbitwarp_results PRIVATE -fopenmp-simd)
