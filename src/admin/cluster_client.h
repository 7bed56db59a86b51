#pragma once

// An operator's blocking calls to a running cluster.

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/ids.h"
#include "base/result.h"
#include "load/target.h"

namespace moehub {

struct ClusterConfig;

// Any one of these finds the cluster.
struct ClusterAddress {
  std::vector<std::string> urls;
  std::string config;  // a cluster file
  std::string dir;     // of `moehub up`
  std::string api_key;
  std::string ca_file;
  bool key_is_the_only_proof = false;  // or else the cluster's secret stands in for it during an outage
};

// The key that is made from the cluster's secret. Empty unless the address leads to that.
std::string key_from_secret(const ClusterAddress& address);

class ClusterClient {
 public:
  static Result<ClusterClient> connect(const ClusterAddress& address);

  // Every address, for a client of its own.
  Result<Target> target() const;
  // From the first coordinator that serves, or else the one that sees the most nodes.
  Result<nlohmann::json> status() const;
  // Nothing, or why the node is not up. A coordinator must also have merged from every peer, and answer
  // at the address that the cluster file gives it.
  Result<> check_up(const std::string& node) const;
  // Of a gateway, say.
  Result<> check_health(const std::string& url) const;
  // For each group that `status` lists: a status, or {"group", "error"}.
  std::vector<nlohmann::json> group_statuses(const nlohmann::json& status) const;
  // For each coordinator of every group: its answer to GET `path`, or {"error"}.
  Result<std::vector<nlohmann::json>> ask_every_coordinator(const std::string& path) const;
  // Posts to every coordinator at once, and returns their answers by group. It needs no status if a cluster
  // file was given. `own_key`, unless empty, is tried before the admin's.
  Result<std::map<GroupId, std::vector<Result<nlohmann::json>>>> post_to_every_group(
      const std::string& path, const nlohmann::json& body, const std::string& own_key) const;
  // A client for the coordinators of that file. The next two need one.
  ClusterClient as_listed_in(const ClusterConfig& config) const;
  std::map<GroupId, std::vector<Result<nlohmann::json>>> every_status() const;
  std::vector<Result<nlohmann::json>> post_to_group(GroupId group, const std::string& path,
                                                    const nlohmann::json& body) const;
  // Fails if no coordinator answers, or one says that the key is no admin's.
  Result<> check_admin_key() const;
  // Whether the cluster file has such a spare, and no group is using it.
  bool is_free_spare(const std::string& node) const;
  // A client for the group that `node` is in, or for any if it is a free spare.
  Result<ClusterClient> for_node(const std::string& node) const;
  // A client for that coordinator alone if it answers, and otherwise this one.
  ClusterClient preferring(const std::string& node) const;
  // A client for one coordinator that answers, of that group or else of any.
  Result<ClusterClient> one_coordinator(std::optional<GroupId> group) const;
  // GET /admin/nodes/WORKER/zones, from the first address.
  Result<nlohmann::json> zones(const std::string& worker, Micros since) const;
  // POST /admin/nodes/NODE/ACTION. Returns the coordinator's message, or its refusal.
  Result<std::string> command(const std::string& node, const std::string& action) const;
  // POST /admin/keys/NAME/erase, likewise.
  Result<std::string> erase_streams_of(const std::string& name) const;
  // POST /admin/streams/ID/cancel, to every coordinator. Returns the saved ending.
  Result<nlohmann::json> cancel_stream(const std::string& id) const;

 private:
  // The status, and the address that gave it.
  Result<std::pair<nlohmann::json, std::string>> best_status() const;
  Result<> check_answers(const std::string& coordinator) const;
  ClusterClient for_group(const nlohmann::json& group) const;
  Result<nlohmann::json> fetch(const std::string& url, const std::string& path,
                               ClientMethod method = ClientMethod::kGet, Micros timeout = 2 * kSecond,
                               std::string_view body = {}) const;
  Result<std::map<GroupId, std::vector<std::string>>> urls_by_group() const;

  std::vector<std::string> urls_;
  std::map<std::string, std::string> own_urls_;              // by coordinator, if a cluster file was given
  std::map<GroupId, std::vector<std::string>> listed_urls_;  // likewise
  Target credentials_;
  std::string key_for_outages_;
};

// Waits until the node has no streams and the group can do without it.
Result<> await_drained(const ClusterClient& group, const std::string& node, Micros timeout);
// Prints each new reason for a failure, and returns the last.
Result<> try_until_it_works(const std::function<Result<>()>& attempt, Micros timeout);

}  // namespace moehub
