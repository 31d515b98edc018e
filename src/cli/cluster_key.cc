#include "cli/cluster_key.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace gyrefs::cli {
namespace {

constexpr size_t kDigitCount = 2 * sizeof(ClusterKey);

Status make_key_file_error(std::string_view action, const std::filesystem::path& path,
                           std::string_view advice = {}) {
  const int error_number = errno;
  return make_error(error_number, fmt::format("cannot {} the cluster key {}: {}{}", action, path.string(),
                                              std::strerror(error_number), advice));
}

bool sync_directory(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const absl::Cleanup close_descriptor = [&] { ::close(descriptor); };
  return descriptor >= 0 && ::fsync(descriptor) == 0;
}

}  // namespace

Result<bool> create_key_file(const std::filesystem::path& path) {
  if (::access(path.c_str(), F_OK) == 0) return false;
  if (sodium_init() < 0) return make_error(EIO, "cannot initialize libsodium");
  ClusterKey key;
  randombytes_buf(key.data(), key.size());
  std::array<char, kDigitCount + 1> text;
  sodium_bin2hex(text.data(), text.size(), key.data(), key.size());
  text.back() = '\n';

  // mkstemp selects mode 0600. Unlike rename, link keeps the key of a concurrent command.
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = ::mkstemp(temporary_path.data());
  if (descriptor < 0) return make_key_file_error("create", path);
  const absl::Cleanup remove_temporary_file = [&] {
    ::close(descriptor);
    ::unlink(temporary_path.c_str());
  };
  if (::write(descriptor, text.data(), text.size()) == std::ssize(text) && ::fsync(descriptor) == 0 &&
      ::link(temporary_path.c_str(), path.c_str()) == 0 && sync_directory(path.parent_path())) {
    return true;
  }
  if (errno == EEXIST) return false;
  return make_key_file_error("create", path);
}

Result<ClusterKey> load_cluster_key(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return make_key_file_error(
        "read", path, errno == ENOENT ? "; copy it from the host on which `gyrefs format` created it" : "");
  }
  const absl::Cleanup close_descriptor = [&] { ::close(descriptor); };
  struct stat attributes{};
  std::array<char, 4 * kDigitCount> text;
  const ssize_t text_size = ::read(descriptor, text.data(), text.size());
  if (text_size < 0 || ::fstat(descriptor, &attributes) != 0) return make_key_file_error("read", path);
  if ((attributes.st_mode & (S_IWGRP | S_IRWXO)) != 0) {
    return make_error(EACCES, fmt::format("the cluster key {0} has mode {1:04o}, which exposes it to other "
                                          "users; run `chmod 600 {0}`",
                                          path.string(), attributes.st_mode & ALLPERMS));
  }
  const absl::string_view digits = absl::StripAsciiWhitespace(absl::string_view(text.data(), text_size));
  ClusterKey key;
  if (digits.size() != kDigitCount ||
      sodium_hex2bin(key.data(), key.size(), digits.data(), digits.size(), nullptr, nullptr, nullptr) != 0) {
    return make_error(EINVAL,
                      fmt::format("the cluster key {} is malformed: expected {} hexadecimal digits, but "
                                  "it has {} characters, of which {} are such digits",
                                  path.string(), kDigitCount, digits.size(),
                                  std::ranges::count_if(digits, absl::ascii_isxdigit)));
  }
  return key;
}

}  // namespace gyrefs::cli
