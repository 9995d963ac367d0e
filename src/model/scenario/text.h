// Validation and cleanup of the text that users supply.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace orbitwarp {

/// Throws InputError, which names `file_name` and the line, unless `text` is UTF-8 without NUL.
void validate_utf8(std::string_view text, std::string_view file_name);

/// A line ends with LF, CR, CRLF or the end of the text.
std::int64_t count_lines(std::string_view text);

/// Returns the removed line, with its line ending.
std::string_view remove_first_line(std::string_view& text);

std::string_view remove_byte_order_mark(std::string_view text);

/// The reason why `name` cannot name a scenario, shell, site or traffic table.
std::optional<std::string> find_name_error(std::string_view name);

/// Removes ASCII whitespace and no-break spaces from both ends.
std::string_view trim_whitespace(std::string_view text);

}  // namespace orbitwarp
