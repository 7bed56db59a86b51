#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "api/keyring.h"
#include "api/monitor.h"
#include "protocol/usage.h"

namespace moehub {

// What this coordinator has computed for each key, and the log line of each finished request. Thread-safe.
class UsageBook {
 public:
  struct Account {
    OwnerId owner = 0;
    std::string name;  // kept, since the key may be revoked
    uint64_t requests = 0;
    uint64_t prompt_tokens = 0;
    uint64_t completion_tokens = 0;
  };

  // Goes on from the counts in `file`, and writes them there every few seconds and at the end. If the file is
  // missing or damaged it starts from zero. An empty path keeps nothing.
  UsageBook(Keyring& keyring, std::filesystem::path file);

  void on_message(const Envelope& envelope);

  // Admins and monitors are shown every key, and others their own.
  std::string json_for(const Caller& caller) const;
  std::vector<MetricSample> samples_for(const Caller& caller) const;

 private:
  std::vector<Account> accounts_for(const Caller& caller) const;
  std::string name_of(OwnerId owner) const;
  void load();
  void keep_saving(const std::stop_token& stop);

  Keyring& keyring_;
  const std::filesystem::path file_;
  Micros since_wall_ = SystemClock().wall();
  mutable std::mutex mutex_;
  std::map<OwnerId, Account> accounts_;
  bool unsaved_ = false;
  std::jthread saver_;
};

// Adds a backup's counts to those in `file`, unless that goes back as far and so includes them.
Result<> restore_usage(const std::filesystem::path& backup, const std::filesystem::path& file);

}  // namespace moehub
