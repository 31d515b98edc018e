#include "bench/file.h"

#include <fcntl.h>
#include <spdlog/fmt/fmt.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

namespace gyrefs::bench {
namespace {

Status make_call_error(std::string_view call_name, const std::filesystem::path& path) {
  const int error_number = errno;
  return make_error(error_number,
                    fmt::format("{} {}: {}", call_name, path.string(), std::strerror(error_number)));
}

}  // namespace

Result<File> File::open(std::filesystem::path path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0666);
  if (descriptor < 0) return make_call_error("open", path);
  return File(std::move(path), descriptor);
}

Result<File> File::create_shared(const std::filesystem::path& path, int flags) {
  Result<File> file = open(path, flags | O_CREAT);
  if (get_error_number(file.status()) != EEXIST) return file;
  fmt::print(stderr, "warning: {}, without O_EXCL\n", std::string(file.status().message()));
  return open(path, flags | O_CREAT);
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

Result<uint64_t> File::get_size() const {
  struct stat attributes{};
  if (::fstat(descriptor_, &attributes) != 0) return make_call_error("fstat", path_);
  return attributes.st_size;
}

Result<size_t> File::read(uint64_t offset, std::span<char> output) const {
  size_t size = 0;
  while (size < output.size()) {
    const ssize_t count = ::pread(descriptor_, output.data() + size, output.size() - size, offset + size);
    if (count < 0) return make_call_error("pread", path_);
    if (count == 0) break;
    size += count;
  }
  return size;
}

Status File::write(uint64_t offset, std::span<const char> data) const {
  while (!data.empty()) {
    const ssize_t count = ::pwrite(descriptor_, data.data(), data.size(), offset);
    if (count < 0) return make_call_error("pwrite", path_);
    offset += count;
    data = data.subspan(count);
  }
  return {};
}

Status File::append(std::span<const char> data) const {
  const ssize_t count = ::write(descriptor_, data.data(), data.size());
  if (count < 0) return make_call_error("write", path_);
  if (std::cmp_equal(count, data.size())) return {};
  return make_error(EIO,
                    fmt::format("write {}: appended {} of {} bytes", path_.string(), count, data.size()));
}

Status File::truncate(uint64_t size) const {
  return ::ftruncate(descriptor_, size) == 0 ? Status() : make_call_error("ftruncate", path_);
}

Status File::set_lock(int type) const {
  const struct flock lock{.l_type = static_cast<int16_t>(type), .l_whence = SEEK_SET};
  return TEMP_FAILURE_RETRY(::fcntl(descriptor_, F_SETLKW, &lock)) == 0 ? Status()
                                                                        : make_call_error("fcntl", path_);
}

Status File::sync() const { return ::fsync(descriptor_) == 0 ? Status() : make_call_error("fsync", path_); }

Status File::close() {
  return ::close(std::exchange(descriptor_, -1)) == 0 ? Status() : make_call_error("close", path_);
}

Result<uint64_t> get_file_size(const std::filesystem::path& path) {
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) != 0 && errno != ENOENT) return make_call_error("stat", path);
  return attributes.st_size;
}

Status make_directory(const std::filesystem::path& path) {
  return ::mkdir(path.c_str(), 0777) == 0 || errno == EEXIST ? Status() : make_call_error("mkdir", path);
}

Status rename_path(const std::filesystem::path& source, const std::filesystem::path& target) {
  return std::rename(source.c_str(), target.c_str()) == 0 ? Status() : make_call_error("rename", source);
}

Status remove_path(const std::filesystem::path& path) {
  return std::remove(path.c_str()) == 0 || errno == ENOENT ? Status() : make_call_error("remove", path);
}

}  // namespace gyrefs::bench
