#pragma once

#include <optional>
#include <string>
#include <vector>

#include "fs/types.h"

namespace gyrefs {

// The changes and the stats of one file, and the rules for its modification and change times.
class TimeHistory {
 public:
  enum class Change : uint8_t { kContents, kExplicitTime, kMode };
  // Increases with each call of a method.
  using Moment = uint64_t;

  Moment get_moment() { return ++last_moment_; }
  // Returns the index of the change.
  size_t begin_change(Change kind);
  // The change can no longer take effect. Only the first call counts for that.
  void end_change(size_t index, bool has_succeeded);
  void add_stat(Moment begin, const fs::Attributes& attributes, std::string client_name);
  std::optional<std::string> find_violation() const;

 private:
  struct ChangeRecord {
    Change kind = Change::kContents;
    Moment begin = 0;
    Moment end = UINT64_MAX;
    bool has_succeeded = false;
  };
  struct StatRecord {
    Moment begin = 0;
    Moment end = 0;
    WallTime modification_time = 0;
    WallTime change_time = 0;
    std::string client_name;
  };

  // Returns the rule that the stats break, or nullptr. `first` ends before `second` begins.
  const char* find_broken_rule(const StatRecord& first, const StatRecord& second) const;

  Moment last_moment_ = 0;
  std::vector<ChangeRecord> changes_;
  std::vector<StatRecord> stats_;
};

}  // namespace gyrefs
