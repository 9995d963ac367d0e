#include "cluster/metadata/client/etcd_gateway.h"

#include <httplib.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <csignal>

#include "base/errors.h"
#include "base/tls/credential_files.h"
#include "cluster/metadata/client/value_checksum.h"

namespace orbitwarp {
namespace {

using Status = EtcdReply::Status;

constexpr std::size_t kMaxIdleConnectionsPerMember = 16;

/// gRPC status codes.
enum GrpcCode : std::uint8_t {
  kInvalidArgument = 3,
  kNotFound = 5,
  kResourceExhausted = 8,
  kFailedPrecondition = 9,
  kOutOfRange = 11,
};

Status classify_etcd_error(int code, const std::string& message) {
  // etcd returns these three before it proposes a request to Raft.
  if (message == "etcdserver: no leader" || message == "etcdserver: too many requests" ||
      message == "etcdserver: rpc not supported for learner") {
    return Status::kUnavailable;
  }
  switch (code) {
    case kNotFound:
      return Status::kNotFound;
    case kInvalidArgument:
    case kResourceExhausted:
    case kFailedPrecondition:
    case kOutOfRange:
      return Status::kRejected;
    default:
      return Status::kUnknown;
  }
}

Status classify_transport_error(httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout:
    case httplib::Error::SSLConnection:
    case httplib::Error::SSLLoadingCerts:
    case httplib::Error::SSLServerVerification:
      return Status::kUnavailable;
    default:
      return Status::kUnknown;
  }
}

std::optional<Bytes> decode_entry_value(const nlohmann::json& entry) {
  Bytes value = get_bytes_field(entry, "value");
  // A node of an earlier release registers itself before any other node can refuse it.
  if (is_value_without_checksum(value)) return value;
  return remove_value_checksum(get_bytes_field(entry, "key"), value);
}

EtcdReply parse_reply(const httplib::Result& response) {
  if (!response) {
    return {classify_transport_error(response.error()),
            httplib::to_string(response.error()) + " error"};
  }
  nlohmann::json body = nlohmann::json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (!body.is_object()) return {Status::kUnknown, fmt::format("HTTP {}", response->status)};
  if (body.contains("kvs")) {
    for (const nlohmann::json& entry : body["kvs"]) {
      if (decode_entry_value(entry)) continue;
      return {Status::kCorrupt,
              fmt::format("etcd's value of {} is corrupt", get_bytes_field(entry, "key"))};
    }
  }
  // A streaming method nests its answer in "result", and may report an error with HTTP 200.
  if (body.contains("result")) return {Status::kOk, "", std::move(body["result"])};
  // The answers about alarms and to a transfer of the leadership have no header.
  if (body.contains("header") || body.contains("alarms") ||
      (body.empty() && response->status == 200))
    return {Status::kOk, "", std::move(body)};
  const std::string message = body.value("message", response->body);
  return {classify_etcd_error(body.value("code", 0), message), message};
}

}  // namespace

EtcdGateway::EtcdGateway(std::filesystem::path credentials_directory)
    : credentials_directory_(std::move(credentials_directory)) {
  std::signal(SIGPIPE, SIG_IGN);
}

EtcdGateway::~EtcdGateway() = default;

EtcdReply EtcdGateway::post_request(const MemberAddress& member, const std::string& method,
                                    const nlohmann::json& request,
                                    std::chrono::milliseconds timeout) {
  Connection connection = acquire_connection(member);
  connection->set_connection_timeout(timeout);
  connection->set_write_timeout(timeout);
  connection->set_read_timeout(timeout);
  // With this header, a member that has no leader refuses at once instead of blocking.
  const httplib::Headers headers = {{"Grpc-Metadata-Hasleader", "true"}};
  // SSL_get_error(3) requires an empty error queue, and httplib never clears it.
  ERR_clear_error();
  const httplib::Result response =
      connection->Post("/v3/" + method, headers, request.dump(), "application/json");
  // A new client loads the credentials, which takes milliseconds, and a member that is down gets
  // many attempts. A client that could not connect has no socket, and connects again.
  if (response || response.error() == httplib::Error::Connection)
    release_connection(member, std::move(connection));
  return parse_reply(response);
}

EtcdGateway::Connection EtcdGateway::acquire_connection(const MemberAddress& member) {
  {
    const std::lock_guard lock(mutex_);
    std::vector<Connection>& idle = idle_connections_[{member.host, member.etcd_client_port}];
    if (!idle.empty()) {
      Connection connection = std::move(idle.back());
      idle.pop_back();
      return connection;
    }
  }
  const std::string certificate_path = credentials_directory_ / kCertificateFileName;
  auto connection =
      std::make_unique<httplib::SSLClient>(member.host, member.etcd_client_port, certificate_path,
                                           credentials_directory_ / kPrivateKeyFileName);
  if (!connection->is_valid()) {
    throw Error("cannot load the credentials in {}", credentials_directory_.string());
  }
  connection->set_ca_cert_path(certificate_path);
  connection->set_keep_alive(true);
  connection->set_tcp_nodelay(true);
  return connection;
}

void EtcdGateway::release_connection(const MemberAddress& member, Connection connection) {
  const std::lock_guard lock(mutex_);
  std::vector<Connection>& idle = idle_connections_[{member.host, member.etcd_client_port}];
  if (idle.size() < kMaxIdleConnectionsPerMember) idle.push_back(std::move(connection));
}

Bytes get_bytes_field(const nlohmann::json& object, const char* field) {
  const std::string text = object.value(field, "");
  Bytes bytes(text.size(), '\0');
  const int padded_size =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), text.size());
  if (padded_size < 0) throw Error("etcd returned invalid base64 in the field {}", field);
  bytes.resize(padded_size - text.ends_with("=") - text.ends_with("=="));
  return bytes;
}

Bytes get_entry_value(const nlohmann::json& entry) { return decode_entry_value(entry).value(); }

std::int64_t get_integer_field(const nlohmann::json& object, const char* field) {
  return std::stoll(object.value(field, "0"));
}

}  // namespace orbitwarp
