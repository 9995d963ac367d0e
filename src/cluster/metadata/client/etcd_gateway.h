// Single requests to the JSON gateway of an etcd member, over pooled mutual-TLS connections.
#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>

#include "cluster/metadata/member/member_options.h"

namespace httplib {
class SSLClient;
}

namespace orbitwarp {

/// About a megabyte of run records, which a member sends in a fraction of a second.
inline constexpr int kRangePageKeys = 1000;

struct EtcdReply {
  enum class Status : std::uint8_t {
    kOk,
    /// The member cannot serve the request, and has not applied it.
    kUnavailable,
    /// The request was sent and may take effect at any time.
    kUnknown,
    /// The lease or the member that the request names does not exist.
    kNotFound,
    /// Every member would refuse the request in the current state.
    kRejected,
    /// The member has returned a value with a wrong checksum.
    kCorrupt,
  };
  Status status = Status::kUnavailable;
  std::string error_message;
  /// etcd omits fields that are zero, false or empty.
  nlohmann::json body;

  bool is_ok() const { return status == Status::kOk; }
  bool is_answer() const { return is_ok() || status == Status::kNotFound; }
};

/// Thread-safe. Makes the process ignore SIGPIPE, which OpenSSL raises on a closed connection.
class EtcdGateway {
 public:
  explicit EtcdGateway(std::filesystem::path credentials_directory);
  ~EtcdGateway();

  /// Posts to /v3/`method`. `timeout` bounds each of connecting, writing and reading.
  EtcdReply post_request(const MemberAddress& member, const std::string& method,
                         const nlohmann::json& request, std::chrono::milliseconds timeout);

 private:
  using Connection = std::unique_ptr<httplib::SSLClient>;

  Connection acquire_connection(const MemberAddress& member);
  void release_connection(const MemberAddress& member, Connection connection);

  const std::filesystem::path credentials_directory_;
  std::mutex mutex_;
  std::map<std::pair<std::string, std::uint16_t>, std::vector<Connection>> idle_connections_;
};

/// Keys and values are base64 in the gateway's JSON.
Bytes get_bytes_field(const nlohmann::json& object, const char* field);
/// The value of an element of "kvs" in a reply that is ok, without its checksum.
Bytes get_entry_value(const nlohmann::json& entry);
/// 64-bit integers are decimal strings.
std::int64_t get_integer_field(const nlohmann::json& object, const char* field);

}  // namespace orbitwarp
