#include "fs/write_batch.h"

namespace gyrefs {
namespace {

// Of a record without its mappings, and of a mapping.
constexpr size_t kPackedNumberCount = 5;

}  // namespace

void pack_write_record(const proto::WriteRecord& record, proto::WriteBatchRequest& request) {
  const auto add_numbers = [&](std::array<uint64_t, kPackedNumberCount> numbers) {
    request.mutable_numbers()->Add(numbers.begin(), numbers.end());
  };
  add_numbers({record.kind() == proto::WriteRecord::APPEND, record.sequence(),
               static_cast<uint64_t>(record.time()), record.minimum_size(),
               record.mappings_size() + uint64_t{0}});
  for (const proto::FileMapping& mapping : record.mappings()) {
    add_numbers({static_cast<uint64_t>(mapping.source_case()), mapping.offset(), mapping.length(),
                 mapping.region(), mapping.region_offset()});
    if (mapping.has_data()) request.add_inline_data(mapping.data());
  }
}

Status WriteBatchReader::read_record(UnpackedWriteRecord& record) {
  if (numbers_.size() < kPackedNumberCount || numbers_[4] >= numbers_.size() / kPackedNumberCount)
    return make_error(EBADMSG, "a write batch ends inside a record");
  record.is_append = numbers_[0] != 0;
  record.sequence = numbers_[1];
  record.time = static_cast<WallTime>(numbers_[2]);
  record.minimum_size = numbers_[3];
  record.mappings.resize(numbers_[4]);
  numbers_ = numbers_.subspan(kPackedNumberCount);
  for (Mapping& mapping : record.mappings) {
    if (numbers_[0] != proto::FileMapping::kData) {
      mapping = {
          .range = {numbers_[1], numbers_[1] + numbers_[2]},
          .kind = numbers_[0] == proto::FileMapping::kRegion ? Mapping::Kind::kExtent : Mapping::Kind::kHole,
          .region = numbers_[3],
          .region_offset = numbers_[4]};
    } else if (data_index_ < request_.inline_data_size()) {
      mapping = Mapping::make_inline(numbers_[1], Buffer::copy_from(request_.inline_data(data_index_++)));
    } else {
      return make_error(EBADMSG, "a write batch lacks the data of an inline mapping");
    }
    numbers_ = numbers_.subspan(kPackedNumberCount);
  }
  return {};
}

}  // namespace gyrefs
