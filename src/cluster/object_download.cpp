#include "cluster/object_download.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "storage/object_file.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kChunkTimeout = 5s;

/// Passes the chunks of the object on one source to its argument.
using ChunkReader = std::function<void(const std::function<void(ByteView)>&)>;

/// Calls `receive` for one source after another, while it throws Error.
void try_sources(RpcClientPool& clients, const std::string& run_id, const LocatedObject& located,
                 const std::function<void(const ChunkReader&)>& receive) {
  std::string failure = kNoCopyReason;
  for (const Endpoint& source : located.sources) {
    const ChunkReader read_chunks = [&](const auto& consume) {
      clients.get_client(source).use_connection(kChunkTimeout, [&](TlsConnection& connection) {
        send_request(connection, wrap_request(ReadObjectRequest{run_id, located.object}));
        for (ByteView chunk; !(chunk = connection.receive_message()).empty();) consume(chunk);
        receive_response(connection);
      });
    };
    try {
      return receive(read_chunks);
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
  try_sources(clients, run_id, located, [&](const ChunkReader& read_chunks) {
    content.clear();
    read_chunks([&](ByteView chunk) { content.append(chunk); });
    if (compute_checksum(content) != located.object.checksum) throw Error("the copy is corrupt");
  });
  return content;
}

void download_file(RpcClientPool& clients, const std::string& run_id, const LocatedObject& located,
                   const std::filesystem::path& directory) {
  if (is_object_intact(directory, located.object)) {
    sync_path(directory / located.object.name);
    return sync_path(directory);
  }
  try_sources(clients, run_id, located, [&](const ChunkReader& read_chunks) {
    ObjectWriter writer(directory,
                        fmt::format("{}.{}.tmp", located.object.name, syscall(SYS_gettid)));
    read_chunks([&](ByteView chunk) { writer.append(chunk); });
    writer.finish_as(located.object);
  });
}

}  // namespace orbitwarp
