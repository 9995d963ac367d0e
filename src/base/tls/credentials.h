// Generates the credentials of a cluster.
//
// All nodes and clients share one credentials directory: whoever may submit a plugin can run code
// on every node, so separate identities would protect nothing. It names no host, and therefore also
// serves nodes that are added later. Certificates are valid at any clock reading.
//
// The name of the authority is the *cluster id*, by which a node recognizes its data directory.
#pragma once

#include <filesystem>
#include <string>

namespace orbitwarp {

/// The id of a *new* cluster shows that none of its nodes ever had data of a format version below
/// 3, which lacks the id.
std::string generate_cluster_id(bool is_new_cluster);
bool is_new_cluster_id(const std::string& cluster_id);

/// Creates `credentials_directory` with mode 0700 and a new certificate authority, for use with
/// configure_tls_context. Throws InputError if it already holds credentials. An empty `cluster_id`
/// stands for a new one.
void generate_credentials(const std::filesystem::path& credentials_directory,
                          const std::string& cluster_id = "");

/// Also accepts the output of issue_host_certificate.
std::string read_cluster_id(const std::filesystem::path& credentials_directory);

/// Replaces the authority in `credentials_directory`, and keeps the cluster id and the files'
/// owners and modes. It may be repeated after an interruption.
void replace_credentials(const std::filesystem::path& credentials_directory);

/// Writes a new key and a certificate for `host` (a DNS name or an IP address), signed by the
/// cluster's authority, to `output_directory`. etcd needs one because it verifies host names.
void issue_host_certificate(const std::filesystem::path& credentials_directory,
                            const std::string& host, const std::filesystem::path& output_directory);

}  // namespace orbitwarp
