#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace gyrefs::storage {

// The keys [begin, end) of an object, whose entries were in a page that is lost. An empty `end` is unbounded.
// The range of all keys stands for a lost root block or lost changes: the header and the remaining entries
// may then be outdated too.
struct LostKeyRange {
  // Returns the keys of a lost page. They are never the whole range, even if the page was the only one.
  static LostKeyRange make_for_page(std::string_view begin, std::string_view end) {
    return {std::string(begin.empty() ? std::string_view("\0", 1) : begin), std::string(end)};
  }

  bool is_whole() const { return begin.empty() && end.empty(); }
  // Returns true if a key in [first_key, last_key] is in the range.
  bool overlaps(std::string_view first_key, std::string_view last_key) const {
    return begin <= last_key && (end.empty() || first_key < end);
  }

  bool operator==(const LostKeyRange&) const = default;

  std::string begin;
  std::string end;
};

using LostKeys = std::vector<LostKeyRange>;

}  // namespace gyrefs::storage
