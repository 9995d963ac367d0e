#include "cluster/protocol/bandwidth_probe.h"

namespace orbitwarp {

bool probe_bandwidth(RpcClientPool& clients, const ProbeBandwidthRequest& request) {
  const Milliseconds timeout(request.timeout_ms);
  const auto receive_padding = [&](TlsConnection& connection) {
    const SteadyClock::time_point start_time = SteadyClock::now();
    send_request(connection, wrap_request(ReadPaddingRequest{request.size_bytes}));
    for (std::uint64_t received_bytes = 0; received_bytes < request.size_bytes;) {
      received_bytes += connection.receive_message().size();
      // The exception closes the connection, which stops the source.
      if (has_elapsed(start_time, timeout))
        throw UnavailableError("the bandwidth probe exceeded {} ms", request.timeout_ms);
    }
    receive_response(connection);
  };
  try {
    clients.get_client(request.source).use_connection(kHeartbeatTimeout, receive_padding);
    return true;
  } catch (const UnavailableError&) {
    return false;
  }
}

nlohmann::json send_padding(const RequestEnvelope& envelope, TlsConnection& connection) {
  const Bytes padding(16 << 10, '\0');
  const std::uint64_t size_bytes = envelope.body.get<ReadPaddingRequest>().size_bytes;
  for (std::uint64_t sent_bytes = 0; sent_bytes < size_bytes; sent_bytes += padding.size())
    connection.send_message(ByteView(padding).substr(0, size_bytes - sent_bytes));
  return {};
}

}  // namespace orbitwarp
