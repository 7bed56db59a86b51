#pragma once

#include <filesystem>
#include <random>
#include <string>

#include "base/descriptor.h"

namespace moehub {

enum class FileHarm : uint8_t { kFlip, kTruncation, kOverwriting };

// Flips one bit of a file under a data folder, cuts it short, or writes another file there over it. Each kind
// of file is as likely as any other. Throws ChaosFailure.
class DamagedFile {
 public:
  DamagedFile(const std::filesystem::path& folder, FileHarm harm, std::mt19937_64& random);

  const std::string& description() const { return description_; }
  // It has been removed, or no record depends on it.
  bool is_harmless() const;

 private:
  Descriptor file_;
  std::string kind_;
  std::string description_;
};

// Flips, cuts or removes about half of a folder's files, or gives them the contents of another of their size.
// Nobody may be writing there. Returns how many it harmed.
size_t harm_some_files(const std::filesystem::path& folder, std::mt19937_64& random);

}  // namespace moehub
