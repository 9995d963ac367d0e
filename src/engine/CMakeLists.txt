orbitwarp_add_module(engine orbitwarp_base tsl::robin_map)
