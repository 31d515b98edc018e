#pragma once

#include "fs/client/access_pattern.h"
#include "fs/client/flusher.h"
#include "fs/client/mapping_window.h"
#include "fs/client/writer_pattern.h"

namespace gyrefs::fs {

// Returns the start of the metanode's block map of `range`.
Task<Result<proto::GetMapReply>> fetch_committed_map(const NodeContext& context, CachedInode& inode,
                                                     Range range, uint32_t max_count = kMaxMapReplyCount);
// Returns the metanode's mappings of all of `range`, holes included.
Task<Result<std::vector<Mapping>>> fetch_committed_mappings(const NodeContext& context, CachedInode& inode,
                                                            Range range);
// Returns the size of the file with the dirty writes of all nodes. The caller may hold a data pin.
Task<Result<uint64_t>> fetch_exact_size(const NodeContext& context, CachedInode& inode);

// A range that small sequential reads have acquired ahead, and keep pinned for a short time.
struct TokenWindow {
  Range range;
  token::TokenPin pin;
  // Set when the reads have left `range`.
  Event left;
};

// The read-ahead of data and mappings for one handle.
struct ReadAheadState {
  AccessPattern pattern;
  WriterPattern writer_pattern;
  bool is_searching_mapping = false;
  // The file ranges that wait for their mappings. One coroutine serves them in order while there are any.
  std::vector<Range> pending_ranges;
  uint64_t sequential_window_size = 0;
  // The layouts of the extents up to this offset have been requested.
  uint64_t layouts_end = 0;
  // The range whose mappings that coroutine is loading into the cache.
  Range loading_range;
  Condition mappings_loaded;
  // Shared with the other handles of the file, from this one's first fetch on.
  std::shared_ptr<MappingWindow> mapping_window;
  // Consecutive reads that were long skips.
  uint64_t long_skip_count = 0;
  // The bytes of the last reads, if each began at the end of the previous one.
  Range sequential_run;
  // Shared with the other handles of the file, from this one's first run of two reads on.
  std::shared_ptr<SequentialRuns> sequential_runs;
  std::weak_ptr<TokenWindow> token_window;
  // The read-ahead ends here.
  uint64_t end_offset = kInfinity;
};

// Reads file contents. A token is pinned only while the mappings are looked up: extents are immutable, so the
// mappings are an atomic snapshot.
class FileReader {
 public:
  FileReader(const NodeContext& context, WriteLog& log, Flusher& flusher)
      : context_(context), log_(log), flusher_(flusher), tasks_(context.tasks) {}

  Task<Result<BufferList>> read(InodeReference inode, Range range,
                                std::shared_ptr<ReadAheadState> read_ahead);
  Task<Result<uint64_t>> seek(InodeReference inode, uint64_t offset, SeekTarget target);

 private:
  Range select_token_range(const CachedInode& inode, Range range, const ReadAheadState& state) const;
  // Returns a pin on at least `range`.
  Task<std::shared_ptr<token::TokenPin>> pin_range(InodeReference inode, Range range, ReadAheadState& state);
  Task<Result<std::vector<Mapping>>> get_mappings(InodeReference inode, Range range, ReadAheadState& state);
  Task<Result<uint64_t>> load_mappings(InodeReference inode, Range gap, ReadAheadState& state);
  Task<Result<BufferList>> read_mappings(std::vector<Mapping> mappings);
  Task<Result<BufferList>> read_mappings_in_steps(std::vector<Mapping> mappings);
  void start_read_ahead(const InodeReference& inode, Range range, const std::vector<Mapping>& mappings,
                        const std::shared_ptr<ReadAheadState>& state);
  Task<> prefetch_next_write(InodeReference inode, MappingSearch search,
                             std::shared_ptr<ReadAheadState> state);
  Task<> prefetch_pending_ranges(InodeReference inode, std::shared_ptr<ReadAheadState> state);
  void prefetch_layouts(const CachedInode& inode, uint64_t offset, uint64_t distance, ReadAheadState& state);
  Task<std::vector<Mapping>> predict_mappings(InodeReference inode, Range range, ReadAheadState& state);

  NodeContext context_;
  WriteLog& log_;
  Flusher& flusher_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
