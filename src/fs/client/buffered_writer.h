#pragma once

#include "fs/client/file_writer.h"

namespace gyrefs::fs {

// Executes the writes to a file with the write mode "buffered". Most of them return from memory. See
// docs/internals/buffered-writes.md.
class BufferedWriter {
 public:
  BufferedWriter(const NodeContext& context, InodeCache& inodes, WriteLog& log, Flusher& flusher,
                 SizePublisher& publisher, ChangeAdmission& admission, FileWriter& durable_writer)
      : context_(context),
        inodes_(inodes),
        log_(log),
        flusher_(flusher),
        buffer_(flusher.get_buffer()),
        publisher_(publisher),
        admission_(admission),
        durable_writer_(durable_writer) {}

  // Without `offset`, it is an append. Returns the offset of the data.
  Task<Result<uint64_t>> write(InodeReference inode, std::optional<uint64_t> offset, Buffer data,
                               CheckedMode checked_mode);
  // See FileSystem::flush. Fails with EIO if a write of this node has been lost since the file was opened.
  // With FlushCause::kFsync, it also fails while the file has a lost range.
  Task<Status> synchronize(InodeReference inode, FlushCause cause);

 private:
  struct CoveredRange {
    Range range;
    token::TokenPin pin;
  };

  // Like write, but returns nullopt without any effect if the write has to be durable.
  Task<Result<std::optional<uint64_t>>> try_to_buffer(InodeReference inode, std::optional<uint64_t> offset,
                                                      Buffer data, CheckedMode checked_mode);
  // Fails with EIO if the file has a lost range.
  Task<Status> check_lost_bytes(InodeReference inode);
  // Counts a write. Returns false while an intent would cost more commits than it saves.
  bool count_recent_write(BufferedWrites& state) const;
  // Returns the range of the write, which is writable, or nullopt.
  Task<std::optional<CoveredRange>> pin_and_cover(InodeReference inode, std::optional<uint64_t> offset,
                                                  uint64_t size);
  // The caller has a write pin up to infinity. The result is exact if that pin starts at or below it.
  Task<Result<uint64_t>> get_file_size(InodeReference inode, Range pinned_range);
  // Releases the pin of `covered`, and returns once every node sees the size and the `time` of its write.
  Task<Status> publish_write(InodeReference inode, CoveredRange covered, FileTime time, bool is_append);

  NodeContext context_;
  InodeCache& inodes_;
  WriteLog& log_;
  Flusher& flusher_;
  WriteBuffer& buffer_;
  SizePublisher& publisher_;
  ChangeAdmission& admission_;
  FileWriter& durable_writer_;
};

}  // namespace gyrefs::fs
