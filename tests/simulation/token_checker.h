#pragma once

#include "fs/node_instance.h"

namespace gyrefs {

// Checks what no single process can see: the nodes that have a lease hold no conflicting tokens (I7, I9,
// I13), and none holds a token on a dirty write of another (I5).
class TokenChecker {
 public:
  // An instance is removed before it is destroyed.
  void add_instance(fs::NodeInstance& instance);
  void remove_instance(Incarnation incarnation) { instances_.erase(incarnation); }

  // Examines the present state of all instances.
  std::optional<std::string> find_violation() const;

 private:
  std::map<Incarnation, fs::NodeInstance*> instances_;
};

}  // namespace gyrefs
