#include "cluster/protocol/bandwidth_probe.h"

#include <gtest/gtest.h>

#include <csignal>

#include "base/temporary_directory.h"
#include "base/tls/credentials.h"
#include "base/tls/tls_acceptor.h"
#include "cluster/protocol/cluster_file.h"

namespace orbitwarp {
namespace {

void serve_padding(AuthenticatedClient client) {
  try {
    for (TlsConnection connection(std::move(client), kRequestTimeout);;)
      send_response(connection, send_padding(receive_request(connection), connection));
  } catch (const UnavailableError&) {
    // The client has closed the connection.
  }
}

TEST(BandwidthProbeTest, SucceedsOnlyIfAllBytesArriveWithinTheTimeout) {
  std::signal(SIGPIPE, SIG_IGN);
  const TemporaryDirectory directory;
  generate_credentials(directory.get_path() / "credentials");
  const TlsContext context = create_tls_context(directory.get_path() / "credentials");
  const FileDescriptor listener = create_listener({kLoopbackAddress});
  const Thread server([&](const std::stop_token& stop_token) {
    accept_tls_clients(context.get(), listener.get(), {}, stop_token, serve_padding);
  });
  const Endpoint source{kLoopbackAddress, get_listener_port(listener)};
  RpcClientPool clients(context);
  EXPECT_FALSE(probe_bandwidth(clients, {source, /*size_bytes=*/1ULL << 50, /*timeout_ms=*/20}));
  // The server has one thread, so these also require that the first transfer has ended.
  for (const std::uint64_t size_bytes : {0, 1, 16 << 10, 100'000})
    EXPECT_TRUE(probe_bandwidth(clients, {source, size_bytes, /*timeout_ms=*/60'000}));
}

}  // namespace
}  // namespace orbitwarp
