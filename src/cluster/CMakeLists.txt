orbitwarp_add_module(cluster orbitwarp_run PkgConfig::httplib spdlog::spdlog)
target_link_libraries(orbitwarp_cluster PRIVATE SQLite::SQLite3 tomlplusplus::tomlplusplus)
