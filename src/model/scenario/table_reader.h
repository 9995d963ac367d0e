// Typed and range-checked access to the tables of a scenario file.
#pragma once

#include <array>
#include <functional>
#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "model/scenario/csv/csv_layout.h"
#include "model/scenario/document.h"
#include "model/scenario/input_files.h"
#include "model/scenario/loader.h"

namespace orbitwarp {

/// Includes both ends.
template <typename Value>
struct ValueRange {
  Value min;
  Value max;
};

/// Shared by the readers of one scenario.
struct ReaderContext {
  std::string file_name;
  InputFiles files;
  /// Receives the settings and the warnings.
  LoadedScenario& loaded;
  /// This many overrides belong to a stored run. The others are *new*.
  std::size_t stored_override_count = files.is_bundled() ? SIZE_MAX : 0;
  /// Receives the overrides that the bundle needs in addition. See TableReader::quote_override().
  std::vector<std::string> derived_overrides{};
};

/// Each `read_` function validates a value, throws InputError with the file, line and key, and
/// records the effective value in LoadedScenario::settings. A key without a default is required.
class TableReader {
 public:
  using Keys = std::initializer_list<std::string_view>;

  /// `prefix` is the dotted key of the table with a final period, or empty for the root.
  TableReader(const DocumentNode& table, std::string prefix, ReaderContext& context)
      : table_(&table), prefix_(std::move(prefix)), context_(&context) {}

  /// Rejects every other key.
  void allow_keys(const std::vector<std::string>& keys) const;
  /// Like allow_keys(), but accepts and returns other tables as the options of schemes.
  SchemeOptionTables read_scheme_options(const std::vector<std::string>& keys) const;

  bool has_key(std::string_view key) const { return table_->find_child(key) != nullptr; }
  bool has_string(std::string_view key) const;
  bool is_absent() const;
  /// True if the value of `key` comes from a run directory.
  bool is_stored(std::string_view key) const;
  /// Exactly one of the two keys must be given. An override takes precedence over the file, and
  /// over an earlier override of a stored run.
  std::string_view select_key(std::string_view first_key, std::string_view second_key) const;
  /// The same for more keys.
  std::string_view select_key(Keys keys) const;
  /// Warns about each of `keys` that is present, with the text "has no effect `condition`".
  void warn_unused(Keys keys, std::string_view condition) const;

  bool read_boolean(std::string_view key, bool default_value) const;
  std::int64_t read_integer(std::string_view key, ValueRange<std::int64_t> range,
                            std::optional<std::int64_t> default_value = {}) const;
  double read_number(std::string_view key, ValueRange<double> range,
                     std::optional<double> default_value = {}) const;
  /// The unit is the suffix of the key, `_s` or `_ms`.
  TimeNs read_time(std::string_view key, ValueRange<TimeNs> range,
                   std::optional<TimeNs> default_value = {}) const;
  /// For a key whose default is none. False if it is absent or overridden with `none`.
  bool read_presence(std::string_view key) const;
  Located<std::string> read_string(std::string_view key,
                                   const std::optional<std::string>& default_value = {}) const;
  std::string read_name(const std::optional<std::string>& default_value = {}) const;
  std::vector<std::string> read_strings(std::string_view key) const;
  /// Also reads the keys `columns` and `header_lines`.
  CsvFile read_csv_file(std::string_view key, const CsvSchema& schema) const;
  InputFile read_file(std::string_view key) const;
  std::vector<InputFile> read_files(std::string_view key) const;
  /// For a string in a scheme's options: its file, if it is a file option. A bundle records that
  /// itself, so reading a stored run does not call `is_declared_as_file`, which loads plugins.
  std::optional<OptionFile> read_option_file(
      std::string_view key, const std::function<bool()>& is_declared_as_file) const;
  /// For a scheme's option that a new override sets to a number or a boolean: its text, if
  /// `is_declared_as_text`. The bundle then stores it in quotes, so reading it loads no plugin.
  std::optional<std::string> quote_override(std::string_view key,
                                            const std::function<bool()>& is_declared_as_text) const;
  std::vector<std::int64_t> read_integers(std::string_view key,
                                          ValueRange<std::int64_t> range) const;
  std::vector<Located<std::array<std::int64_t, 2>>> read_integer_pairs(
      std::string_view key, ValueRange<std::int64_t> range) const;
  std::vector<Located<std::array<std::string, 2>>> read_string_pairs(std::string_view key) const;

  /// Records the effective value of an absent key whose default the caller derives.
  void record_default(std::string_view key, const std::string& value) const;

  /// `names` are in the order of the enumerators.
  template <typename Enum>
  Enum read_choice(std::string_view key, const std::vector<std::string>& names,
                   const std::optional<std::string>& default_name = {}) const {
    return static_cast<Enum>(read_choice_index(key, names, default_name));
  }

  /// An absent table reads like an empty one.
  TableReader read_table(std::string_view key) const;
  std::vector<TableReader> read_tables(std::string_view key) const;

  /// "FILE:LINE: KEY", with the line of the table if the key is absent.
  std::string locate_key(std::string_view key) const;

  template <typename... Arguments>
  [[noreturn]] void reject_key(std::string_view key, fmt::format_string<Arguments...> format,
                               Arguments&&... arguments) const {
    throw InputError("{}: {}", locate_key(key),
                     fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  /// False for null, and for a node of the file or of a stored run.
  bool is_new_override(const DocumentNode* node) const;
  /// Where to read the file at `path`, which is the value of `node`.
  InputFiles::Layout locate_file(const DocumentNode& node, const Located<std::string>& path,
                                 const std::string& role = "") const;
  CsvLayout read_csv_layout(const InputFile& file, CsvSchema schema, CsvVersion version,
                            std::vector<std::string>& warnings) const;
  /// The least version from `first_version` on that gives `file` its layout, as all later ones do.
  CsvVersion find_required_version(const CsvFile& file, const CsvSchema& schema,
                                   CsvVersion first_version, CsvVersion version) const;
  std::string locate_node(const DocumentNode& node, std::string_view key) const;
  [[noreturn]] void reject_value(const DocumentNode& node, std::string_view key,
                                 std::string_view expected) const;
  [[noreturn]] void reject_unknown_key(std::string_view key,
                                       const std::vector<std::string>& keys) const;
  /// Null only if the key is absent and `has_default`.
  const DocumentNode* find_value(std::string_view key, bool has_default) const;
  const std::vector<DocumentNode>& get_elements(std::string_view key,
                                                std::string_view expected) const;
  std::int64_t convert_integer(const DocumentNode& node, std::string_view key,
                               ValueRange<std::int64_t> range) const;
  std::string convert_string(const DocumentNode& node, std::string_view key) const;
  std::size_t read_choice_index(std::string_view key, const std::vector<std::string>& names,
                                const std::optional<std::string>& default_name) const;
  template <typename Value>
  Value record_setting(std::string_view key, Value value) const;

  const DocumentNode* table_;
  std::string prefix_;
  ReaderContext* context_;
};

/// `start_s` and `stop_s`.
struct TimeInterval {
  TimeNs start_ns = 0;
  TimeNs stop_ns = kInfiniteTime;
};

TimeInterval read_interval(const TableReader& table);

}  // namespace orbitwarp
