#include "cli/table_reader.h"

#include <absl/strings/str_join.h>
#include <spdlog/fmt/fmt.h>

#include <algorithm>

#include "base/check.h"
#include "base/config_keys.h"
#include "cli/value_parser.h"

namespace gyrefs::cli {

using Type = toml::node_type;

void TableReader::require_keys(std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    if (!has_key(key)) reject(key, "this key is required");
  }
}

void TableReader::read_string(std::string_view key, std::string& output) {
  const toml::node* node = find_value(key, {Type::string}, "a string");
  if (node == nullptr) return;
  output = node->ref<std::string>();
  if (output.empty() || std::ranges::any_of(output, [](unsigned char byte) { return byte < ' '; })) {
    reject(key, "the string is empty or has a control character");
  }
}

void TableReader::read_boolean(std::string_view key, bool& output) {
  if (const toml::node* node = find_value(key, {Type::boolean}, "true or false")) output = node->ref<bool>();
}

void TableReader::read_address(std::string_view key, Address& output) {
  const toml::node* node = find_value(key, {Type::string}, R"(a string such as "10.0.0.1:7100")");
  if (node == nullptr) return;
  const Result<Address> address = parse_advertised_address(node->ref<std::string>());
  if (!address.ok()) return reject(key, std::string(address.status().message()));
  output = *address;
}

void TableReader::read_size(std::string_view key, uint64_t& output, Bounds<uint64_t> bounds) {
  if (const toml::node* node = find_value(key, {Type::string, Type::integer}, R"(a size such as "4GiB")")) {
    const std::string text =
        node->is_string() ? node->ref<std::string>() : std::to_string(node->ref<int64_t>());
    store_value(key, parse_size(text), output, bounds, format_size);
  }
}

void TableReader::read_duration(std::string_view key, Duration& output, Bounds<Duration> bounds) {
  if (const toml::node* node = find_value(key, {Type::string}, R"(a duration such as "10s")")) {
    store_value(key, parse_duration(node->ref<std::string>()), output, bounds, format_duration);
  }
}

std::optional<int64_t> TableReader::read_int64(std::string_view key, Bounds<int64_t> bounds) {
  const toml::node* node = find_value(key, {Type::integer}, "an integer");
  if (node == nullptr) return std::nullopt;
  int64_t value = bounds.minimum;
  store_value<int64_t>(key, node->ref<int64_t>(), value, bounds, std::identity());
  return value;
}

std::optional<size_t> TableReader::read_name_index(std::string_view key,
                                                   const std::vector<std::string>& names) {
  const std::string choices = fmt::format(R"("{}")", absl::StrJoin(names, R"(" or ")"));
  const toml::node* node = find_value(key, {Type::string}, choices);
  if (node == nullptr) return std::nullopt;
  const auto name = std::ranges::find(names, node->ref<std::string>());
  if (name != names.end()) return name - names.begin();
  reject(key, "expected " + choices);
  return std::nullopt;
}

std::vector<TableReader> TableReader::read_table_array(std::string_view key) {
  const std::string expected_type = fmt::format("[[{}]] tables", key);
  std::vector<TableReader> readers;
  const toml::node* node = find_value(key, {Type::array}, expected_type);
  if (node != nullptr && node->is_array_of_tables()) {
    for (const toml::node& element : *node->as_array())
      readers.emplace_back(*element.as_table(), file_name_, fmt::format("{}.", key));
  } else {
    reject(key, "expected one or more " + expected_type);
  }
  return readers;
}

void TableReader::reject(std::string_view key, std::string_view cause) {
  status_.Update(make_key_error(key, cause));
}

Status TableReader::finish() const {
  for (const auto& [key, value] : table_) {
    if (std::ranges::find(known_keys_, key.str()) == known_keys_.end()) {
      return make_key_error(key.str(), "unknown key; valid here are " + absl::StrJoin(known_keys_, ", "));
    }
  }
  return status_;
}

const toml::node* TableReader::find_value(std::string_view key, std::initializer_list<Type> types,
                                          std::string_view expected_type) {
  GYREFS_CHECK(std::ranges::count(get_config_keys(), key_prefix_ + std::string(key), &ConfigKey::name) == 1);
  known_keys_.emplace_back(key);
  const toml::node* node = table_.get(key);
  if (node == nullptr || std::ranges::find(types, node->type()) != types.end()) return node;
  reject(key, fmt::format("expected {}", expected_type));
  return nullptr;
}

template <typename T, typename Formatter>
void TableReader::store_value(std::string_view key, const Result<T>& value, T& output, Bounds<T> bounds,
                              Formatter format) {
  if (!value.ok()) {
    reject(key, std::string(value.status().message()));
  } else if (*value < bounds.minimum || *value > bounds.maximum) {
    reject(key, fmt::format("{} is outside the range from {} to {}", format(*value), format(bounds.minimum),
                            format(bounds.maximum)));
  } else {
    output = *value;
  }
}

Status TableReader::make_key_error(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_.get(key);
  // A value from the command line has no position.
  const auto line = (node != nullptr ? node->source() : table_.source()).begin.line;
  const std::string location = line == 0 ? "" : fmt::format("{}:{}: ", file_name_, line);
  return make_error(EINVAL, fmt::format("{}{}: {}", location, key, cause));
}

}  // namespace gyrefs::cli
