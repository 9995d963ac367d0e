#include "kernel_endpoint.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <bit>
#include <cstring>
#include <sstream>

#include "base/byte_stream.h"
#include "engine/host/tcp/flow_settings.h"

namespace orbitwarp {
namespace {

constexpr std::array kAlgorithmNames = {"reno", "cubic", "bbr"};
constexpr int kDeviceQueuePackets = 10'000;

int check_result(int result, std::string_view operation) {
  if (result < 0) throw_system_error(operation);
  return result;
}

/// The addresses exist only inside the two namespaces of a flow.
sockaddr make_address(unsigned direction) {
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(5000);
  address.sin_addr.s_addr = inet_addr(direction == 0 ? "192.0.2.1" : "192.0.2.2");
  return std::bit_cast<sockaddr>(address);
}

/// The byte count of a nonblocking read or write, or 0 if it would block.
std::size_t check_transfer(ssize_t result, std::string_view operation) {
  return result < 0 && errno == EAGAIN ? 0 : check_result(result, operation);
}

/// In the calling thread's network namespace.
void set_tcp_parameter(const std::string& name, std::string_view value) {
  write_all(open_file("/proc/sys/net/ipv4/" + name, O_WRONLY).get(), value, name);
}

}  // namespace

KernelEndpoint::KernelEndpoint(const Scenario& scenario, FlowId flow, unsigned direction)
    : direction_(direction),
      is_listener_(get_traffic_table(scenario, flow).application.has_value() == (direction == 0)) {
  check_result(unshare(CLONE_NEWNET), "creating a network namespace, which needs root");
  // The scenario's receive window is unlimited, whereas a buffer that grows from the default of
  // 128 KiB limits the first loss recovery.
  set_tcp_parameter("tcp_rmem", "4096 33554432 33554432");
  if (get_traffic_table(scenario, flow).congestion)
    throw Error("the kernel has only the algorithms newreno, cubic and bbr");
  set_tcp_parameter("tcp_ecn", get_traffic_table(scenario, flow).tcp.ecn ? "1" : "0");
  counter_file_ = open_file("/proc/thread-self/net/netstat", O_RDONLY);
  socket_ = FileDescriptor(check_result(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket"));
  // Segments then have the same payload as in the model.
  create_device(scenario.flows[flow].packet_bytes + TCPOLEN_TSTAMP_APPA);
  const char* algorithm = kAlgorithmNames.at(
      static_cast<int>(get_traffic_table(scenario, flow).tcp.congestion_control));
  check_result(setsockopt(socket_.get(), IPPROTO_TCP, TCP_CONGESTION, algorithm, strlen(algorithm)),
               fmt::format("selecting the congestion control {}", algorithm));
  if (const TrafficTable& table = get_traffic_table(scenario, flow); table.application) {
    const int enabled = 1;
    check_result(setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled),
                 "TCP_NODELAY");
    set_tcp_parameter("tcp_slow_start_after_idle", table.tcp.slow_start_after_idle ? "1" : "0");
  } else if (direction == 0) {
    unsent_bytes_ = UINT64_MAX;
  }
  if (!is_listener_) return;
  const sockaddr address = make_address(direction);
  check_result(bind(socket_.get(), &address, sizeof address), "bind");
  check_result(listen(socket_.get(), 1), "listen");
}

std::map<std::string, std::int64_t> KernelEndpoint::read_counters() const {
  Bytes text;
  std::array<char, 4096> chunk{};
  while (const int size =
             check_result(pread(counter_file_.get(), chunk.data(), chunk.size(), text.size()),
                          "reading netstat")) {
    text.append(chunk.data(), size);
  }
  // The first line has a label and the names, and the second that label and the values.
  std::istringstream names(text.substr(0, text.find('\n')));
  std::istringstream values(text.substr(text.find('\n')));
  std::string name;
  names >> name;
  values >> name;
  std::map<std::string, std::int64_t> counters;
  while (names >> name) values >> counters[name];
  return counters;
}

bool KernelEndpoint::mark_packet(Bytes& content) {
  auto header = ByteReader(content).read_value<iphdr>();
  if (IPTOS_ECN(header.tos) == IPTOS_ECN_NOT_ECT) return false;
  // RFC 1624: the complement of the checksum grows as the field does.
  const std::uint32_t sum =
      static_cast<std::uint16_t>(~ntohs(header.check)) + IPTOS_ECN_CE - IPTOS_ECN(header.tos);
  header.check = htons(~(sum + (sum >> 16)));
  header.tos |= IPTOS_ECN_CE;
  content.replace(0, sizeof header, view_bytes(header));
  return true;
}

void KernelEndpoint::run_application() {
  static const Bytes kPayload(1 << 22, '\0');
  if (!is_connected_ && is_listener_) {
    const int connection = accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK);
    is_connected_ = connection >= 0 || errno != EAGAIN;
    if (is_connected_) socket_ = FileDescriptor(check_result(connection, "accept"));
  } else if (!is_connected_ && unsent_bytes_ > 0) {
    const sockaddr peer = make_address(1 - direction_);
    if (connect(socket_.get(), &peer, sizeof peer) < 0 && errno != EINPROGRESS) {
      throw_system_error("connect");
    }
    is_connected_ = true;
  }
  if (!is_connected_) return;
  received_bytes_ += check_transfer(recv(socket_.get(), nullptr, INT32_MAX, MSG_TRUNC), "recv");
  if (unsent_bytes_ == 0) return;
  unsent_bytes_ -= check_transfer(
      send(socket_.get(), kPayload.data(), std::min(kPayload.size(), unsent_bytes_), MSG_NOSIGNAL),
      "send");
}

void KernelEndpoint::write_packet(ByteView content) const {
  write_all(device_.get(), content, "a TUN device");
}

KernelEndpoint::Packet KernelEndpoint::read_packet() {
  for (;;) {
    const ssize_t result = read(device_.get(), packet_buffer_.data(), packet_buffer_.size());
    const ByteView content(packet_buffer_.data(), check_transfer(result, "reading a TUN device"));
    if (content.empty()) return {};
    ByteReader reader(content);
    // A new device also sends IPv6 router solicitations.
    if (reader.read_value<iphdr>().version != IPVERSION) continue;
    const std::size_t option_bytes = 4 * reader.read_value<tcphdr>().doff - sizeof(tcphdr);
    return {content, static_cast<std::uint16_t>(content.size() - option_bytes)};
  }
}

void KernelEndpoint::create_device(int mtu_bytes) {
  device_ = open_file("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  check_result(ioctl(device_.get(), TUNSETIFF, &request), "creating a TUN device");
  const auto configure_device = [&](unsigned long operation) {
    check_result(ioctl(socket_.get(), operation, &request), "configuring a TUN device");
  };
  request.ifr_mtu = mtu_bytes;
  configure_device(SIOCSIFMTU);
  request.ifr_qlen = kDeviceQueuePackets;
  configure_device(SIOCSIFTXQLEN);
  request.ifr_addr = make_address(direction_);
  configure_device(SIOCSIFADDR);
  request.ifr_dstaddr = make_address(1 - direction_);
  configure_device(SIOCSIFDSTADDR);
  request.ifr_flags = IFF_UP | IFF_NOARP;
  configure_device(SIOCSIFFLAGS);
}

}  // namespace orbitwarp
