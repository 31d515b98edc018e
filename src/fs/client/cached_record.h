#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "proto/fs_format.pb.h"

namespace gyrefs::fs {

// The cached record of an inode. The kernel may have a copy, so every change of it calls the drop handler.
class CachedRecord {
 public:
  CachedRecord() = default;
  CachedRecord(const CachedRecord&) = delete;
  CachedRecord& operator=(CachedRecord&& other) noexcept {
    reset();
    record_ = std::exchange(other.record_, std::nullopt);
    return *this;
  }
  CachedRecord& operator=(const proto::Inode& record) {
    reset();
    record_ = record;
    return *this;
  }
  ~CachedRecord() { reset(); }

  explicit operator bool() const { return record_.has_value(); }
  const proto::Inode& operator*() const { return record_.value(); }
  void reset() {
    record_.reset();
    if (const std::function<void()> handler = std::exchange(drop_handler_, nullptr)) handler();
  }
  // Replaces the previous handler. `handler` runs once, and must not use the file system.
  void set_drop_handler(std::function<void()> handler) { drop_handler_ = std::move(handler); }

 private:
  std::optional<proto::Inode> record_;
  std::function<void()> drop_handler_;
};

}  // namespace gyrefs::fs
