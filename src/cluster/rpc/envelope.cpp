#include "cluster/rpc/envelope.h"

#include "base/version.h"
#include "cluster/metadata/client/metadata_store.h"
#include "cluster/rpc/queue_full_error.h"
#include "parallel/machine/machine_protocol.h"

namespace orbitwarp {
namespace {

constexpr int kProtocolVersion = 5;

std::string_view get_error_type(const std::exception& error) {
  if (dynamic_cast<const InputError*>(&error) != nullptr) return "input";
  if (dynamic_cast<const QueueFullError*>(&error) != nullptr) return "queue_full";
  if (is_disk_full_error(error)) return "disk_full";
  return is_transient_error(error) ? "unavailable" : "failure";
}

}  // namespace

bool is_transient_error(const std::exception& error) {
  return dynamic_cast<const UnavailableError*>(&error) != nullptr ||
         dynamic_cast<const MetadataUnavailableError*>(&error) != nullptr;
}

bool is_disk_full_error(const std::exception& error) {
  return dynamic_cast<const DiskFullError*>(&error) != nullptr ||
         classify_exception(error) == MachineFailed::Kind::kDiskFull;
}

void send_request(TlsConnection& connection, RequestEnvelope request) {
  nlohmann::json json;
  json["protocol_version"] = kProtocolVersion;
  json["model_version"] = kModelVersion;
  json["method"] = request.method;
  json["body"] = std::move(request.body);
  json["is_forwarded"] = request.is_forwarded;
  json["leader_term"] = request.leader_term;
  json["has_attachment"] = !request.attachment.empty();
  connection.send_message(encode_json(json));
  if (!request.attachment.empty()) connection.send_message(request.attachment);
}

RequestEnvelope receive_request(TlsConnection& connection) {
  nlohmann::json json = nlohmann::json::parse(connection.receive_message());
  const ByteView attachment = json.at("has_attachment") ? connection.receive_message() : ByteView();
  const int protocol_version = json.at("protocol_version");
  const int model_version = json.at("model_version");
  if (protocol_version != kProtocolVersion || model_version != kModelVersion) {
    throw Error(
        "the node has model version {} and protocol version {}, but its caller has {} and {}",
        kModelVersion, kProtocolVersion, model_version, protocol_version);
  }
  return {json.at("method"), std::move(json.at("body")), attachment,
          json.value("is_forwarded", false), json["leader_term"].get<std::optional<LeaderTerm>>()};
}

void send_response(TlsConnection& connection, nlohmann::json body) {
  connection.send_message(encode_json({{"body", std::move(body)}}));
}

void send_error(TlsConnection& connection, const std::exception& error) {
  connection.send_message(encode_json({{"error", error.what()}, {"type", get_error_type(error)}}));
}

nlohmann::json receive_response(TlsConnection& connection) {
  nlohmann::json json = nlohmann::json::parse(connection.receive_message());
  if (!json.contains("error")) return std::move(json.at("body"));
  const std::string message = json.at("error");
  if (json.at("type") == "input") throw InputError("{}", message);
  if (json.at("type") == "unavailable") throw UnavailableError("{}", message);
  if (json.at("type") == "queue_full") throw QueueFullError("{}", message);
  if (json.at("type") == "disk_full") throw DiskFullError("{}", message);
  throw Error("{}", message);
}

}  // namespace orbitwarp
