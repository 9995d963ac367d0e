// Generates the credentials of a cluster.
//
// All nodes and clients share one credentials directory: whoever may submit a plugin can run code
// on every node, so separate identities would protect nothing. It names no host, and therefore also
// serves nodes that are added later. Certificates are valid at any clock reading.
#pragma once

#include <filesystem>
#include <string>

namespace orbitwarp {

/// Creates `credentials_directory` with mode 0700 and a new certificate authority, for use with
/// configure_tls_context. Throws InputError if it already holds credentials.
void generate_credentials(const std::filesystem::path& credentials_directory);

/// Replaces the authority in `credentials_directory`. It may be repeated after an interruption.
void replace_credentials(const std::filesystem::path& credentials_directory);

/// Writes a new key and a certificate for `host` (a DNS name or an IP address), signed by the
/// cluster's authority, to `output_directory`. etcd needs one because it verifies host names.
void issue_host_certificate(const std::filesystem::path& credentials_directory,
                            const std::string& host, const std::filesystem::path& output_directory);

}  // namespace orbitwarp
