#pragma once

// Runs the verbs of host_script.h on hosts, through the system's ssh.

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace moehub::deploy {

std::string sha256_of(std::string_view bytes);

// Returns what the program printed, or else fails with the last of that and of its errors.
Result<std::string> run_program(std::vector<std::string> argv, std::string_view input = {});

// ssh puts a host's name into the user's ProxyCommand, so only [USER@]HOST in plain characters passes.
Result<> check_destination(std::string_view destination);

// A verb and its arguments.
class HostOrder {
 public:
  HostOrder(std::initializer_list<std::string_view> words) { add(words); }

  void add(std::initializer_list<std::string_view> words);
  void add_contents(std::string_view bytes);

 private:
  friend class Ssh;
  std::string text_;
  std::string unsendable_;
};

// Thread-safe.
class Ssh {
 public:
  // Each of `options` is as for ssh's -o.
  explicit Ssh(std::vector<std::string> options) : options_(std::move(options)) {}

  Result<std::string> run(const std::string& destination, const HostOrder& order) const;

 private:
  std::vector<std::string> options_;
};

}  // namespace moehub::deploy
