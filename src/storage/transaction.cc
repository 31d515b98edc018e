#include <absl/strings/str_cat.h>

#include "storage/object_store.h"
#include "storage/operation.h"

namespace gyrefs::storage {
namespace {

// Initial capacities that spare a typical transaction any reallocation.
constexpr size_t kExpectedChangeSize = 768;
constexpr size_t kExpectedOperationCount = 16;

}  // namespace

void Transaction::set_header(Object& object, std::string header) {
  add_operation(object, OperationType::kSetHeader, "", header);
}

void Transaction::put(Object& object, std::string_view key, std::string_view value) {
  add_operation(object, OperationType::kPut, key, value);
}

void Transaction::erase(Object& object, std::string key) {
  add_operation(object, OperationType::kErase, key, "");
}

void Transaction::remove(Object& object) { add_operation(object, OperationType::kRemove, "", ""); }

void Transaction::clear_lost_keys(Object& object) {
  for (const LostKeyRange& range : object.get_lost_keys())
    add_operation(object, OperationType::kClearLostKeys, range.begin, range.end);
}

void Transaction::request_cleanup(ObjectId id) { cleanup_ids_.push_back(id); }

void Transaction::add_operation(Object& object, OperationType type, std::string_view key,
                                std::string_view value) {
  const EntryView entry{key, value};
  if (!entry.is_within_limits()) {
    status_ = make_error(EINVAL, absl::StrCat("key size ", key.size(), " or value size ", value.size(),
                                              " exceeds its limit in object ", object.get_id()));
    return;
  }
  Change& change = changes_[object.get_id()];
  if (std::exchange(change.object, &object) == nullptr) change.operations.reserve(kExpectedChangeSize);
  change.operations.push_back(static_cast<char>(type));
  append_entry(change.operations, entry);
}

Result<std::vector<Operation>> parse_operations(std::string_view bytes) {
  std::vector<Operation> operations;
  operations.reserve(kExpectedOperationCount);
  while (!bytes.empty()) {
    const auto type = static_cast<OperationType>(bytes.front());
    bytes.remove_prefix(1);
    const std::optional<EntryView> entry = consume_entry(bytes);
    if (!entry || type < OperationType::kPut || type > OperationType::kClearLostKeys) {
      return make_error(EIO, absl::StrCat("logged operation ", operations.size(), " is malformed"));
    }
    operations.push_back({type, *entry});
  }
  return operations;
}

}  // namespace gyrefs::storage
