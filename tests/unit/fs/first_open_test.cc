// The round trips of a node's first open of a file that all nodes use.

#include <sys/stat.h>

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

// `metanode_` has the roles of the root directory and of the file.
class FirstOpenTest : public FileSystemFixture {
 protected:
  static constexpr Duration kRoundTrip = 10ms;

  FirstOpenTest() {
    EXPECT_OK(metanode_.run([](FileSystem& fs) { return fs.set_attributes(kRootInode, {.mode = 0777}); }));
    metanode_.get_handle(inode_);
    watcher_.get_handle(inode_);
    // Only the first of many nodes waits for the revoke of the creator's tokens.
    for (const token::TokenKind kind : {token::TokenKind::kData, token::TokenKind::kAttributes})
      metanode_.get_process().run(metanode_.get_instance().get_context().tokens.release({inode_, kind}));
    // Opens the connections to all token servers.
    for (InodeId inode = 1; inode <= 32; ++inode) {
      token::TokenClient& tokens = opener_.get_instance().get_context().tokens;
      opener_.get_process().run(
          tokens.list_holders({inode, token::TokenKind::kOpen}, token::TokenMode::kRead));
    }
    simulator_.run_for(1s);
  }

  // Makes the calls of a CREATE request for writing that finds the file.
  static Task<Status> open_existing_file(OpenMode mode, FileSystem& fs) {
    const NewInode properties{
        .mode = S_IFREG, .existing_inode = std::make_shared<InodeId>(), .will_write = true};
    EXPECT_ERROR(EEXIST, co_await fs.create(kRootInode, "file", properties));
    const InodeId inode = *properties.existing_inode;
    Result<Attributes> attributes = co_await fs.get_attributes_for_open(inode);
    CO_ASSIGN_OR_RETURN(const FileClaim claim, co_await fs.claim_file(inode, FileUse::kWrite));
    CO_RETURN_IF_ERROR(co_await fs.open(inode, mode));
    if (mode == OpenMode::kReadable) attributes = co_await fs.get_attributes_for_open(inode);
    if (!attributes.ok()) co_return attributes.status();
    // The kernel's check of the permissions follows the reply.
    co_return (co_await fs.revalidate_attributes(*attributes)).status();
  }

  template <typename Operation>
  int64_t count_round_trips(Operation operation) {
    // Leaves the opener with what every change of the directory needs.
    EXPECT_ERROR(
        EEXIST, opener_.run([](FileSystem& fs) { return fs.create(kRootInode, "file", {.mode = S_IFREG}); }));
    simulator_.run_for(10ms);
    NetworkOptions& options = simulator_.get_network().get_options();
    options.minimum_latency = options.maximum_latency = kRoundTrip / 2;
    const TimePoint start_time = simulator_.get_time();
    EXPECT_OK(opener_.run(operation));
    return (simulator_.get_time() - start_time + kRoundTrip / 2) / kRoundTrip;
  }
  InodeReference get_opener_inode() { return opener_.get_instance().get_inodes().get(inode_); }

  TestNode& metanode_ = nodes_[0];
  TestNode& watcher_ = nodes_[1];
  TestNode& opener_ = nodes_[2];
  const InodeId inode_ = metanode_.create_file("file");
};

// The creation, a query beside the tokens of the file, the registration and the size.
TEST_F(FirstOpenTest, CreationThatFindsTheFileTakesFourRoundTrips) {
  EXPECT_EQ(count_round_trips(std::bind_front(open_existing_file, OpenMode::kReadable)), 4);
  EXPECT_TRUE(get_opener_inode()->attributes.committed);
}

// One request for the committed attributes replaces the registration and the size.
TEST_F(FirstOpenTest, CreationThatFindsALogTakesThreeRoundTrips) {
  EXPECT_EQ(count_round_trips(std::bind_front(open_existing_file, OpenMode::kUnreadable)), 3);
}

TEST_F(FirstOpenTest, RanksShareOneRequestForEachTokenOfTheRecord) {
  const auto get_attributes = [&](FileSystem& fs) { return fs.get_attributes(inode_); };
  // The reply says that the file is worth caching.
  ASSERT_OK(opener_.run(get_attributes));
  const uint64_t request_count = simulator_.get_counter_total("token_request_count");
  for (int rank = 0; rank < 128; ++rank) opener_.start(get_attributes);
  simulator_.run_for(100ms);
  EXPECT_EQ(simulator_.get_counter_total("token_request_count") - request_count, 2);
}

TEST_F(FirstOpenTest, WriterTakesNoReadTokenThatAnotherWriterMustRevoke) {
  ASSERT_OK(opener_.run(std::bind_front(open_existing_file, OpenMode::kReadable)));
  const token::TokenClient& tokens = opener_.get_instance().get_context().tokens;
  EXPECT_EQ(tokens.get_range_count({inode_, token::TokenKind::kData}), 0);
}

TEST_F(FirstOpenTest, LookupOfAnAbsentNameGivesTheCreationItsLease) {
  EXPECT_ERROR(ENOENT, opener_.run([](FileSystem& fs) { return fs.lookup(kRootInode, "absent"); }));
  const NodeContext& context = opener_.get_instance().get_context();
  RequestLeases::Request request(context.request_leases, TimePoint::max());
  EXPECT_TRUE(metanode_.get_instance().get_context().request_leases.is_unexpired(
      request.grant_lease(metanode_.get_incarnation())));
}

TEST_F(FirstOpenTest, ReaderOfAnAnnouncedSizeSendsNoReport) {
  watcher_.write(inode_, 0, "terrain");
  const uint64_t report_count = simulator_.get_counter_total("size_report_count");
  const FileHandle file = opener_.get_handle(inode_);
  ASSERT_OK(opener_.run([&](FileSystem& fs) { return fs.get_attributes_for_open(inode_); }));
  ASSERT_OK(opener_.run([&](FileSystem& fs) { return fs.read(file, 0, 7); }));
  EXPECT_EQ(simulator_.get_counter_total("size_report_count"), report_count);
}

TEST_F(FirstOpenTest, QueryOmitsASizeWhoseAnnouncementIsInProgress) {
  const FileHandle file = metanode_.get_handle(inode_);
  metanode_.write(inode_, 0, "first");
  simulator_.get_network().partition(metanode_.get_host(), watcher_.get_host());
  const auto write =
      metanode_.start([&](FileSystem& fs) { return fs.write(file, 100, Buffer::copy_from("later")); });
  simulator_.run_for(50ms);
  EXPECT_EQ(opener_.run([&](FileSystem& fs) { return fs.get_attributes_for_open(inode_); }).value().size,
            105);
  EXPECT_EQ(get_opener_inode()->publication.announced.size, 5);
  simulator_.get_network().heal_all();
  wait_until([&] { return write->has_value(); });
}

}  // namespace
}  // namespace gyrefs::fs
