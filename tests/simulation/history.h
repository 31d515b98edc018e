#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_view.h"

namespace gyrefs {

// The concurrent operations on one object, and a linearizability check against a sequential model of `State`.
template <typename State>
class History {
 public:
  // Applies the operation to the state, and returns false if its observed result is impossible there.
  using Transition = std::function<bool(State&)>;
  using Id = size_t;

  Id begin(std::string description) {
    operations_.push_back({.description = std::move(description)});
    events_.push_back({operations_.size() - 1, true});
    return operations_.size() - 1;
  }

  Id get_next_id() const { return operations_.size(); }
  bool has_returned(Id id) const { return !operations_[id].is_optional; }

  // From now on the operation may take effect, as `transition`, until fail or end_calls ends it.
  void mark_in_doubt(Id id, Incarnation incarnation, Transition transition) {
    operations_[id].transition = std::move(transition);
    in_doubt_[id] = incarnation;
  }

  // The operation has returned. A null `transition` is an operation without effect or observation.
  void finish(Id id, Transition transition, bool is_read_only, const std::string& result) {
    Operation& operation = operations_[id];
    operation.transition = std::move(transition);
    operation.is_read_only = is_read_only;
    operation.is_optional = false;
    operation.description += " -> " + result;
    in_doubt_.erase(id);
    events_.push_back({id, false});
  }

  // The operation has returned EIO. It has taken effect by now, or never does.
  void fail(Id id) {
    operations_[id].description += " -> EIO";
    if (in_doubt_.erase(id) > 0) events_.push_back({id, false});
  }

  // Ends the operations in doubt whose incarnation is recovered in `view`.
  void observe_view(const cluster::ClusterView& view) {
    end_calls([&](Incarnation caller) { return view.get_state(caller) == cluster::MemberState::kRecovered; });
  }

  // Ends the operations in doubt of the incarnations for which `has_ended` is true.
  void end_calls(const std::function<bool(Incarnation)>& has_ended) {
    std::erase_if(in_doubt_, [&](const auto& entry) {
      if (!has_ended(entry.second)) return false;
      events_.push_back({entry.first, false});
      return true;
    });
  }

  // Returns a description of the first violation. The search is exponential at worst: past a limit, it leaves
  // the rest of the history unchecked and increments `incomplete_count`.
  std::optional<std::string> find_violation(State initial, uint64_t& incomplete_count) const {
    constexpr size_t kMaxConfigurationCount = 4096;
    std::set<Configuration> configurations{{std::move(initial), {}}};
    std::set<Id> pending;
    for (size_t index = 0; index < events_.size(); ++index) {
      const auto [id, is_begin] = events_[index];
      if (!operations_[id].transition) continue;
      if (is_begin) {
        pending.insert(id);
        continue;
      }
      // An operation that returned after its incarnation was recovered has two end events.
      if (!pending.contains(id)) continue;
      configurations = advance(configurations, pending, id);
      if (configurations.empty()) return describe(index);
      if (configurations.size() > kMaxConfigurationCount) {
        ++incomplete_count;
        break;
      }
      pending.erase(id);
    }
    return std::nullopt;
  }

 private:
  struct Operation {
    std::string description;
    Transition transition;
    bool is_read_only = false;
    bool is_optional = true;
  };
  // A state, and the pending operations that have taken effect in it.
  using Configuration = std::pair<State, std::set<Id>>;

  // Returns every configuration in which the operation `ending` is decided.
  std::set<Configuration> advance(const std::set<Configuration>& configurations, const std::set<Id>& pending,
                                  Id ending) const {
    std::set<Configuration> visited;
    std::set<Configuration> results;
    std::vector<Configuration> stack(configurations.begin(), configurations.end());
    while (!stack.empty()) {
      auto [state, applied] = std::move(stack.back());
      stack.pop_back();
      // A read that is possible now can only gain from taking effect now.
      for (const Id id : pending) {
        const Operation& operation = operations_[id];
        if (operation.is_read_only && !applied.contains(id) && operation.transition(state))
          applied.insert(id);
      }
      if (!visited.emplace(state, applied).second) continue;
      if (applied.erase(ending) > 0) {
        results.emplace(std::move(state), std::move(applied));
        continue;
      }
      if (operations_[ending].is_optional) results.emplace(state, applied);
      for (const Id id : pending) {
        if (operations_[id].is_read_only || applied.contains(id)) continue;
        Configuration next{state, applied};
        next.second.insert(id);
        if (operations_[id].transition(next.first)) stack.push_back(std::move(next));
      }
    }
    return results;
  }

  std::string describe(size_t last_index) const {
    constexpr size_t kEventCount = 60;
    std::string text = "no linearization explains the last of these events:\n";
    for (size_t index = last_index - std::min(last_index, kEventCount); index <= last_index; ++index) {
      const auto [id, is_begin] = events_[index];
      text += (is_begin ? "  begin " : "  end   ") + std::to_string(id) + " " + operations_[id].description +
              "\n";
    }
    return text;
  }

  std::vector<Operation> operations_;
  std::vector<std::pair<Id, bool>> events_;
  std::map<Id, Incarnation> in_doubt_;
};

}  // namespace gyrefs
