#include <netinet/in.h>
#include <netinet/tcp.h>

#include "unit/cluster/metadata/test_cluster.h"

namespace orbitwarp {
namespace {

using EtcdProxyTest = TestCluster;

/// Returns 0 if `descriptor` has no such option.
int get_socket_option(int descriptor, int level, int option) {
  int value = 0;
  socklen_t size_bytes = sizeof value;
  return getsockopt(descriptor, level, option, &value, &size_bytes) == 0 ? value : 0;
}

TEST_F(EtcdProxyTest, AcceptedConnectionsProbeSilentPeersEvery30Seconds) {
  initial_members_ = {0};
  start_voters({0});
  write_value(0, "key", "value");
  int connection_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    connection_count += get_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE) == 1 &&
                        get_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE) == 30 &&
                        get_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL) == 30;
  }
  EXPECT_GT(connection_count, 0);
}

}  // namespace
}  // namespace orbitwarp
