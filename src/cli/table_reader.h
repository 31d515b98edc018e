#pragma once

#include <toml++/toml.h>

#include <string>
#include <vector>

#include "base/config.h"
#include "base/result.h"

namespace gyrefs::cli {

template <typename T>
struct Bounds {
  T minimum;
  T maximum;
};

// Reads typed values from one TOML table. An absent key leaves its output unchanged. The first error is kept
// for finish(), and has the form "FILE:LINE: KEY: CAUSE".
class TableReader {
 public:
  // `key_prefix` followed by each key that is read must be the name of a ConfigKey.
  TableReader(const toml::table& table, std::string file_name, std::string key_prefix = {})
      : table_(table), file_name_(std::move(file_name)), key_prefix_(std::move(key_prefix)) {}

  bool has_key(std::string_view key) const { return table_.contains(key); }
  void require_keys(std::initializer_list<std::string_view> keys);

  void read_string(std::string_view key, std::string& output);
  void read_boolean(std::string_view key, bool& output);
  void read_address(std::string_view key, Address& output);
  void read_size(std::string_view key, uint64_t& output, Bounds<uint64_t> bounds);
  void read_duration(std::string_view key, Duration& output, Bounds<Duration> bounds);
  template <typename Integer>
  void read_integer(std::string_view key, Integer& output, Bounds<int64_t> bounds) {
    output = read_int64(key, bounds).value_or(output);
  }
  // `names` are in the order of the enumerators.
  template <typename Enum>
  void read_choice(std::string_view key, Enum& output, const std::vector<std::string>& names) {
    if (const std::optional<size_t> index = read_name_index(key, names)) output = static_cast<Enum>(*index);
  }
  // Returns a reader for each [[key]] table.
  std::vector<TableReader> read_table_array(std::string_view key);

  // Records an error at the line of `key`, or of the table if `key` is absent.
  void reject(std::string_view key, std::string_view cause);
  // Reports a key that nothing has read, which may be a typo, in preference to other errors.
  Status finish() const;

 private:
  // Marks `key` as known. Returns null if it is absent, or if its type is not among `types`.
  const toml::node* find_value(std::string_view key, std::initializer_list<toml::node_type> types,
                               std::string_view expected_type);
  std::optional<int64_t> read_int64(std::string_view key, Bounds<int64_t> bounds);
  std::optional<size_t> read_name_index(std::string_view key, const std::vector<std::string>& names);
  template <typename T, typename Formatter>
  void store_value(std::string_view key, const Result<T>& value, T& output, Bounds<T> bounds,
                   Formatter format);
  Status make_key_error(std::string_view key, std::string_view cause) const;

  const toml::table& table_;
  std::string file_name_;
  std::string key_prefix_;
  std::vector<std::string> known_keys_;
  Status status_;
};

}  // namespace gyrefs::cli
