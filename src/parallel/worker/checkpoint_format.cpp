#include "parallel/worker/checkpoint_format.h"

#include "base/byte_stream.h"
#include "base/compression.h"
#include "base/parallel.h"
#include "base/version.h"

namespace orbitwarp {
namespace {

constexpr ByteView kMagic = "OWCHKPNT";
constexpr std::uint32_t kFormatVersion = 2;

void check_header_field(std::string_view name, std::int64_t actual, std::int64_t expected) {
  if (actual != expected)
    throw Error("the checkpoint has {} {}; expected {}", name, actual, expected);
}

std::uint32_t read_version(ByteReader& reader, std::string_view name, std::uint32_t max_version) {
  const auto version = reader.read_value<std::uint32_t>();
  if (version < 1 || version > max_version)
    throw Error("the checkpoint has {} version {}; expected 1 to {}", name, version, max_version);
  return version;
}

}  // namespace

Bytes encode_checkpoint_header(CheckpointPosition position) {
  Bytes header(kMagic);
  for (const std::uint32_t field : {kFormatVersion, std::uint32_t{kModelVersion}, position.epoch}) {
    append_value(header, field);
  }
  append_value(header, position.offset_ns);
  return header;
}

Bytes encode_checkpoint_chunk(CheckpointChunkKind kind, ByteView content) {
  const Bytes compressed = compress_bytes(content);
  Bytes chunk;
  append_value(chunk, kind);
  append_value<std::uint64_t>(chunk, compressed.size());
  return chunk + compressed;
}

static std::vector<ByteView> list_compressed_chunks(ByteView object, CheckpointPosition position,
                                                    CheckpointChunkKind kind) {
  ByteReader reader(object);
  if (reader.read_bytes(kMagic.size()) != kMagic) throw Error("the object is not a checkpoint");
  const std::uint32_t format_version = read_version(reader, "format", kFormatVersion);
  read_version(reader, "model", kModelVersion);
  check_header_field("epoch", reader.read_value<Epoch>(), position.epoch);
  check_header_field("offset_ns", format_version >= 2 ? reader.read_value<TimeNs>() : 0,
                     position.offset_ns);
  std::vector<ByteView> chunks;
  while (!reader.is_empty()) {
    const auto chunk_kind = reader.read_value<CheckpointChunkKind>();
    const ByteView compressed = reader.read_bytes(reader.read_value<std::uint64_t>());
    if (chunk_kind == kind) chunks.push_back(compressed);
  }
  return chunks;
}

void for_each_checkpoint_chunk(ByteView object, CheckpointPosition position,
                               CheckpointChunkKind kind,
                               const std::function<void(ByteView)>& visit) {
  for (const ByteView compressed : list_compressed_chunks(object, position, kind))
    visit(decompress_bytes(compressed));
}

std::vector<Bytes> read_checkpoint_chunks(ByteView object, CheckpointPosition position,
                                          CheckpointChunkKind kind) {
  const std::vector<ByteView> compressed = list_compressed_chunks(object, position, kind);
  std::vector<Bytes> chunks(compressed.size());
  run_in_parallel(chunks.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    chunks[index] = decompress_bytes(compressed[index]);
  });
  return chunks;
}

}  // namespace orbitwarp
