#pragma once

#include <filesystem>
#include <string_view>

#include "base/descriptor.h"

namespace moehub {

// Lets the processes that share a folder see which of its files the others need. A claim is a lock on one
// byte of the folder itself, so it needs no write access and ends with its process.
class FilesInUse {
 public:
  explicit FilesInUse(const std::filesystem::path& folder);

  void claim(std::string_view name) const;
  void release(std::string_view name) const;
  // Also true if that cannot be told.
  bool is_claimed_by_another(std::string_view name) const;

 private:
  Descriptor folder_;
};

}  // namespace moehub
