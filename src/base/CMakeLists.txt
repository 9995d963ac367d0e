orbitwarp_add_module(base fmt::fmt cereal::cereal nlohmann_json::nlohmann_json PkgConfig::sleef
                     PkgConfig::xxhash OpenSSL::SSL OpenSSL::Crypto zstd::libzstd_shared
                     spdlog::spdlog Threads::Threads)
