#include "model/scenario/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "base/hash.h"
#include "base/suggestion.h"
#include "model/scenario/limits.h"
#include "model/scenario/text.h"

namespace orbitwarp {
namespace {

using Kind = DocumentNode::Kind;

const DocumentNode kAbsentNode{.line = 1};

template <typename Value>
const Value* get_scalar(const DocumentNode& node) {
  return node.kind == Kind::kScalar ? std::get_if<Value>(&node.scalar) : nullptr;
}

std::string describe_file(std::string_view path, const InputFile& file) {
  return fmt::format("{} ({:016x})", path, hash_bytes(file.content));
}

constexpr const char* kCsvVersionRole = "CSV version";

std::optional<CsvVersion> read_stored_version(const InputFiles& files, const std::string& path) {
  if (!files.has_file(path, kCsvVersionRole, InputFiles::Layout::kBundled)) return std::nullopt;
  const std::filesystem::path source = files.get_source_path(path, kCsvVersionRole);
  const Bytes content = read_input_file(source, kMaxInputBytes);
  if (content == "2\n") return CsvVersion::k2;
  if (content == "3\n") return CsvVersion::k3;
  if (content == "4\n") return CsvVersion::k4;
  throw InputError("{} was written by another version of the program", source.string());
}

}  // namespace

template <typename Value>
Value TableReader::record_setting(std::string_view key, Value value) const {
  context_->loaded.settings[prefix_ + std::string(key)] = fmt::format("{}", value);
  if (has_key(key.substr(0, key.find('.'))))
    context_->loaded.stated_keys.insert(prefix_ + std::string(key));
  return value;
}

void TableReader::record_default(std::string_view key, const std::string& value) const {
  record_setting(key, value);
}

void TableReader::allow_keys(const std::vector<std::string>& keys) const {
  for (const DocumentNode& child : table_->children) {
    if (std::ranges::count(keys, child.key) == 0) reject_unknown_key(child.key, keys);
  }
}

SchemeOptionTables TableReader::read_scheme_options(const std::vector<std::string>& keys) const {
  SchemeOptionTables tables;
  for (const DocumentNode& child : table_->children) {
    if (std::ranges::count(keys, child.key) > 0) continue;
    if (child.kind != Kind::kTable) reject_unknown_key(child.key, keys);
    Located<OptionTable>& options = tables[child.key];
    options.location = locate_node(child, child.key);
    for (const DocumentNode& option : child.children) {
      const std::string key = child.key + '.' + option.key;
      if (option.kind != Kind::kScalar) reject_value(option, key, "a number, string or boolean");
      std::visit(
          [&](const auto& value) {
            options.value[option.key] = {record_setting(key, value), locate_node(option, key)};
          },
          option.scalar);
    }
  }
  return tables;
}

bool TableReader::is_absent() const { return table_ == &kAbsentNode; }

bool TableReader::is_stored(std::string_view key) const {
  return context_->files.is_bundled() && !is_new_override(table_->find_child(key));
}

std::string_view TableReader::select_key(std::string_view first_key,
                                         std::string_view second_key) const {
  const DocumentNode* first = table_->find_child(first_key);
  const DocumentNode* second = table_->find_child(second_key);
  if (first == nullptr && second == nullptr) {
    reject_key(first_key, "either {} or {} is required", first_key, second_key);
  }
  if (first == nullptr) return second_key;
  if (second == nullptr) return first_key;
  if (first->override_number == second->override_number ||
      (is_new_override(first) && is_new_override(second))) {
    reject_key(second_key, "cannot be combined with {}{}", prefix_, first_key);
  }
  return first->override_number > second->override_number ? first_key : second_key;
}

std::string_view TableReader::select_key(Keys keys) const {
  std::vector<std::string_view> given_keys;
  std::ranges::copy_if(keys, std::back_inserter(given_keys),
                       [&](std::string_view key) { return has_key(key); });
  if (given_keys.empty()) reject_key(*keys.begin(), "one of {} is required", fmt::join(keys, ", "));
  std::string_view selected_key = given_keys.front();
  for (const std::string_view key : std::span(given_keys).subspan(1))
    selected_key = select_key(selected_key, key);
  return selected_key;
}

void TableReader::warn_unused(Keys keys, std::string_view condition) const {
  for (const std::string_view key : keys) {
    if (!has_key(key)) continue;
    context_->loaded.warnings.push_back(
        fmt::format("{}{}{}", locate_key(key), kNoEffectText, condition));
  }
}

bool TableReader::read_boolean(std::string_view key, bool default_value) const {
  const DocumentNode* node = table_->find_child(key);
  const bool* value = node == nullptr ? &default_value : get_scalar<bool>(*node);
  if (value == nullptr) reject_value(*node, key, "true or false");
  return record_setting(key, *value);
}

std::int64_t TableReader::read_integer(std::string_view key, ValueRange<std::int64_t> range,
                                       std::optional<std::int64_t> default_value) const {
  const DocumentNode* node = find_value(key, default_value.has_value());
  return record_setting(
      key, node == nullptr ? default_value.value_or(0) : convert_integer(*node, key, range));
}

double TableReader::read_number(std::string_view key, ValueRange<double> range,
                                std::optional<double> default_value) const {
  const DocumentNode* node = find_value(key, default_value.has_value());
  if (node == nullptr) return record_setting(key, default_value.value_or(0));
  double value = NAN;
  if (const auto* number = get_scalar<double>(*node)) value = *number;
  if (const auto* integer = get_scalar<std::int64_t>(*node)) value = *integer;
  if (!(value >= range.min && value <= range.max)) {
    reject_value(*node, key, fmt::format("a number from {} to {}", range.min, range.max));
  }
  return record_setting(key, value);
}

TimeNs TableReader::read_time(std::string_view key, ValueRange<TimeNs> range,
                              std::optional<TimeNs> default_value) const {
  const double unit_ns = key.ends_with("_ms") ? kMillisecond : kSecond;
  const double value =
      read_number(key, {range.min / unit_ns, range.max / unit_ns},
                  default_value ? std::optional(*default_value / unit_ns) : std::nullopt);
  return std::llround(value * unit_ns);
}

bool TableReader::has_string(std::string_view key) const {
  const DocumentNode* node = table_->find_child(key);
  return node != nullptr && std::holds_alternative<std::string>(node->scalar);
}

bool TableReader::read_presence(std::string_view key) const {
  const DocumentNode* node = table_->find_child(key);
  if (node != nullptr && node->override_text != "none") return true;
  record_setting(key, "none");
  return false;
}

Located<std::string> TableReader::read_string(
    std::string_view key, const std::optional<std::string>& default_value) const {
  const DocumentNode* node = find_value(key, default_value.has_value());
  return {record_setting(key,
                         node == nullptr ? default_value.value_or("") : convert_string(*node, key)),
          locate_key(key)};
}

std::string TableReader::read_name(const std::optional<std::string>& default_value) const {
  std::string name = read_string("name", default_value).value;
  if (const auto error = find_name_error(name)) reject_key("name", "{}", *error);
  return name;
}

std::vector<std::string> TableReader::read_strings(std::string_view key) const {
  std::vector<std::string> values;
  for (const DocumentNode& element : get_elements(key, R"(a list of strings, such as ["a"])")) {
    values.push_back(convert_string(element, key));
  }
  return values;
}

CsvFile TableReader::read_csv_file(std::string_view key, const CsvSchema& schema) const {
  const Located<std::string> path = read_string(key);
  const InputFiles::Layout location = locate_file(*find_value(key, false), path);
  CsvFile file{context_->files.add_file(path, "", location)};
  if (const std::int64_t line_count = count_lines(file.content); line_count > kMaxCsvLines) {
    reject_key(key, "{} has {} lines; the limit is {}", file.path.string(), line_count,
               kMaxCsvLines);
  }
  validate_utf8(file.content, file.path.string());
  const std::string description = record_setting(key, describe_file(path.value, file));
  file.is_stored =
      location == InputFiles::Layout::kBundled && is_stored("columns") && is_stored("header_lines");
  file.has_stated_columns = has_key("columns") && read_presence("columns");

  // A bundle states the CSV version of a file only if an earlier one would read it differently. So
  // a stored run keeps the sites and flows that it simulated, and other bundles are the same in all
  // versions. The key `columns` came with version 2.
  const CsvVersion default_version = has_key("columns") ? CsvVersion::k2 : CsvVersion::k1;
  const std::string version_path = path.value + ".version";
  const CsvVersion version =
      file.is_stored ? read_stored_version(context_->files, version_path).value_or(default_version)
                     : kCurrentCsvVersion;
  std::vector<std::string> warnings;
  file.layout = read_csv_layout(file, schema, version, warnings);
  if (!file.has_stated_columns) warn_unused({"header_lines"}, "without columns");
  // Several tables may name one file.
  for (const std::string& warning : warnings) {
    std::vector<std::string>& all_warnings = context_->loaded.warnings;
    if (std::ranges::count(all_warnings, warning) == 0) all_warnings.push_back(warning);
  }
  reject_rows_above_header(file, schema);

  const CsvVersion required_version = find_required_version(file, schema, default_version, version);
  if (required_version != default_version) {
    const int number = static_cast<int>(required_version);
    context_->files.add_generated_file(version_path, kCsvVersionRole, fmt::format("{}\n", number));
    record_setting(key, fmt::format("{} v{}", description, number));
  }
  return file;
}

CsvVersion TableReader::find_required_version(const CsvFile& file, const CsvSchema& schema,
                                              CsvVersion first_version, CsvVersion version) const {
  try {
    for (std::vector<std::string> warnings; version > first_version;) {
      const auto earlier_version = static_cast<CsvVersion>(static_cast<int>(version) - 1);
      if (read_csv_layout(file, schema, earlier_version, warnings) != file.layout) break;
      version = earlier_version;
    }
  } catch (const InputError&) {
    // The earlier version refuses the file.
  }
  return version;
}

CsvLayout TableReader::read_csv_layout(const InputFile& file, CsvSchema schema, CsvVersion version,
                                       std::vector<std::string>& warnings) const {
  if (version < CsvVersion::k4) std::erase(schema.optional_columns, "transfer_bytes");
  if (version == CsvVersion::k1) return detect_version_1_layout(file, schema);
  if (has_key("columns") && read_presence("columns")) {
    const Located<std::vector<std::string>> titles{read_strings("columns"), locate_key("columns")};
    record_setting("columns", format_node(*find_value("columns", false)));
    return make_csv_layout(file, schema, titles, read_integer("header_lines", {0, kMaxCsvLines}, 0),
                           warnings, version);
  }
  return detect_csv_layout(file, schema, warnings, version);
}

bool TableReader::is_new_override(const DocumentNode* node) const {
  return node != nullptr && node->override_number > context_->stored_override_count;
}

InputFiles::Layout TableReader::locate_file(const DocumentNode& node,
                                            const Located<std::string>& path,
                                            const std::string& role) const {
  using enum InputFiles::Layout;
  const InputFiles& files = context_->files;
  if (!files.is_bundled()) return kOriginal;
  if (!is_new_override(&node)) return kBundled;
  if (files.has_file(path.value, role, kOriginal) || !files.has_file(path.value, role, kBundled))
    return kOriginal;
  context_->loaded.warnings.push_back(fmt::format(
      "{}: there is no file {}, so the run directory's copy is used", path.location, path.value));
  return kBundled;
}

InputFile TableReader::read_file(std::string_view key) const {
  const Located<std::string> path = read_string(key);
  InputFile file = context_->files.add_file(path, "", locate_file(*find_value(key, false), path));
  record_setting(key, describe_file(path.value, file));
  return file;
}

std::vector<InputFile> TableReader::read_files(std::string_view key) const {
  std::vector<InputFile> files;
  std::vector<std::string> descriptions;
  for (const std::string& value : read_strings(key)) {
    const Located<std::string> path{value, locate_key(key)};
    const DocumentNode& element = find_value(key, false)->children[files.size()];
    files.push_back(context_->files.add_file(path, "", locate_file(element, path)));
    descriptions.push_back(describe_file(value, files.back()));
  }
  record_setting(key, fmt::format("[{}]", fmt::join(descriptions, ", ")));
  return files;
}

std::optional<OptionFile> TableReader::read_option_file(
    std::string_view key, const std::function<bool()>& is_declared_as_file) const {
  InputFiles& files = context_->files;
  const Located<std::string> path = read_string(key);
  const std::string role = prefix_ + std::string(key);
  if (path.value.empty()) return std::nullopt;
  const InputFiles::Layout location = locate_file(*find_value(key, false), path, role);
  const bool has_file = files.has_file(path.value, role, location);
  if (location == InputFiles::Layout::kBundled ? has_file : is_declared_as_file()) {
    const InputFile file = files.add_file(path, role, location);
    record_setting(key, describe_file(path.value, file));
    return OptionFile{path.value, std::make_shared<const std::string>(file.content)};
  }
  if (has_file) {
    context_->loaded.warnings.push_back(
        fmt::format("{}: names a file, but is no file option, so the file is neither hashed nor "
                    "uploaded; declare the option with the default OptionFile()",
                    path.location));
  }
  return std::nullopt;
}

std::optional<std::string> TableReader::quote_override(
    std::string_view key, const std::function<bool()>& is_declared_as_text) const {
  const DocumentNode* node = table_->find_child(key);
  if (!is_new_override(node) || !node->override_text || !is_declared_as_text()) return std::nullopt;
  context_->derived_overrides.push_back(
      fmt::format("{}{}={}", prefix_, key, quote_string(*node->override_text)));
  return read_string(key).value;
}

std::vector<std::int64_t> TableReader::read_integers(std::string_view key,
                                                     ValueRange<std::int64_t> range) const {
  record_setting(key, format_node(*find_value(key, false)));
  std::vector<std::int64_t> values;
  for (const DocumentNode& element : get_elements(key, "a list of integers")) {
    values.push_back(convert_integer(element, key, range));
  }
  return values;
}

std::vector<Located<std::array<std::int64_t, 2>>> TableReader::read_integer_pairs(
    std::string_view key, ValueRange<std::int64_t> range) const {
  record_setting(key, format_node(*find_value(key, false)));
  std::vector<Located<std::array<std::int64_t, 2>>> pairs;
  for (const DocumentNode& pair : get_elements(key, "a list of pairs, such as [[0, 1]]")) {
    if (pair.kind != Kind::kArray || pair.children.size() != 2) {
      reject_value(pair, key, "a pair of integers, such as [0, 1]");
    }
    pairs.push_back({{convert_integer(pair.children[0], key, range),
                      convert_integer(pair.children[1], key, range)},
                     locate_node(pair, key)});
  }
  return pairs;
}

std::vector<Located<std::array<std::string, 2>>> TableReader::read_string_pairs(
    std::string_view key) const {
  record_setting(key, format_node(*find_value(key, false)));
  std::vector<Located<std::array<std::string, 2>>> pairs;
  for (const DocumentNode& pair : get_elements(key, R"(a list of pairs, such as [["a", "b"]])")) {
    if (pair.kind != Kind::kArray || pair.children.size() != 2) {
      reject_value(pair, key, R"(a pair of names, such as ["a", "b"])");
    }
    std::array names = {convert_string(pair.children[0], key),
                        convert_string(pair.children[1], key)};
    pairs.push_back({std::move(names), locate_node(pair, key)});
  }
  return pairs;
}

TableReader TableReader::read_table(std::string_view key) const {
  const DocumentNode* node = table_->find_child(key);
  if (node != nullptr && node->kind != Kind::kTable) reject_value(*node, key, "a table");
  return {node == nullptr ? kAbsentNode : *node, fmt::format("{}{}.", prefix_, key), *context_};
}

std::vector<TableReader> TableReader::read_tables(std::string_view key) const {
  const std::string expected = fmt::format("[[{}]] tables", key);
  const std::vector<DocumentNode>& elements = get_elements(key, expected);
  if (std::ssize(elements) > kMaxTables) {
    reject_key(key, "{} tables exceed the limit of {}", elements.size(), kMaxTables);
  }
  std::vector<TableReader> tables;
  std::map<std::string, std::size_t> index_by_label;
  for (const DocumentNode& element : elements) {
    if (element.kind != Kind::kTable) reject_value(element, key, expected);
    const std::string label = get_element_label(*table_->find_child(key), tables.size());
    const auto [entry, is_new] = index_by_label.emplace(label, tables.size());
    // Each table of a stored run needs its own keys in LoadedScenario::settings.
    const std::string suffix =
        is_new || !context_->files.is_bundled() ? "" : fmt::format("#{}", tables.size());
    tables.emplace_back(element, fmt::format("{}{}.{}{}.", prefix_, key, label, suffix), *context_);
    // Version 0.2.0 stored runs with such labels, which must still open.
    const bool was_accepted = key == "terrestrial_links" || !tables.back().has_key("name") ||
                              !tables[entry->second].has_key("name");
    if (is_new || (was_accepted && context_->files.is_bundled())) continue;
    tables.back().reject_key(
        "name", "\"{}\" identifies both table {} and table {} of [[{}]]; give each a unique name",
        label, entry->second, tables.size() - 1, key);
  }
  return tables;
}

std::string TableReader::locate_key(std::string_view key) const {
  const DocumentNode* node = table_->find_child(key);
  return locate_node(node == nullptr ? *table_ : *node, key);
}

std::string TableReader::locate_node(const DocumentNode& node, std::string_view key) const {
  if (node.is_override()) return fmt::format("{}: --set {}{}", context_->file_name, prefix_, key);
  return fmt::format("{}:{}: {}{}", context_->file_name, node.line, prefix_, key);
}

void TableReader::reject_value(const DocumentNode& node, std::string_view key,
                               std::string_view expected) const {
  throw InputError("{}: expected {}, found {}{:.80}", locate_node(node, key), expected,
                   get_scalar<double>(node) != nullptr ? "the float " : "", format_node(node));
}

void TableReader::reject_unknown_key(std::string_view key,
                                     const std::vector<std::string>& keys) const {
  const std::string suggestion = format_suggestion(key, keys);
  if (!suggestion.empty()) reject_key(key, "unknown key{}", suggestion);
  reject_key(key, "unknown key; this table accepts {}", fmt::join(keys, ", "));
}

const DocumentNode* TableReader::find_value(std::string_view key, bool has_default) const {
  const DocumentNode* node = table_->find_child(key);
  if (node == nullptr && !has_default) reject_key(key, "this required key is missing");
  return node;
}

const std::vector<DocumentNode>& TableReader::get_elements(std::string_view key,
                                                           std::string_view expected) const {
  const DocumentNode* node = table_->find_child(key);
  if (node == nullptr) return kAbsentNode.children;
  if (node->kind != Kind::kArray) reject_value(*node, key, expected);
  return node->children;
}

std::int64_t TableReader::convert_integer(const DocumentNode& node, std::string_view key,
                                          ValueRange<std::int64_t> range) const {
  const auto* value = get_scalar<std::int64_t>(node);
  if (value == nullptr || *value < range.min || *value > range.max) {
    reject_value(node, key, fmt::format("an integer from {} to {}", range.min, range.max));
  }
  return *value;
}

std::string TableReader::convert_string(const DocumentNode& node, std::string_view key) const {
  if (const auto* text = get_scalar<std::string>(node)) return *text;
  if (!node.override_text) reject_value(node, key, "a string");
  return *node.override_text;
}

std::size_t TableReader::read_choice_index(std::string_view key,
                                           const std::vector<std::string>& names,
                                           const std::optional<std::string>& default_name) const {
  const std::string name = read_string(key, default_name).value;
  const auto match = std::ranges::find(names, name);
  if (match == names.end()) {
    reject_key(key, "expected one of {}, found \"{}\"{}", fmt::join(names, ", "), name,
               format_suggestion(name, names));
  }
  return match - names.begin();
}

TimeInterval read_interval(const TableReader& table) {
  TimeInterval interval{.start_ns = table.read_time("start_s", {0, kMaxTimeNs}, 0)};
  if (table.read_presence("stop_s")) interval.stop_ns = table.read_time("stop_s", {0, kMaxTimeNs});
  if (interval.stop_ns < interval.start_ns) {
    table.reject_key("stop_s", "{} is before start_s = {}", interval.stop_ns / 1e9,
                     interval.start_ns / 1e9);
  }
  return interval;
}

}  // namespace orbitwarp
