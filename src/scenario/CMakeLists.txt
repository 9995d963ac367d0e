orbitwarp_add_module(scenario orbitwarp_base orbitwarp_storage)
target_link_libraries(orbitwarp_scenario PRIVATE tomlplusplus::tomlplusplus csv)
orbitwarp_embed_files(orbitwarp_scenario data ${PROJECT_SOURCE_DIR}/data cities.csv
                      preset_traffic.toml)
file(GLOB constellations CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/data/presets/*.toml)
orbitwarp_embed_files(orbitwarp_scenario preset ${PROJECT_SOURCE_DIR} ${constellations}
                      scenarios/reference.toml scenarios/small.toml scenarios/starlink-beams.toml)
target_compile_options(orbitwarp_scenario PRIVATE -fopenmp-simd)
