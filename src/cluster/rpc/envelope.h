// The JSON messages around requests and responses.
//
// A request type has a `kMethod` name, a `Response` type and JSON conversions. Bulk data follows a
// request, or precedes a response, as further messages.
#pragma once

#include "base/storage/json_fields.h"
#include "cluster/metadata/member/leader_term.h"
#include "cluster/rpc/tls_connection.h"

namespace orbitwarp {

struct EmptyMessage {
  friend void to_json(nlohmann::json& /*json*/, const EmptyMessage& /*value*/) {}
  friend void from_json(const nlohmann::json& /*json*/, EmptyMessage& /*value*/) {}
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, host, port)

struct RequestEnvelope {
  std::string method;
  nlohmann::json body;
  /// If not empty, it travels as a second message.
  ByteView attachment;
  /// A request is forwarded at most once.
  bool is_forwarded = false;
  /// Of the leader that sends the request. A node refuses it after one of a newer leader.
  std::optional<LeaderTerm> leader_term;
};

template <typename Request>
RequestEnvelope wrap_request(const Request& request, ByteView attachment = {}) {
  return {Request::kMethod, request, attachment};
}

/// Whether a node or etcd was unavailable, so that the request may be repeated.
bool is_transient_error(const std::exception& error);
bool is_disk_full_error(const std::exception& error);

void send_request(TlsConnection& connection, RequestEnvelope request);

/// Throws Error if the sender has another protocol or model version. The attachment is valid until
/// `connection` receives again.
RequestEnvelope receive_request(TlsConnection& connection);

void send_response(TlsConnection& connection, nlohmann::json body);
void send_error(TlsConnection& connection, const std::exception& error);

/// Rethrows the server's exception as InputError, DiskFullError, UnavailableError or Error.
nlohmann::json receive_response(TlsConnection& connection);

}  // namespace orbitwarp
