orbitwarp_add_module(engine orbitwarp_plan orbitwarp_results tsl::robin_map)
