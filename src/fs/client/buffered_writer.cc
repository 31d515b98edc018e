#include "fs/client/buffered_writer.h"

#include <absl/cleanup/cleanup.h>

#include "fs/client/file_reader.h"
#include "fs/snapshot/snapshot_gate.h"
#include "fs/snapshot/version_space.h"

namespace gyrefs::fs {
namespace {

// This many writes are durable after a synchronization, and after a pause of kMaxWriteInterval.
constexpr uint64_t kDurableWriteCount = 2;
constexpr Duration kMaxWriteInterval = 100ms;

// Returns a reply without mappings.
Task<Result<proto::GetMapReply>> fetch_map_summary(const NodeContext& context, CachedInode& inode) {
  return fetch_committed_map(context, inode, {kMaxFileSize, kInfinity});
}

}  // namespace

Task<Result<uint64_t>> BufferedWriter::write(InodeReference inode, std::optional<uint64_t> offset,
                                             Buffer data, CheckedMode checked_mode) {
  const absl::Cleanup record_end = [&] {
    inode->dirty.buffered.last_write_time = context_.runtime.get_time();
  };
  CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> begin,
                      co_await try_to_buffer(inode, offset, data, checked_mode));
  if (begin) co_return *begin;
  if (!offset) co_return co_await durable_writer_.append(inode, std::move(data), checked_mode);
  CO_RETURN_IF_ERROR(
      co_await durable_writer_.write(inode, *offset, std::move(data), WriteMode::kOverwrite, checked_mode));
  co_return *offset;
}

Task<Result<std::optional<uint64_t>>> BufferedWriter::try_to_buffer(InodeReference inode,
                                                                    std::optional<uint64_t> offset,
                                                                    Buffer data, CheckedMode checked_mode) {
  BufferedWrites& state = inode->dirty.buffered;
  const uint64_t size = data.size();
  if (size == 0 || size > context_.config.write_buffer_size || offset > kMaxFileSize - size)
    co_return std::nullopt;
  const bool is_frequent = count_recent_write(state);
  // This attempt precedes the reservation, which starts to store a large payload.
  const std::optional<uint64_t> expected_offset = offset ? offset : inode->contents.size;
  if (!expected_offset || !state.writable.contains({*expected_offset, *expected_offset + size})) {
    if (!is_frequent || !co_await pin_and_cover(inode, offset, size)) co_return std::nullopt;
  }

  // A buffered write replaces no mapping, but it may be the first change of the header after a snapshot.
  auto version_space = co_await reserve_for_versions(context_, inode, Range());
  if (!version_space.ok()) co_return std::nullopt;
  const std::shared_ptr<BufferedBatch> batch = co_await buffer_.reserve_batch(inode->id, std::move(data));
  if (batch == nullptr) co_return std::nullopt;
  batch->reservation.merge(*std::move(version_space));
  SnapshotGate::Pass pass = co_await context_.snapshot_gate.acquire_pass();
  std::optional<CoveredRange> covered = co_await pin_and_cover(inode, offset, size);
  const Status status = covered ? co_await admission_.admit_write(inode, checked_mode) : Status();
  if (!covered || !status.ok() || !state.writable.contains(covered->range)) {
    buffer_.discard_batch(batch);
    if (!status.ok()) co_return status;
    co_return std::nullopt;
  }

  const uint64_t begin = covered->range.begin;
  // If a lapse loses the write, the repetition of the call finds no handle.
  if (ChangeOutcome* const outcome = co_await GetChangeOutcome();
      outcome != nullptr && GYREFS_GUARD(buffered_outcome)) {
    outcome->begin_change(ChangeOutcome::State::kApplied, context_.membership.get_incarnation(), inode->id,
                          0);
    outcome->result = begin;
  }
  const FileTime time = inode->publication.allocate_time(ClockReading::read(context_));
  buffer_.add_write(inode, batch, begin, time);
  pass.reset();
  context_.count_event("write_count");
  CO_RETURN_IF_ERROR(co_await publish_write(inode, *std::move(covered), time, /*is_append=*/!offset));
  co_return begin;
}

Task<Status> BufferedWriter::synchronize(InodeReference inode, FlushCause cause) {
  BufferedWrites& state = inode->dirty.buffered;
  state.recent_write_count = 0;
  if (GYREFS_GUARD(fsync_retirement)) co_await buffer_.synchronize(inode);
  // Each other writer synchronizes, or its log is replayed, before its write token is released.
  if (cause == FlushCause::kFsync && GYREFS_GUARD(remote_fsync))
    co_await context_.tokens.acquire(inode->get_key(token::TokenKind::kData), token::TokenMode::kRead);
  if (state.has_lost_writes && GYREFS_GUARD(buffer_failure_report))
    co_return make_error(EIO, "a buffered write has been lost");
  if (cause == FlushCause::kFsync && GYREFS_GUARD(remote_loss_report))
    co_return co_await check_lost_bytes(std::move(inode));
  co_return Status();
}

Task<Status> BufferedWriter::check_lost_bytes(InodeReference inode) {
  CO_ASSIGN_OR_RETURN(proto::GetMapReply reply, co_await fetch_map_summary(context_, *inode));
  // A dirty write of this node may have replaced the lost bytes.
  if (reply.lost_bytes() > 0) {
    co_await flusher_.flush(inode);
    CO_ASSIGN_OR_RETURN(reply, co_await fetch_map_summary(context_, *inode));
  }
  if (reply.lost_bytes() == 0) co_return Status();
  co_return make_error(EIO, fmt::format("{} bytes of the file are lost", reply.lost_bytes()));
}

bool BufferedWriter::count_recent_write(BufferedWrites& state) const {
  const TimePoint now = context_.runtime.get_time();
  if (now - kMaxWriteInterval > std::exchange(state.last_write_time, now)) state.recent_write_count = 0;
  return ++state.recent_write_count > kDurableWriteCount;
}

Task<std::optional<BufferedWriter::CoveredRange>> BufferedWriter::pin_and_cover(
    InodeReference inode, std::optional<uint64_t> offset, uint64_t size) {
  co_await log_.wait_for_space();
  const token::TokenKey key = inode->get_key(token::TokenKind::kData);
  Range range{offset.value_or(0), offset.value_or(0) + size};
  Range pinned_range = range;
  if (!offset) {
    // Taking the end of the file from its metanode would slow the appends of the other nodes.
    pinned_range = context_.tokens.get_held_range(key, token::TokenMode::kWrite, kMaxFileSize);
    if (pinned_range.end != kInfinity) co_return std::nullopt;
  } else if (!inode->dirty.buffered.inspected.contains(range)) {
    pinned_range.end =
        std::max(range.end, context_.tokens.get_held_range(key, token::TokenMode::kWrite, range.begin).end);
  }
  token::TokenPin pin = co_await context_.tokens.acquire(key, token::TokenMode::kWrite, pinned_range);
  if (!offset) {
    const Result<uint64_t> file_size = co_await get_file_size(inode, pinned_range);
    if (!file_size.ok() || *file_size < pinned_range.begin || *file_size > kMaxFileSize - size)
      co_return std::nullopt;
    range = {*file_size, *file_size + size};
  }
  // As in FileWriter::pin_for_logging.
  co_await inodes_.invalidate_pages(inode->id, range);
  if (!co_await buffer_.cover_range(inode, range, pinned_range)) co_return std::nullopt;
  co_return CoveredRange{range, std::move(pin)};
}

Task<Result<uint64_t>> BufferedWriter::get_file_size(InodeReference inode, Range pinned_range) {
  if (inode->contents.size) co_return *inode->contents.size;
  // Taken first, because a flush may complete while the reply travels.
  const uint64_t dirty_end = inode->dirty.summarize(log_.get_durable_position()).end();
  CO_ASSIGN_OR_RETURN(const auto reply, co_await fetch_map_summary(context_, *inode));
  inode->publication.observe_generation(reply.generation());
  inode->publication.observe_readable_size({reply.generation(), reply.size()});
  const uint64_t size = std::max(reply.size(), dirty_end);
  if (size >= pinned_range.begin) inode->contents.size = size;
  co_return size;
}

Task<Status> BufferedWriter::publish_write(InodeReference inode, CoveredRange covered, FileTime time,
                                           bool is_append) {
  Status status;
  if (inode->publication.delegation == proto::DELEGATION_NONE)
    status = co_await publisher_.publish_time(inode, time, co_await GetCallDeadline());
  const SizeVersion version = publisher_.record_write_end(*inode, covered.range.end);
  covered.pin.reset();
  co_await inodes_.invalidate_pages(inode->id, covered.range);
  if (!status.ok()) co_return status;
  CO_RETURN_IF_ERROR(co_await publisher_.publish_size(inode, version));
  if (is_append) co_await inodes_.update_size_after_append(inode, version);
  co_return Status();
}

}  // namespace gyrefs::fs
