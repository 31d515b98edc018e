#include "bench/progress_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/fmt/fmt.h>

#include "base/types.h"
#include "bench/data_pattern.h"

namespace gyrefs::bench {
namespace {

constexpr uint64_t kReadSize = kMiB;

std::optional<ProgressRecord> parse_record(std::string_view text) {
  const std::vector<absl::string_view> fields =
      absl::StrSplit(absl::string_view(text.data(), text.size()), absl::MaxSplits(' ', 3));
  ProgressRecord record;
  if (fields.size() == 4 && absl::SimpleAtoi(fields[0], &record.rank) &&
      absl::SimpleAtoi(fields[1], &record.step) && absl::SimpleAtoi(fields[2], &record.end_offset)) {
    return record;
  }
  return std::nullopt;
}

}  // namespace

std::string format_record(const LogFormat& format, const ProgressRecord& record) {
  std::string text = fmt::format("{:06} {:010} {:016} ", record.rank, record.step, record.end_offset);
  const uint64_t checksum =
      compute_hash(compute_hash(compute_hash(format.seed, record.rank), record.step), record.end_offset);
  while (text.size() < format.record_size) {
    fmt::format_to(std::back_inserter(text), "{:016x}", compute_hash(checksum, text.size()));
  }
  text.resize(format.record_size);
  text.back() = '\n';
  return text;
}

LogReader::LogReader(File file, const LogFormat& format)
    : file_(std::move(file)),
      format_(format),
      buffer_((kReadSize / format.record_size + 1) * format.record_size, '\0'),
      record_counts_(format.rank_count),
      end_offsets_(format.rank_count) {}

Status LogReader::read_new_records() {
  ASSIGN_OR_RETURN(const uint64_t file_size, file_.get_size());
  if (file_size < largest_size_) {
    return make_wrong_result(fmt::format("the size went back from {} to {}", largest_size_, file_size));
  }
  largest_size_ = file_size;
  // A local file system may show the first pages of an append before the last, so a partial record stays
  // unread until the next call.
  const uint64_t end_offset = file_size - file_size % format_.record_size;
  while (offset_ < end_offset) {
    const auto output = std::span(buffer_).first(std::min<uint64_t>(buffer_.size(), end_offset - offset_));
    ASSIGN_OR_RETURN(const size_t size, file_.read(offset_, output));
    if (size < output.size()) {
      return make_wrong_result(
          fmt::format("end of file at {}, after a size of {}", offset_ + size, file_size));
    }
    for (size_t start = 0; start < size; start += format_.record_size) {
      RETURN_IF_ERROR(check_record(std::string_view(buffer_).substr(start, format_.record_size)));
      offset_ += format_.record_size;
    }
  }
  return {};
}

Status LogReader::verify_complete(const std::vector<uint64_t>& min_counts,
                                  const std::vector<uint64_t>& max_counts) {
  RETURN_IF_ERROR(read_new_records());
  if (offset_ != largest_size_) return make_wrong_result(fmt::format("partial record at offset {}", offset_));
  for (uint64_t rank = 0; rank < format_.rank_count; ++rank) {
    const uint64_t expected_count =
        std::clamp(record_counts_[rank], min_counts.at(rank), max_counts.at(rank));
    if (record_counts_[rank] != expected_count) {
      return make_wrong_result(
          fmt::format("{} records of rank {}, expected {}", record_counts_[rank], rank, expected_count));
    }
  }
  return {};
}

Status LogReader::check_record(std::string_view text) {
  const std::optional<ProgressRecord> record = parse_record(text);
  if (!record || record->rank >= format_.rank_count || text != format_record(format_, *record)) {
    return make_wrong_result(fmt::format("damaged record at offset {}", offset_));
  }
  if (record->step != record_counts_[record->rank]) {
    return make_wrong_result(fmt::format("the record at offset {} is step {} of rank {}, expected step {}",
                                         offset_, record->step, record->rank, record_counts_[record->rank]));
  }
  ++record_counts_[record->rank];
  end_offsets_[record->rank] = record->end_offset;
  return {};
}

Status LogReader::make_wrong_result(std::string_view cause) const {
  return make_error(kWrongResult, fmt::format("{}: {}", file_.get_path().string(), cause));
}

}  // namespace gyrefs::bench
