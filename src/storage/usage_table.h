#pragma once

#include <array>
#include <cstdint>
#include <map>

namespace gyrefs::proto {
class AccountUsage;
}  // namespace gyrefs::proto

namespace gyrefs::storage {

// The numbers are stored.
enum class AccountKind : uint8_t { kUser, kGroup, kProject };
constexpr std::array kAccountKindNames{"user", "group", "project"};

// What a quota applies to.
struct Account {
  AccountKind kind = AccountKind::kUser;
  // A user id, a group id, or the inode of a project's directory.
  uint64_t id = 0;

  auto operator<=>(const Account&) const = default;
};

// An amount of both resources, or a change of it.
struct Usage {
  int64_t byte_count = 0;
  int64_t inode_count = 0;

  Usage& operator+=(Usage other) {
    byte_count += other.byte_count;
    inode_count += other.inode_count;
    return *this;
  }
  Usage& operator-=(Usage other) { return *this += -other; }
  Usage operator-() const { return {-byte_count, -inode_count}; }
  friend Usage operator+(Usage left, Usage right) { return left += right; }
  bool covers(Usage other) const {
    return byte_count >= other.byte_count && inode_count >= other.inode_count;
  }
  bool operator==(const Usage&) const = default;
};

Account parse_account(const proto::AccountUsage& message);
Usage parse_usage(const proto::AccountUsage& message);
void serialize_usage(Account account, Usage usage, proto::AccountUsage& message);

// Sums by account. It has no entry whose sum is 0.
class UsageTable {
 public:
  void add(Account account, Usage usage);
  void add(const UsageTable& other);
  Usage get_usage(Account account) const;
  const std::map<Account, Usage>& get_entries() const { return entries_; }
  bool is_empty() const { return entries_.empty(); }

  // `messages` is a repeated field of proto::AccountUsage.
  void add_messages(const auto& messages) {
    for (const proto::AccountUsage& message : messages) add(parse_account(message), parse_usage(message));
  }
  void serialize(auto& messages) const {
    for (const auto& [account, usage] : entries_) serialize_usage(account, usage, *messages.Add());
  }

 private:
  std::map<Account, Usage> entries_;
};

}  // namespace gyrefs::storage
