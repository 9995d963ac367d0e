#include "model/scenario/document.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/errors.h"
#include "base/suggestion.h"
#include "model/scenario/text.h"

namespace orbitwarp {
namespace {

using Kind = DocumentNode::Kind;

constexpr int kMaxDepth = 16;
/// toml++ recurses once per component of a dotted key without a limit. This bounds its stack.
constexpr std::ptrdiff_t kMaxPeriodCount = 20'000;

DocumentNode convert_node(const toml::node& source, std::string_view key,
                          const std::string& file_name, int depth) {
  DocumentNode node{.key = std::string(key), .line = std::max(source.source().begin.line, 1U)};
  if (depth > kMaxDepth) {
    throw InputError("{}:{}: {}: nested deeper than {} levels", file_name, node.line, key,
                     kMaxDepth);
  }
  if (const toml::table* table = source.as_table()) {
    for (const auto& [child_key, child] : *table) {
      node.children.push_back(convert_node(child, child_key.str(), file_name, depth + 1));
    }
    return node;
  }
  if (const toml::array* array = source.as_array()) {
    node.kind = Kind::kArray;
    node.children.reserve(array->size());
    for (const toml::node& child : *array) {
      node.children.push_back(convert_node(child, "", file_name, depth + 1));
    }
    return node;
  }
  node.kind = Kind::kScalar;
  source.visit([&]<typename Value>(const Value& value) {
    if constexpr (toml::is_string<Value> || toml::is_number<Value> || toml::is_boolean<Value>) {
      node.scalar = value.get();
    } else {
      throw InputError("{}:{}: {}: no key takes a date or a time", file_name, node.line, key);
    }
  });
  return node;
}

void mark_as_override(DocumentNode& node, std::size_t override_number) {
  node.line = 0;
  node.override_number = override_number;
  for (DocumentNode& child : node.children) mark_as_override(child, override_number);
}

DocumentNode parse_override_value(std::string_view text) {
  DocumentNode value{.kind = Kind::kScalar, .scalar = std::string(text)};
  try {
    // The inline table keeps TOML from reading the rest of an unquoted string as a comment.
    const DocumentNode root = parse_document(fmt::format("a = {{ b = {} }}", text), "--set");
    if (root.children.size() == 1 && root.children[0].children.size() == 1) {
      value = root.children[0].children[0];
    }
  } catch (const InputError&) {
    // An unquoted string.
  }
  value.override_text = text;
  return value;
}

/// Removes `component` and the period after it from the front of `path`, if it is there.
bool consume_component(std::string_view& path, const std::string& component) {
  if (!path.starts_with(component + '.')) return false;
  path.remove_prefix(component.size() + 1);
  return true;
}

DocumentNode& select_element(DocumentNode& array, std::string_view& path, std::string_view key) {
  std::vector<std::string> labels;
  labels.reserve(array.children.size());
  for (std::size_t i = 0; i < array.children.size(); ++i) {
    labels.push_back(get_element_label(array, i));
  }
  // A name may contain periods, so the longest match wins.
  std::vector<std::string> longest_first = labels;
  std::ranges::stable_sort(longest_first, std::greater(), &std::string::size);
  for (const std::string& label : longest_first) {
    if (consume_component(path, label)) {
      return array.children[std::ranges::find(labels, label) - labels.begin()];
    }
  }
  for (std::size_t i = 0; i < array.children.size(); ++i) {
    if (consume_component(path, std::to_string(i))) return array.children[i];
  }
  const std::string_view component = path.substr(0, path.find('.'));
  throw InputError("--set {}: {} has no element with the name or index \"{}\" (it has {}){}", key,
                   array.key, component, fmt::join(labels, ", "),
                   format_suggestion(component, labels));
}

DocumentNode& select_or_add_child(DocumentNode& table, std::string_view& path) {
  const std::string component(path.substr(0, path.find('.')));
  consume_component(path, component);
  const auto child = std::ranges::find(table.children, component, &DocumentNode::key);
  if (child != table.children.end()) return *child;
  return table.children.emplace_back(DocumentNode{.key = component});
}

}  // namespace

const DocumentNode* DocumentNode::find_child(std::string_view child_key) const {
  const auto child = std::ranges::find(children, child_key, &DocumentNode::key);
  return child == children.end() ? nullptr : &*child;
}

DocumentNode parse_document(std::string_view text, const std::string& file_name) {
  validate_utf8(text, file_name);
  if (std::ranges::count(text, '.') > kMaxPeriodCount) {
    throw InputError("{}: exceeds the limit of {} '.' characters", file_name, kMaxPeriodCount);
  }
  try {
    return convert_node(toml::parse(text), "", file_name, 0);
  } catch (const toml::parse_error& error) {
    std::istringstream lines{std::string(text)};
    std::string line;
    for (std::size_t i = 0; i < error.source().begin.line; ++i) std::getline(lines, line);
    throw InputError("{}:{}: invalid TOML: {}\n  {:.200}", file_name, error.source().begin.line,
                     error.description(), line);
  }
}

void apply_override(DocumentNode& root, std::string_view assignment) {
  validate_utf8(assignment, "--set");
  const std::size_t separator = assignment.find('=');
  std::string_view key = trim_whitespace(assignment.substr(0, separator));
  const bool appends = key.ends_with('+');
  if (appends) key = trim_whitespace(key.substr(0, key.size() - 1));
  if (separator == std::string_view::npos || key.empty() ||
      std::ranges::count(key, '.') > kMaxDepth) {
    throw InputError("--set {}: expected KEY=VALUE, such as routing.scheme=min_hop", assignment);
  }
  const std::string terminated_key = fmt::format("{}.", key);
  DocumentNode* node = &root;
  for (std::string_view path = terminated_key; !path.empty();) {
    if (node->kind == Kind::kScalar) {
      throw InputError("--set {}: {} is not a table", key, key.substr(0, key.size() - path.size()));
    }
    node = node->kind == Kind::kArray ? &select_element(*node, path, key)
                                      : &select_or_add_child(*node, path);
  }
  DocumentNode value = parse_override_value(trim_whitespace(assignment.substr(separator + 1)));
  mark_as_override(value, ++root.override_number);
  if (appends) {
    const bool is_absent = node->kind == Kind::kTable && node->children.empty();
    if ((!is_absent && node->kind != Kind::kArray) || value.kind != Kind::kTable)
      throw InputError("--set {}: += appends one {{...}} table to an array of tables", key);
    node->kind = Kind::kArray;
    node->children.push_back(std::move(value));
    node->children.back().key.clear();
    return;
  }
  value.key = node->key;
  *node = std::move(value);
}

std::string parse_override_string(std::string_view text) {
  const DocumentNode value = parse_override_value(text);
  const auto* const content = std::get_if<std::string>(&value.scalar);
  return content == nullptr ? std::string(text) : *content;
}

std::set<std::size_t> list_override_numbers(const DocumentNode& node) {
  std::set<std::size_t> numbers;
  for (const DocumentNode& child : node.children) {
    numbers.insert(child.override_number);
    numbers.merge(list_override_numbers(child));
  }
  return numbers;
}

std::string get_element_label(const DocumentNode& array, std::size_t index) {
  const DocumentNode* name = array.children[index].find_child("name");
  const std::string* text = name == nullptr ? nullptr : std::get_if<std::string>(&name->scalar);
  return text == nullptr || find_name_error(*text) ? std::to_string(index) : *text;
}

std::string quote_string(std::string_view text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value<std::string>(text),
                                 toml::format_flags::allow_unicode_strings);
  return std::move(stream).str();
}

std::string format_node(const DocumentNode& node) {
  if (node.kind == Kind::kScalar) {
    if (const auto* text = std::get_if<std::string>(&node.scalar)) return quote_string(*text);
    return std::visit([](const auto& value) { return fmt::format("{}", value); }, node.scalar);
  }
  std::vector<std::string> items;
  items.reserve(node.children.size());
  for (const DocumentNode& child : node.children) {
    items.push_back((node.kind == Kind::kTable ? child.key + " = " : "") + format_node(child));
  }
  return node.kind == Kind::kTable ? fmt::format("{{ {} }}", fmt::join(items, ", "))
                                   : fmt::format("[{}]", fmt::join(items, ", "));
}

}  // namespace orbitwarp
