#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace moehub {

// The positions that a server would hold if it computed none twice and forgot none: the measure for a real
// one. API keys share nothing. Thread-safe, and takes 4 bytes for each distinct position.
class IdealCache {
 public:
  // How many of the leading tokens are held.
  size_t held(std::string_view key, std::span<const Token> tokens);
  // Returns how many of them were not held before.
  size_t add(std::string_view key, std::span<const Token> tokens);

 private:
  // A run of tokens, and the runs that leave it: by where they leave and by their first token.
  struct Run {
    std::vector<Token> tokens;
    std::map<std::pair<size_t, Token>, std::unique_ptr<Run>> branches;
  };
  struct Parting {
    Run* run = nullptr;
    size_t offset = 0;
    std::span<const Token> unheld;
  };

  Parting follow(std::string_view key, std::span<const Token> tokens);

  std::mutex mutex_;
  std::map<std::string, Run> roots_;
};

}  // namespace moehub
