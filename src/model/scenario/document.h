// The syntax tree of a TOML file, and the `--set` overrides that edit it.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "model/scenario/scenario.h"

namespace orbitwarp {

struct DocumentNode {
  enum class Kind : std::uint8_t { kTable, kArray, kScalar };

  /// Null if the table has no such key.
  const DocumentNode* find_child(std::string_view child_key) const;
  bool is_override() const { return line == 0; }

  /// Empty for an element of an array.
  std::string key;
  Kind kind = Kind::kTable;
  /// 0 for a node that `--set` created.
  std::uint32_t line = 0;
  std::variant<bool, std::int64_t, double, std::string> scalar;
  std::vector<DocumentNode> children;
  /// The value of `--set` as typed, which stands in for the node where a string is expected.
  std::optional<std::string> override_text;
  /// The position of the override that set this value, from 1. Otherwise 0. In the root: the number
  /// of overrides.
  std::size_t override_number = 0;
};

/// Throws InputError for invalid TOML.
DocumentNode parse_document(std::string_view text, const std::string& file_name);

/// Applies one `KEY=VALUE`. A component of the dotted key selects a table of an array by its name,
/// or else by its index. A value that is not valid TOML is a string. `KEY+=TABLE` appends to an
/// array.
void apply_override(DocumentNode& root, std::string_view assignment);

/// The value of an override as a string: the content of a TOML string, or else `text` itself.
std::string parse_override_string(std::string_view text);

/// The `override_number` of each descendant of `node`.
std::set<std::size_t> list_override_numbers(const DocumentNode& node);

/// The `name` of a table in an array, or its index if it has none.
std::string get_element_label(const DocumentNode& array, std::size_t index);

/// `text` as a TOML string literal.
std::string quote_string(std::string_view text);

/// The node as an inline TOML value.
std::string format_node(const DocumentNode& node);

}  // namespace orbitwarp
