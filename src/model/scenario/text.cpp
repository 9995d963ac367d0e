#include "model/scenario/text.h"

#include <iconv.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/errors.h"
#include "model/scenario/limits.h"

namespace orbitwarp {

void validate_utf8(std::string_view text, std::string_view file_name) {
  iconv_t converter = iconv_open("UTF-8", "UTF-8");
  char* input = const_cast<char*>(text.data());
  std::size_t input_bytes = std::min(text.size(), text.find('\0'));
  while (input_bytes > 0) {
    std::array<char, 1 << 16> buffer;
    char* output = buffer.data();
    std::size_t output_bytes = buffer.size();
    if (iconv(converter, &input, &input_bytes, &output, &output_bytes) != 0 && errno != E2BIG)
      break;
  }
  iconv_close(converter);
  const std::size_t valid_bytes = input - text.data();
  if (valid_bytes < text.size()) {
    throw InputError("{}:{}: the text is not UTF-8; save it with the UTF-8 encoding", file_name,
                     count_lines(text.substr(0, valid_bytes + 1)));
  }
}

std::int64_t count_lines(std::string_view text) {
  std::int64_t line_count = text.empty() ? 0 : 1;
#pragma omp simd reduction(+ : line_count)
  for (std::size_t i = 1; i < text.size(); ++i) {
    const char previous = text[i - 1];
    const char current = text[i];
    line_count += (previous == '\n') | ((previous == '\r') & (current != '\n'));
  }
  return line_count;
}

std::string_view remove_first_line(std::string_view& text) {
  const std::size_t length =
      std::ranges::find_if(text, [](char c) { return c == '\n' || c == '\r'; }) - text.begin();
  const std::string_view line = text.substr(0, length + (text.substr(length, 2) == "\r\n" ? 2 : 1));
  text.remove_prefix(line.size());
  return line;
}

std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\ufeff";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

std::optional<std::string> find_name_error(std::string_view name) {
  if (name.empty()) return "must not be empty";
  if (name.size() > kMaxNameBytes) {
    return fmt::format("has {} bytes; the limit is {}", name.size(), kMaxNameBytes);
  }
  return std::nullopt;
}

std::string_view trim_whitespace(std::string_view text) {
  const auto is_graphic = [](char c) { return c > ' ' && c <= '~'; };
  while (!text.empty() && !(is_graphic(text.front()) && is_graphic(text.back()))) {
    const std::size_t previous_size = text.size();
    for (const std::string_view space : {" ", "\t", "\r", "\n", "\u00a0"}) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
    if (text.size() == previous_size) break;
  }
  return text;
}

}  // namespace orbitwarp
