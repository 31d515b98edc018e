#pragma once

#include <filesystem>
#include <span>
#include <utility>

#include "base/result.h"

namespace gyrefs::bench {

// The errno value of a status that reports a wrong result, as opposed to a failed system call.
constexpr int kWrongResult = EBADMSG;

// An open POSIX file. Each error names the system call and the path.
class File {
 public:
  static Result<File> open(std::filesystem::path path, int flags);
  // Opens with O_CREAT a path that other nodes create at the same time. MooseFS can then fail with EEXIST,
  // which is reported on standard error and retried once.
  static Result<File> create_shared(const std::filesystem::path& path, int flags);
  File(File&& other) noexcept
      : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~File();

  const std::filesystem::path& get_path() const { return path_; }
  int get_descriptor() const { return descriptor_; }
  Result<uint64_t> get_size() const;
  // Returns the number of bytes read, which is less than output.size() only at the end of the file.
  Result<size_t> read(uint64_t offset, std::span<char> output) const;
  Status write(uint64_t offset, std::span<const char> data) const;
  // Calls write once. The file was opened with O_APPEND.
  Status append(std::span<const char> data) const;
  Status truncate(uint64_t size) const;
  // Sets an fcntl lock of `type`, such as F_WRLCK, on the whole file, and waits for it.
  Status set_lock(int type) const;
  Status sync() const;
  Status close();

 private:
  File(std::filesystem::path path, int descriptor) : path_(std::move(path)), descriptor_(descriptor) {}

  std::filesystem::path path_;
  int descriptor_;
};

// Calls stat. A missing file has size 0.
Result<uint64_t> get_file_size(const std::filesystem::path& path);
// Succeeds also if the directory exists.
Status make_directory(const std::filesystem::path& path);
Status rename_path(const std::filesystem::path& source, const std::filesystem::path& target);
// Removes a file or an empty directory. Succeeds also if it is missing.
Status remove_path(const std::filesystem::path& path);

}  // namespace gyrefs::bench
