#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace gyrefs {

// A file with the given contents, which is removed on destruction.
class TemporaryFile {
 public:
  explicit TemporaryFile(std::string_view contents) : path_(testing::TempDir() + "gyrefs-XXXXXX") {
    ::close(::mkstemp(path_.data()));
    std::ofstream(path_, std::ios::binary) << contents;
  }
  ~TemporaryFile() { ::unlink(path_.c_str()); }

  std::filesystem::path get_path() const { return path_; }

 private:
  std::string path_;
};

}  // namespace gyrefs
