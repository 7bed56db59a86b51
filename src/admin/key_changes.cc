#include "admin/key_changes.h"

#include <algorithm>
#include <set>
#include <thread>

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "api/keys/facts.h"
#include "node/keys_file_note.h"
#include "plan/cluster_config.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// The cluster file that names the keys file: the given one, or else one beside the keys file.
std::optional<std::pair<fs::path, ClusterConfig>> find_cluster_file(const KeyCommand& command) {
  const fs::path folder = fs::absolute(command.file).parent_path();
  std::vector<fs::path> candidates{command.address.config, folder / "cluster.toml"};
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, ignored)) {
    if (entry.path().extension() == ".toml" && entry.is_regular_file(ignored)) candidates.push_back(entry);
  }
  for (const fs::path& candidate : candidates) {
    const Result<ClusterConfig> config = read_cluster_config(candidate);
    if (config && fs::equivalent(config->keys_file, command.file, ignored))
      return std::pair(candidate, *config);
  }
  return {};
}

// Every coordinator's answer, if one of each group has given one.
using Answers = std::vector<json>;

class KeyCluster {
 public:
  explicit KeyCluster(const KeyCommand& command) : command_(command), address_(command.address) {
    if (!address_.urls.empty() || !address_.dir.empty()) return;
    if (auto found = find_cluster_file(command)) std::tie(address_.config, user_of_file_) = std::move(*found);
  }

  bool is_named_for_the_file() const {
    return user_of_file_ || !address_.urls.empty() || !address_.dir.empty();
  }
  bool has_answered() const { return has_answered_; }

  // Then there is nobody else to convince.
  bool is_one_coordinator_that_reads_the_file() const {
    if (has_answered_ || !user_of_file_ || user_of_file_->groups().size() != 1) return false;
    const auto coordinators = user_of_file_->coordinators(user_of_file_->groups().front());
    return coordinators.size() == 1 && coordinators.front()->link.is_loopback() &&
           reads_keys_file(coordinators.front()->data_dir, command_.file);
  }

  Result<Answers> tell(const std::vector<KeyFact>& facts) {
    if (!is_named_for_the_file() && address_.config.empty())
      return fail(
          fmt::format("no cluster file beside {} names it; give one with --config", command_.file.string()));
    json body{{"owner", KeyHolder{command_.name}.owner()}, {"facts", json::array()}};
    for (const auto& [topic, subject, stamp, value] : facts)
      body["facts"].push_back({topic, subject, stamp, value});
    return ClusterClient::connect(address_)
        .and_then([&](const ClusterClient& client) {
          // So that the commands work with no admin's key, as when that is the one to replace.
          return client.post_to_every_group("/admin/keys", body, key_from_secret(address_));
        })
        .and_then([this](const auto& groups) { return one_of_each(groups); });
  }

 private:
  Result<Answers> one_of_each(const std::map<GroupId, std::vector<Result<json>>>& groups) {
    Answers answers;
    std::set<GroupId> lacking;
    for (const auto& [group, replies] : groups) {
      lacking.insert(group);
      for (const Result<json>& reply : replies) {
        if (reply) answers.push_back(*reply);
      }
    }
    for (const json& answer : answers) lacking.insert(answer.at("groups").begin(), answer.at("groups").end());
    for (const json& answer : answers) lacking.erase(answer.at("group").get<GroupId>());
    has_answered_ |= !answers.empty();
    if (lacking.empty()) return answers;
    std::string message = fmt::format("no majority of group {} has answered", fmt::join(lacking, ", "));
    for (const GroupId group : lacking) {
      if (!groups.contains(group)) {
        message += fmt::format("\n  {} lacks group {}", address_.config, group);
        continue;
      }
      for (const Result<json>& reply : groups.at(group)) {
        if (!reply) message += "\n  " + reply.error().message;
      }
    }
    return fail(message);
  }

  const KeyCommand& command_;
  ClusterAddress address_;
  std::optional<ClusterConfig> user_of_file_;
  bool has_answered_ = false;
};

Result<> check_name_is_new(const KeyCommand& command, KeyCluster& cluster) {
  Result<KeysFile> keys = read_keys_file(command.file);
  std::error_code missing;
  const bool is_new = !fs::exists(command.file) || fs::is_empty(command.file, missing);
  // Editing the file will give the better message.
  if (!is_new && (!keys || keys->find(command.name) != nullptr || keys->revoked.contains(command.name)))
    return {};
  const bool may_be_in_use = !is_new && !keys->unused;
  if (!may_be_in_use && !cluster.is_named_for_the_file()) return {};
  Result<Answers> answers = cluster.tell({});
  const auto any_says = [&](const json& word) {
    return std::ranges::any_of(*answers,
                               [&](const json& answer) { return answer.at("name_was_used") == word; });
  };
  if (answers && any_says(true)) return refuse_former_name(command.name);
  if (answers && !any_says(false)) answers = fail("no coordinator is sure that it knows every name");
  if (answers || (!may_be_in_use && !cluster.has_answered())) return {};
  return fail(
      fmt::format("cannot ask the cluster whether {} had a key before: {}\nWith --offline the key is added "
                  "anyway, and the cluster refuses it if it knows the name",
                  command.name, answers.error().message));
}

// A coordinator that lacks the change must be able to learn from the workers that it does.
Result<Answers> check_nobody_is_left_unaware(const Answers& answers) {
  std::map<GroupId, std::set<std::string>> aware;
  std::set<GroupId> alarmed;
  for (const json& answer : answers) {
    aware[answer.at("group")].insert(answer.at("coordinator").get<std::string>());
    if (answer.at("workers_were_alarmed") == true) alarmed.insert(answer.at("group").get<GroupId>());
  }
  for (const json& answer : answers) {
    const GroupId group = answer.at("group");
    if (!alarmed.contains(group) && aware[group].size() < answer.at("coordinators").get<size_t>())
      return fail(
          fmt::format("a coordinator of group {} is out of reach, and so are most of its workers", group));
  }
  return answers;
}

// Facts are about keys, not names. So a file from before the user's key was replaced changes only the old
// one.
Result<> check_file_knows_the_key(const KeyCommand& command, KeysFile keys, const Answers& answers) {
  ShortHashes known = keys.revoked_hashes;
  if (const KeyEntry* entry = keys.find(command.name)) known.insert(short_hash(entry->sha256));
  for (const json& answer : answers) {
    if (std::ranges::includes(known, answer.at("working_keys").get<ShortHashes>())) continue;
    return fail(fmt::format(
        "{} has another key for {}, which {} does not know, and that key works as before. Run this on the "
        "latest keys file, or deploy this one if it is the latest",
        answer.at("coordinator").get<std::string>(), command.name, command.file.string()));
  }
  return {};
}

// Tells the cluster all that the file says, so that it also confirms what an earlier command could not.
Result<Answers> confirm(const KeyCommand& command, KeyCluster& cluster) {
  const Result<KeysFile> keys = read_keys_file(command.file);
  Result<Answers> answers =
      keys.map(facts_of).and_then([&](const auto& facts) { return cluster.tell(facts); });
  answers = answers.and_then(check_nobody_is_left_unaware);
  if (answers) {
    return check_file_knows_the_key(command, *keys, *answers)
        .and_then([&] { return note_in_use(command.file); })
        .map([&] { return *answers; });
  }
  if (cluster.is_one_coordinator_that_reads_the_file()) {
    fmt::print(stderr, "the only coordinator does not answer, but reads {} before its next request\n",
               command.file.string());
    return Answers();
  }
  return fail(fmt::format(
      "{} is changed, but the cluster has not confirmed that: {}\nUntil this command "
      "succeeds, a node with an older copy of the file may not know. With --offline it only edits the file",
      command.file.string(), answers.error().message));
}

void outwait_leases(const Answers& answers) {
  if (!answers.empty()) std::this_thread::sleep_for(std::chrono::microseconds(kKeyLease));
}

}  // namespace

Result<std::string> add_user(const KeyCommand& command, const KeyChange& terms, bool same_user) {
  KeyCluster cluster(command);
  return (command.offline || same_user ? Result<>() : check_name_is_new(command, cluster))
      .and_then([&] {
        return cluster.has_answered() && fs::exists(command.file) ? note_in_use(command.file) : Result<>();
      })
      .and_then([&] { return add_key(command.file, terms.applied_to({command.name}), same_user); });
}

Result<> change_user(const KeyCommand& command, const KeyChange& change) {
  const Result<Micros> stamp = change_key(command.file, command.name, change, SystemClock().wall());
  if (!stamp || command.offline) return stamp.map([](Micros) {});
  KeyCluster cluster(command);
  return confirm(command, cluster)
      .and_then([&](const Answers& answers) -> Result<Answers> {
        Micros latest = 0;
        for (const json& answer : answers) latest = std::max(latest, answer.at("latest_stamp").get<Micros>());
        if (latest <= *stamp) return answers;
        // An earlier command ran where the clock is ahead of this machine's.
        return change_key(command.file, command.name, change, latest + 1).and_then([&](Micros) {
          return confirm(command, cluster);
        });
      })
      .map([&](const Answers& answers) {
        if (change.admin == false || change.monitor == false) outwait_leases(answers);
      });
}

Result<> revoke_user(const KeyCommand& command) {
  if (Result<> edited = revoke_key(command.file, command.name); !edited || command.offline) return edited;
  KeyCluster cluster(command);
  return confirm(command, cluster).map(outwait_leases);
}

}  // namespace moehub
