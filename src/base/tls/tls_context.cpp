#include "base/tls/tls_context.h"

#include <csignal>

#include "base/tls/credential_files.h"
#include "base/tls/openssl_error.h"

namespace orbitwarp {

void configure_tls_context(SSL_CTX* context, const std::filesystem::path& credentials_directory,
                           const std::filesystem::path& identity_directory) {
  std::signal(SIGPIPE, SIG_IGN);
  const auto& directory = identity_directory.empty() ? credentials_directory : identity_directory;
  const std::string issuer_path = credentials_directory / kCertificateFileName;
  const std::string certificate_path = directory / kCertificateFileName;
  const std::string key_path = directory / kPrivateKeyFileName;
  check_openssl(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1,
                "select TLS 1.3");
  check_openssl(SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()) == 1 &&
                    SSL_CTX_load_verify_file(context, issuer_path.c_str()) == 1,
                "load the certificate " + certificate_path);
  check_openssl(SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM) == 1 &&
                    SSL_CTX_check_private_key(context) == 1,
                "load the private key " + key_path);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Sessions are never resumed, and an unread ticket would turn a close into a connection reset.
  SSL_CTX_set_num_tickets(context, 0);
}

}  // namespace orbitwarp
