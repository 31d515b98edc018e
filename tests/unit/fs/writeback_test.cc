// The tokens of writable shared mappings, with a model of the kernel's page.

#include "file_system_fixture.h"
#include "runtime/combinators.h"
#include "simulation/kernel_sizes.h"

namespace gyrefs::fs {
namespace {

constexpr Range kPage{0, 16};

// The first page of one file. Each invalidation writes it back.
class MappedPage final : public KernelSizes {
 public:
  MappedPage(Simulator& simulator, TestNode& node, InodeId inode)
      : KernelSizes(simulator, node.get_process()), node_(node), file_(node.get_handle(inode)) {
    node.get_node().set_kernel_cache_listener(this);
  }

  // Increments the byte at `offset` `count` times, with a page fault whenever the page is absent.
  Task<> increment_byte(size_t offset, int count) {
    while (count > 0) {
      co_await node_.get_process().sleep_for(300us);
      const uint64_t invalidation_count = invalidation_count_;
      if (!page_) {
        const auto data = co_await node_.get_node().call(TimePoint::max(), &FileSystem::read_for_update,
                                                         file_, kPage, std::optional<uint64_t>());
        if (invalidation_count != invalidation_count_) continue;
        page_ = concatenate_buffers(data.value()).get_view();
      }
      ++page_->at(offset);
      --count;
    }
  }

  Task<bool> write_back_pages(InodeId, Range range) override {
    if (!range.overlaps(kPage)) co_return true;
    ++invalidation_count_;
    const Mutex::Permit lock = co_await mutex_.acquire();
    if (const std::optional<std::string> page = std::exchange(page_, std::nullopt)) {
      EXPECT_OK(co_await node_.get_node().call(TimePoint::max(), &FileSystem::write, file_, 0,
                                               Buffer::copy_from(*page), WriteMode::kWriteback,
                                               CheckedMode()));
    }
    co_return true;
  }
  Task<> invalidate_pages(InodeId inode, Range range) override { co_await write_back_pages(inode, range); }

 private:
  TestNode& node_;
  const FileHandle file_;
  std::optional<std::string> page_;
  uint64_t invalidation_count_ = 0;
  Mutex mutex_;
};

class WritebackTest : public FileSystemFixture {
 protected:
  WritebackTest() { nodes_[2].write(inode_, 0, std::string(kPage.end, '\0')); }

  const InodeId inode_ = nodes_[2].create_file("file");
};

TEST_F(WritebackTest, ReadOnAnotherNodeSeesAStore) {
  MappedPage page(simulator_, nodes_[0], inode_);
  for (char expected = 1; expected < 4; ++expected) {
    nodes_[0].get_process().run(page.increment_byte(0, 1));
    EXPECT_EQ(nodes_[1].read_file(inode_).at(0), expected);
  }
}

TEST_F(WritebackTest, StoresAndWritesInOnePageLoseNothing) {
  constexpr int kIncrementCount = 60;
  std::deque<MappedPage> pages;
  std::array<Event, 2> finished;
  for (size_t index = 0; index < finished.size(); ++index) {
    MappedPage& page = pages.emplace_back(simulator_, nodes_[index], inode_);
    nodes_[index].get_process().spawn(
        set_event_after(page.increment_byte(0, kIncrementCount), &finished[index]));
  }
  for (size_t offset = 1; offset < kPage.end; ++offset)
    nodes_[offset % nodes_.size()].write(inode_, offset, "w");
  wait_until([&] { return std::ranges::all_of(finished, &Event::is_set); });
  EXPECT_EQ(nodes_[2].read_file(inode_), char{2 * kIncrementCount} + std::string(kPage.end - 1, 'w'));
}

TEST_F(WritebackTest, WritebackWithoutTheTokenFails) {
  const FileHandle file = nodes_[0].get_handle(inode_);
  EXPECT_ERROR(EIO, nodes_[0].run([file](FileSystem& fs) {
    return fs.write(file, 0, Buffer::copy_from("x"), WriteMode::kWriteback);
  }));
  EXPECT_EQ(nodes_[0].read_file(inode_), std::string(kPage.end, '\0'));
}

}  // namespace
}  // namespace gyrefs::fs
