#include "cluster/protocol/object_download.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <deque>

#include "base/storage/disk_reserve.h"
#include "base/storage/object_file.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kChunkTimeout = 5s;
constexpr std::uint64_t kMinStripeBytes = 2 << 20;

using ChunkConsumer = std::function<void(ByteView)>;
/// Passes the chunks of the object on one source to its argument.
using ChunkReader = std::function<void(const ChunkConsumer&)>;

void receive_stripes(const std::vector<TlsConnection*>& connections, const ChunkConsumer& consume) {
  for (std::deque open(connections.begin(), connections.end()); !open.empty(); open.pop_front()) {
    if (const ByteView chunk = open.front()->receive_message(); chunk.empty()) {
      receive_response(*open.front());
    } else {
      consume(chunk);
      open.push_back(open.front());
    }
  }
}

/// Requests each stripe on a connection of its own. `connections` has those of the earlier stripes.
void read_stripes(RpcClient& client, ReadObjectRequest request, const ChunkConsumer& consume,
                  std::vector<TlsConnection*> connections = {}) {
  request.stripe_index = connections.size();
  if (request.stripe_index == request.stripe_count) return receive_stripes(connections, consume);
  client.use_connection(kChunkTimeout, [&](TlsConnection& connection) {
    send_request(connection, wrap_request(request));
    connections.push_back(&connection);
    read_stripes(client, request, consume, connections);
  });
}

/// Calls `receive` for one source after another, while it throws Error.
void try_sources(RpcClientPool& clients, const std::string& run_id, const LocatedObject& located,
                 std::uint64_t max_stripe_count,
                 const std::function<void(const ChunkReader&)>& receive) {
  const std::uint32_t stripe_count =
      std::clamp<std::uint64_t>(located.object.size_bytes / kMinStripeBytes, 1, max_stripe_count);
  std::string failure = kNoCopyReason;
  for (const Endpoint& source : located.sources) {
    const auto receive_in_stripes = [&](std::uint32_t count) {
      receive([&](const ChunkConsumer& consume) {
        read_stripes(clients.get_client(source), {run_id, located.object, 0, count}, consume);
      });
    };
    try {
      try {
        if (stripe_count > 1) return receive_in_stripes(stripe_count);
      } catch (const UnavailableError&) {
        throw;
      } catch (const Error&) {
        // Reading the whole object makes the source verify its copy, and discard a corrupt one.
      }
      return receive_in_stripes(1);
    } catch (const Error& error) {
      failure = fmt::format("{}: {}", source.host, error.what());
    }
  }
  throw UnavailableError("cannot read object {} of run {}: {}", located.object.name, run_id,
                         failure);
}

}  // namespace

Bytes download_bytes(RpcClientPool& clients, const std::string& run_id,
                     const LocatedObject& located) {
  Bytes content;
  try_sources(clients, run_id, located, kMaxStripeCount, [&](const ChunkReader& read_chunks) {
    content.clear();
    read_chunks([&](ByteView chunk) { content.append(chunk); });
    if (compute_checksum(content) != located.object.checksum) throw Error("the copy is corrupt");
  });
  return content;
}

void download_file(RpcClientPool& clients, const std::string& run_id, const LocatedObject& located,
                   const std::filesystem::path& directory, std::uint64_t max_stripe_count) {
  if (is_object_intact(directory, located.object)) {
    sync_path(directory / located.object.name);
    return sync_path(directory);
  }
  check_disk_reserve(directory, located.object.size_bytes);
  try_sources(clients, run_id, located, max_stripe_count, [&](const ChunkReader& read_chunks) {
    ObjectWriter writer(directory,
                        fmt::format("{}.{}.tmp", located.object.name, syscall(SYS_gettid)));
    read_chunks([&](ByteView chunk) { writer.append(chunk); });
    writer.finish_as(located.object);
  });
}

}  // namespace orbitwarp
