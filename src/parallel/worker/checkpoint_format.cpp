#include "parallel/worker/checkpoint_format.h"

#include "base/byte_stream.h"
#include "base/compression.h"
#include "base/parallel.h"
#include "base/version.h"

namespace orbitwarp {
namespace {

constexpr ByteView kMagic = "OWCHKPNT";
constexpr std::uint32_t kFormatVersion = 1;

void check_header_field(ByteReader& reader, std::string_view name, std::uint32_t expected) {
  const auto actual = reader.read_value<std::uint32_t>();
  if (actual != expected)
    throw Error("the checkpoint has {} {}; expected {}", name, actual, expected);
}

}  // namespace

Bytes encode_checkpoint_header(Epoch epoch) {
  Bytes header(kMagic);
  for (const std::uint32_t field : {kFormatVersion, std::uint32_t{kModelVersion}, epoch}) {
    append_value(header, field);
  }
  return header;
}

Bytes encode_checkpoint_chunk(CheckpointChunkKind kind, ByteView content) {
  const Bytes compressed = compress_bytes(content);
  Bytes chunk;
  append_value(chunk, kind);
  append_value<std::uint64_t>(chunk, compressed.size());
  return chunk + compressed;
}

static std::vector<ByteView> list_compressed_chunks(ByteView object, Epoch epoch,
                                                    CheckpointChunkKind kind) {
  ByteReader reader(object);
  if (reader.read_bytes(kMagic.size()) != kMagic) throw Error("the object is not a checkpoint");
  check_header_field(reader, "format version", kFormatVersion);
  if (const auto version = reader.read_value<std::uint32_t>();
      version < 1 || version > kModelVersion) {
    throw Error("the checkpoint has model version {}; expected 1 to {}", version, kModelVersion);
  }
  check_header_field(reader, "epoch", epoch);
  std::vector<ByteView> chunks;
  while (!reader.is_empty()) {
    const auto chunk_kind = reader.read_value<CheckpointChunkKind>();
    const ByteView compressed = reader.read_bytes(reader.read_value<std::uint64_t>());
    if (chunk_kind == kind) chunks.push_back(compressed);
  }
  return chunks;
}

void for_each_checkpoint_chunk(ByteView object, Epoch epoch, CheckpointChunkKind kind,
                               const std::function<void(ByteView)>& visit) {
  for (const ByteView compressed : list_compressed_chunks(object, epoch, kind))
    visit(decompress_bytes(compressed));
}

std::vector<Bytes> read_checkpoint_chunks(ByteView object, Epoch epoch, CheckpointChunkKind kind) {
  const std::vector<ByteView> compressed = list_compressed_chunks(object, epoch, kind);
  std::vector<Bytes> chunks(compressed.size());
  run_in_parallel(chunks.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    chunks[index] = decompress_bytes(compressed[index]);
  });
  return chunks;
}

}  // namespace orbitwarp
