#include <httplib.h>

#include "base/tls/credential_files.h"
#include "base/tls/tls_context.h"
#include "unit/cluster/metadata/test_cluster.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

auto create_tls_endpoint(const fs::path& credentials_directory, time_t clock_s) {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_method()),
                                                                  SSL_CTX_free);
  if (!credentials_directory.empty()) configure_tls_context(context.get(), credentials_directory);
  X509_VERIFY_PARAM_set_time(SSL_CTX_get0_param(context.get()), clock_s);
  return std::unique_ptr<SSL, decltype(&SSL_free)>(SSL_new(context.get()), SSL_free);
}

/// An empty path is a client that has no certificate and verifies nothing.
bool complete_handshake(const fs::path& server_credentials, const fs::path& client_credentials,
                        time_t clock_s = time(nullptr)) {
  const auto server = create_tls_endpoint(server_credentials, clock_s);
  const auto client = create_tls_endpoint(client_credentials, clock_s);
  BIO* server_end = nullptr;
  BIO* client_end = nullptr;
  BIO_new_bio_pair(&server_end, 0, &client_end, 0);
  SSL_set_bio(server.get(), server_end, server_end);
  SSL_set_bio(client.get(), client_end, client_end);
  for (int round = 0; round < 4; ++round) {
    const bool is_connected = SSL_connect(client.get()) == 1;
    if (SSL_accept(server.get()) == 1 && is_connected) return true;
  }
  ERR_clear_error();
  return false;
}

class CredentialsTest : public TestCluster {
 protected:
  CredentialsTest() { generate_credentials(foreign_); }

  const fs::path own_ = get_credentials_directory();
  const fs::path foreign_ = get_path("foreign");
};

TEST_F(CredentialsTest, ArePrivateAndNeverOverwritten) {
  EXPECT_EQ(fs::status(own_).permissions(), fs::perms{0700});
  EXPECT_EQ(fs::status(own_ / kPrivateKeyFileName).permissions(), fs::perms{0600});
  EXPECT_THROW(generate_credentials(own_), InputError);
}

TEST_F(CredentialsTest, AuthenticateOnlyTheirOwnCluster) {
  EXPECT_TRUE(complete_handshake(own_, own_));
  EXPECT_FALSE(complete_handshake(own_, foreign_));
  EXPECT_FALSE(complete_handshake(own_, {}));
}

TEST_F(CredentialsTest, AreValidAtAnyClockReading) {
  EXPECT_TRUE(complete_handshake(own_, own_, 0));
  EXPECT_TRUE(complete_handshake(own_, own_, time_t{1} << 36));
}

TEST_F(CredentialsTest, AreRequiredByBothEtcdPorts) {
  initial_members_ = {0};
  start_voters({0});
  const MemberAddress member = get_address(0);
  for (const int port : {member.etcd_client_port, member.etcd_peer_port}) {
    const auto is_served = [](httplib::ClientImpl&& client) {
      client.enable_server_certificate_verification(false);
      const httplib::Result response = client.Get("/version");
      return response && response->status == 200;
    };
    const auto is_served_with = [&](const fs::path& credentials) {
      return is_served(httplib::SSLClient(member.host, port, credentials / kCertificateFileName,
                                          credentials / kPrivateKeyFileName));
    };
    EXPECT_TRUE(is_served_with(own_));
    EXPECT_FALSE(is_served_with(foreign_));
    EXPECT_FALSE(is_served(httplib::SSLClient(member.host, port)));
    EXPECT_FALSE(is_served(httplib::ClientImpl(member.host, port)));
  }
}

}  // namespace
}  // namespace orbitwarp
