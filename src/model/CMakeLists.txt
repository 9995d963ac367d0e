orbitwarp_add_module(model orbitwarp_base nanoflann::nanoflann ${CMAKE_DL_LIBS}
                     EXCLUDE_DIRECTORY schemes)
target_link_libraries(orbitwarp_model PRIVATE tomlplusplus::tomlplusplus csv)
orbitwarp_embed_files(orbitwarp_model data ${PROJECT_SOURCE_DIR}/data cities.csv
                      preset_traffic.toml)
file(GLOB constellations CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/data/presets/*.toml)
orbitwarp_embed_files(orbitwarp_model preset ${PROJECT_SOURCE_DIR} ${constellations}
                      scenarios/backbone.toml scenarios/reference.toml scenarios/small.toml
                      scenarios/starlink-beams.toml scenarios/subscribers.toml
                      scenarios/subscribers-applications.toml)
target_compile_options(orbitwarp_model PRIVATE -fopenmp-simd)

add_subdirectory(schemes)
