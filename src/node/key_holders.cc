#include "node/key_holders.h"

#include <mutex>
#include <set>
#include <sstream>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/files.h"
#include "groups/gossiper.h"

namespace moehub {
namespace {

constexpr const char* kFile = "key-holders";

Result<std::set<GroupId>> noted_in(const std::filesystem::path& data_dir) {
  if (is_absent(data_dir / kFile)) return {};
  return read_file(data_dir / kFile).map([](const std::string& text) {
    std::set<GroupId> groups;
    std::istringstream noted(text);
    for (GroupId group = 0; noted >> group;) groups.insert(group);
    return groups;
  });
}

// Leaves all that are then noted in `groups`.
Result<> add_to_note(const std::filesystem::path& data_dir, std::set<GroupId>& groups) {
  static std::mutex one_at_a_time;
  const std::lock_guard lock(one_at_a_time);
  return noted_in(data_dir).and_then([&](const std::set<GroupId>& known) -> Result<> {
    groups.insert(known.begin(), known.end());
    if (groups == known) return {};
    return write_file_atomically(data_dir / kFile, fmt::format("{}\n", fmt::join(groups, " ")));
  });
}

PastKeyHolders note(const std::filesystem::path& data_dir, const std::vector<GroupId>& holders) {
  const bool had_none = noted_in(data_dir).value_or(std::set<GroupId>{}).empty();
  std::set<GroupId> groups(holders.begin(), holders.end());
  if (const Result<> saved = add_to_note(data_dir, groups); !saved)
    spdlog::warn("a restart may forget which groups have held keys: {}", saved.error().message);
  return {{groups.begin(), groups.end()}, had_none};
}

class KeyHolderListener final : public Actor {
 public:
  explicit KeyHolderListener(std::filesystem::path data_dir) : data_dir_(std::move(data_dir)) {}

  void on_message(const Envelope& envelope) override {
    envelope.handle<Gossip>([this](const Gossip& gossip) {
      const size_t known = heard_.size();
      heard_.insert(gossip.past_key_holders.begin(), gossip.past_key_holders.end());
      if (heard_.size() > known)
        boost::asio::post(writer_, [this, holders = gossip.past_key_holders] { note(data_dir_, holders); });
    });
  }
  Micros poll() override { return kNever; }

 private:
  const std::filesystem::path data_dir_;
  std::set<GroupId> heard_;
  boost::asio::thread_pool writer_{1};
};

}  // namespace

Result<> restore_key_holders(const std::filesystem::path& backup, const std::filesystem::path& data_dir) {
  return noted_in(backup).and_then([&](std::set<GroupId> groups) { return add_to_note(data_dir, groups); });
}

PastKeyHolders note_key_holders(const std::filesystem::path& data_dir, const ClusterConfig& config) {
  return note(data_dir, key_holders_of(config));
}

std::unique_ptr<Actor> make_key_holder_listener(std::filesystem::path data_dir) {
  return std::make_unique<KeyHolderListener>(std::move(data_dir));
}

}  // namespace moehub
