#include "api/usage_book.h"

#include <pthread.h>

#include <spdlog/spdlog.h>
#include <xxhash.h>
#include <nlohmann/json.hpp>

#include "api/shapes/wording.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr auto kSaveInterval = std::chrono::seconds(5);
constexpr uint32_t kUsageFileVersion = 1;

// In the wire encoding.
struct UsageFile {
  uint32_t version = kUsageFileVersion;
  Micros since_wall = 0;
  std::vector<UsageBook::Account> accounts;
  uint64_t checksum = 0;  // of the encoding with 0 here
};

std::string encoding_of(const UsageFile& file) {
  Bytes bytes;
  wire::encode(file, bytes);
  return {bytes.begin(), bytes.end()};
}

uint64_t checksum_of(UsageFile file) {
  file.checksum = 0;
  const std::string bytes = encoding_of(file);
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::optional<UsageFile> read_usage(const fs::path& path) {
  const std::string text = read_file(path).value_or("");
  UsageFile file;
  const bool whole = wire::decode(Bytes(text.begin(), text.end()), file) &&
                     file.version == kUsageFileVersion && file.checksum == checksum_of(file);
  return whole ? std::optional(file) : std::nullopt;
}

// A coordinator that gets another name keeps its folder, where the counts are still under the former one.
fs::path under_any_name(const fs::path& file) {
  std::error_code unreadable;
  if (fs::exists(file, unreadable)) return file;
  std::optional<fs::directory_entry> newest;
  for (const fs::directory_entry& entry : fs::directory_iterator(file.parent_path(), unreadable)) {
    if (entry.path().extension() != file.extension() || !read_usage(entry.path())) continue;
    if (!newest || entry.last_write_time() > newest->last_write_time()) newest = entry;
  }
  return newest ? newest->path() : file;
}

Result<> write_usage(const fs::path& path, UsageFile file) {
  file.checksum = checksum_of(file);
  return write_file_atomically(path, encoding_of(file), 0600);
}

}  // namespace

Result<> restore_usage(const fs::path& backup, const fs::path& file) {
  std::optional<UsageFile> sum = read_usage(under_any_name(backup));
  const fs::path target = under_any_name(file);
  const std::optional<UsageFile> present = read_usage(target);
  if (!sum || (present && present->since_wall <= sum->since_wall)) return {};
  for (const UsageBook::Account& later : present.value_or(UsageFile()).accounts) {
    const auto account = std::ranges::find(sum->accounts, later.owner, &UsageBook::Account::owner);
    if (account == sum->accounts.end()) {
      sum->accounts.push_back(later);
      continue;
    }
    account->requests += later.requests;
    account->prompt_tokens += later.prompt_tokens;
    account->completion_tokens += later.completion_tokens;
  }
  return write_usage(target, *sum);
}

UsageBook::UsageBook(Keyring& keyring, fs::path file) : keyring_(keyring), file_(std::move(file)) {
  if (file_.empty()) return;
  load();
  saver_ = std::jthread([this](const std::stop_token& stop) { keep_saving(stop); });
}

void UsageBook::load() {
  const fs::path found = under_any_name(file_);
  if (file_version(found) == FileVersion{}) return;
  const std::optional<UsageFile> file = read_usage(found);
  // If this fails, the next save makes a file that takes its place.
  std::error_code ignored;
  fs::rename(found, file_, ignored);
  if (!file) {
    unsaved_ = true;
    return spdlog::error("{} is damaged, so usage is counted from zero", file_.string());
  }
  since_wall_ = file->since_wall;
  for (const Account& account : file->accounts) accounts_[account.owner] = account;
}

void UsageBook::keep_saving(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "usage");
  std::condition_variable_any stopping;
  bool failing = false;
  for (bool last = false; !last;) {
    std::unique_lock lock(mutex_);
    last = stopping.wait_for(lock, stop, kSaveInterval, [&] { return stop.stop_requested(); });
    if (!std::exchange(unsaved_, false) && !failing) continue;
    UsageFile file{.since_wall = since_wall_};
    for (const auto& [owner, account] : accounts_) file.accounts.push_back(account);
    lock.unlock();
    const Result<> written = write_usage(file_, std::move(file));
    if (!written && !failing) spdlog::warn("usage is not being saved: {}", written.error().message);
    failing = !written;
  }
}

// Call with the lock held.
std::string UsageBook::name_of(OwnerId owner) const {
  if (const auto found = accounts_.find(owner); found != accounts_.end() && !found->second.name.empty())
    return found->second.name;
  return keyring_.name_of(owner).value_or(fmt::format("({:016x})", owner));
}

void UsageBook::on_message(const Envelope& envelope) {
  envelope.handle<Used>([this](const Used& used) {
    const std::lock_guard lock(mutex_);
    Account& account = accounts_[used.owner];
    account.owner = used.owner;
    if (account.name.empty()) account.name = keyring_.name_of(used.owner).value_or("");
    account.requests += used.requests;
    account.prompt_tokens += used.prompt_tokens;
    account.completion_tokens += used.completion_tokens;
    unsaved_ = true;
  });
  envelope.handle<Finished>([this](const Finished& finished) {
    const std::lock_guard lock(mutex_);
    spdlog::info("finished stream={} key={:?} reason={} prompt_tokens={} completion_tokens={} seconds={:.3f}",
                 finished.id.to_string(), name_of(finished.owner), moehub::name_of(finished.finish),
                 finished.prompt_tokens, finished.completion_tokens,
                 static_cast<double>(finished.took) / kSecond);
  });
}

std::vector<UsageBook::Account> UsageBook::accounts_for(const Caller& caller) const {
  const std::lock_guard lock(mutex_);
  std::map<OwnerId, Account> all = accounts_;
  // Prometheus cannot see a counter's first step unless it has scraped the zero before it.
  for (const OwnerId owner : keyring_.owners()) all.try_emplace(owner);
  const bool sees_all = caller.holder().sees_all_usage();
  std::vector<Account> shown;
  for (const auto& [owner, account] : all) {
    if (sees_all || owner == caller.owner()) shown.emplace_back(account).name = name_of(owner);
  }
  return shown;
}

std::string UsageBook::json_for(const Caller& caller) const {
  nlohmann::json keys = nlohmann::json::object();
  for (const Account& account : accounts_for(caller)) {
    keys[account.name] = {{"requests", account.requests},
                          {"prompt_tokens", account.prompt_tokens},
                          {"completion_tokens", account.completion_tokens}};
  }
  return json_text({{"coordinator", file_.stem()},
                    {"since", since_wall_ / kSecond},
                    {"keys", keys},
                    {"only_own_key", !caller.holder().sees_all_usage()}});
}

std::vector<MetricSample> UsageBook::samples_for(const Caller& caller) const {
  std::vector<MetricSample> samples;
  for (const Account& account : accounts_for(caller)) {
    const auto add = [&](const char* name, const char* help, double count) {
      samples.push_back({name, help, count, {{"key", account.name}}});
    };
    add("moehub_key_requests_total", "Requests that this coordinator began to compute.", account.requests);
    add("moehub_key_prompt_tokens_total", "Their prompt tokens.", account.prompt_tokens);
    add("moehub_key_completion_tokens_total", "Tokens that this coordinator computed and saved.",
        account.completion_tokens);
  }
  return samples;
}

}  // namespace moehub
