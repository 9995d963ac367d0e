orbitwarp_add_module(metadata orbitwarp_storage orbitwarp_transport nlohmann_json::nlohmann_json
                     PkgConfig::httplib spdlog::spdlog)
