// A value is split into its bit width, which is entropy-coded, and its mantissa: the bits below the
// leading one, which are close to random and are stored as they are.
#include "results/trace/column_codec.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <memory>

#include "base/byte_stream.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxColumnValues = std::size_t{1} << 28;
/// Fewer widths than this do not repay the header of a zstd frame.
constexpr std::size_t kMinCompressedWidths = 32;
/// Mantissas are read and written with accesses that may pass their end by this much.
constexpr std::size_t kPaddingBytes = 16;

void append_varint(Bytes& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

std::uint64_t read_varint(ByteReader& reader) {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = reader.read_value<std::uint8_t>();
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  throw Error("a varint is longer than 64 bits");
}

void append_sized_bytes(Bytes& output, ByteView bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

/// Widths have few repeats, so the smallest match search leaves nearly all to the Huffman coder.
auto create_width_compressor() {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, 6);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, 7);
  return context;
}

/// Returns a zstd frame in `scratch` if that is shorter than `widths`, otherwise `widths`.
ByteView compress_widths(ByteView widths, char* scratch) {
  if (widths.size() < kMinCompressedWidths) return widths;
  thread_local const auto context = create_width_compressor();
  const std::size_t size =
      ZSTD_compress2(context.get(), scratch, widths.size() - 1, widths.data(), widths.size());
  return ZSTD_isError(size) != 0 ? widths : ByteView(scratch, size);
}

/// Returns the part of `mantissas` that was filled.
__attribute__((target_clones("arch=x86-64-v3", "default"))) ByteView split_values(
    std::span<const std::uint64_t> values, char* widths, char* mantissas) {
  const std::uint64_t* const data = values.data();
  std::uint64_t all_bits = 0;
#pragma omp simd reduction(| : all_bits)
  for (std::size_t i = 0; i < values.size(); ++i) all_bits |= data[i];
  if (all_bits <= 1) {
    // Flags, a third of all values, are their own widths.
#pragma omp simd
    for (std::size_t i = 0; i < values.size(); ++i) widths[i] = static_cast<char>(data[i]);
    return {};
  }

  char* next_byte = mantissas;
  std::uint64_t pending_bits = 0;
  std::size_t pending_count = 0;
  const auto append_bits = [&](std::uint64_t bits, std::size_t count) {
    pending_bits |= (bits & ((1ULL << count) - 1)) << pending_count;
    pending_count += count;
    std::memcpy(next_byte, &pending_bits, sizeof pending_bits);
    next_byte += pending_count / 8;
    pending_bits >>= pending_count & ~7U;
    pending_count %= 8;
  };
  if (all_bits >> 57 == 0) {
    for (const std::uint64_t value : values) {
      *widths++ = static_cast<char>(63 ^ __builtin_clzll(2 * value + 1));
      append_bits(value, 63 ^ __builtin_clzll(value | 1));
    }
  } else {
    for (const std::uint64_t value : values) {
      const std::size_t count = std::bit_width(value / 2);
      *widths++ = static_cast<char>(std::bit_width(value));
      append_bits(value, count / 2);
      append_bits(value >> count / 2, count - count / 2);
    }
  }
  return {mantissas, next_byte + (pending_count + 7) / 8};
}

void decompress_widths(ByteView stored, std::span<std::uint8_t> widths) {
  if (stored.size() == widths.size()) {
    std::ranges::copy(stored, widths.begin());
  } else if (ZSTD_decompress(widths.data(), widths.size(), stored.data(), stored.size()) !=
             widths.size()) {
    throw Error("a column does not decompress to its {} widths", widths.size());
  }
}

bool has_mantissa_size(std::span<const std::uint8_t> widths, std::size_t size_bytes) {
  std::size_t bit_count = 0;
  std::uint8_t max_width = 0;
#pragma omp simd reduction(+ : bit_count) reduction(max : max_width)
  for (std::size_t i = 0; i < widths.size(); ++i) {
    const std::uint8_t width = widths[i];
    max_width = width > max_width ? width : max_width;
    bit_count += static_cast<std::uint8_t>(width - (width != 0 ? 1 : 0));
  }
  return max_width <= 64 && (bit_count + 7) / 8 == size_bytes;
}

}  // namespace

void ColumnEncoder::finish_page(Bytes& output) {
  const std::size_t max_count = std::ranges::max_element(columns_, {}, &Column::size)->size;
  const auto widths = std::make_unique_for_overwrite<char[]>(max_count);
  const auto frame = std::make_unique_for_overwrite<char[]>(max_count);
  const auto mantissas = std::make_unique_for_overwrite<char[]>(8 * max_count + kPaddingBytes);
  for (Column& column : columns_) {
    const std::span values(column.storage.data(), std::exchange(column.size, 0));
    append_varint(output, values.size());
    if (values.empty()) continue;
    const ByteView mantissa_bytes = split_values(values, widths.get(), mantissas.get());
    append_sized_bytes(output, compress_widths({widths.get(), values.size()}, frame.get()));
    append_sized_bytes(output, mantissa_bytes);
  }
}

ColumnDecoder::ColumnDecoder(Bytes page, std::size_t column_count)
    : page_(std::move(page)), columns_(column_count) {
  page_.append(kPaddingBytes, '\0');
  ByteReader reader({page_.data(), page_.size() - kPaddingBytes});
  for (Column& column : columns_) {
    const std::size_t count = read_varint(reader);
    if (count == 0) continue;
    if (count > kMaxColumnValues) throw_malformed_page();
    column.width_index = widths_.size();
    column.end_width_index = widths_.size() + count;
    widths_.resize(column.end_width_index);
    const std::span widths = std::span(widths_).last(count);
    decompress_widths(reader.read_bytes(read_varint(reader)), widths);
    const ByteView mantissas = reader.read_bytes(read_varint(reader));
    if (!has_mantissa_size(widths, mantissas.size())) throw_malformed_page();
    column.bit_offset = 8 * (mantissas.data() - page_.data());
  }
  if (!reader.is_empty()) throw_malformed_page();
}

void ColumnDecoder::throw_malformed_page() {
  throw Error("a page's columns do not have the expected lengths");
}

}  // namespace orbitwarp
