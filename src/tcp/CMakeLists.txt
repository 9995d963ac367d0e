orbitwarp_add_module(tcp orbitwarp_scenario)
# One ACK passes through six source files, whose calls this inlines.
set_target_properties(orbitwarp_tcp PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
