#pragma once

#include <openssl/ssl.h>

#include <filesystem>

namespace orbitwarp {

/// Restricts `context` to TLS 1.3 with mutual authentication by the cluster's credentials. It then
/// serves for either end of a connection. It presents the certificate in `identity_directory`, or
/// if that is empty the cluster's.
///
/// Also makes the process ignore SIGPIPE, which OpenSSL would raise on a closed connection.
void configure_tls_context(SSL_CTX* context, const std::filesystem::path& credentials_directory,
                           const std::filesystem::path& identity_directory = {});

}  // namespace orbitwarp
