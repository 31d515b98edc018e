// The FUSE roofline: a file system in which every name is a file that discards writes and reads as zeros.
// Usage: null_fuse MOUNT_POINT
#define FUSE_USE_VERSION 35
#include <fuse_lowlevel.h>

#include <array>
#include <cstdlib>

namespace {

constexpr fuse_ino_t kFileInode = 2;
constexpr off_t kFileSize = off_t{1} << 40;
// libfuse 3.14 accepts no larger request.
constexpr size_t kMaxRequestSize = 1 << 20;

struct stat get_attributes(fuse_ino_t inode) {
  struct stat attributes{};
  attributes.st_ino = inode;
  attributes.st_mode = (inode == FUSE_ROOT_ID ? S_IFDIR : S_IFREG) | 0700;
  attributes.st_nlink = 1;
  attributes.st_size = kFileSize;
  return attributes;
}

fuse_lowlevel_ops make_operations() {
  fuse_lowlevel_ops operations{};
  operations.lookup = [](fuse_req_t request, fuse_ino_t, const char*) {
    const fuse_entry_param entry{.ino = kFileInode, .attr = get_attributes(kFileInode)};
    fuse_reply_entry(request, &entry);
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info*) {
    const struct stat attributes = get_attributes(inode);
    fuse_reply_attr(request, &attributes, 0);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    file->direct_io = 1;
    fuse_reply_open(request, file);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t, size_t size, off_t, fuse_file_info*) {
    static std::array<char, kMaxRequestSize> zeros;
    fuse_reply_buf(request, zeros.data(), size < zeros.size() ? size : zeros.size());
  };
  operations.write = [](fuse_req_t request, fuse_ino_t, const char*, size_t size, off_t, fuse_file_info*) {
    fuse_reply_write(request, size);
  };
  return operations;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return EXIT_FAILURE;
  fuse_args options = FUSE_ARGS_INIT(1, arguments);
  const fuse_lowlevel_ops operations = make_operations();
  fuse_session* session = fuse_session_new(&options, &operations, sizeof operations, nullptr);
  if (session == nullptr || fuse_session_mount(session, arguments[1]) != 0) return EXIT_FAILURE;
  const int result = fuse_session_loop(session);
  fuse_session_unmount(session);
  fuse_session_destroy(session);
  return result == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}
