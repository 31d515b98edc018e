#include "bench/rank_outcome.h"

#include <fcntl.h>
#include <spdlog/fmt/fmt.h>

namespace gyrefs::bench {

Result<OutcomeFile> OutcomeFile::create(const std::filesystem::path& path) {
  OutcomeFile outcome_file;
  if (path.empty()) return outcome_file;
  ASSIGN_OR_RETURN(File file, File::open(path, O_WRONLY | O_CREAT));
  outcome_file.file_.emplace(std::move(file));
  RETURN_IF_ERROR(outcome_file.store_outcome());
  return outcome_file;
}

Result<RankOutcome> OutcomeFile::load(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
  RankOutcome outcome;
  ASSIGN_OR_RETURN(const size_t size, file.read(0, {reinterpret_cast<char*>(&outcome), sizeof(outcome)}));
  if (size == sizeof(outcome)) return outcome;
  return make_error(EINVAL,
                    fmt::format("{} has {} bytes, expected {}", path.string(), size, sizeof(outcome)));
}

Status OutcomeFile::record_call(const CheckpointPosition& position, const std::function<Status()>& call) {
  outcome_.attempted = position;
  RETURN_IF_ERROR(store_outcome());
  RETURN_IF_ERROR(call());
  outcome_.acknowledged = position;
  return store_outcome();
}

Status OutcomeFile::store_outcome() const {
  return file_ ? file_->write(0, {reinterpret_cast<const char*>(&outcome_), sizeof(outcome_)}) : Status();
}

}  // namespace gyrefs::bench
