#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "api/http/error.h"
#include "api/keys/keyring.h"
#include "api/monitoring/monitor.h"
#include "protocol/usage.h"

namespace moehub {

// An API lane's side of protocol/usage.h. It also writes the log line of each finished request.
class UsageQueries {
 public:
  // Given every owner by its name, even one that has used nothing. Empty if no majority answers.
  using Done = std::function<void(const std::optional<UsageReading>&)>;

  UsageQueries(Keyring& keyring, Transport& transport) : keyring_(keyring), transport_(transport) {}

  // `hurried` is as in UsageQuery.
  void ask(bool hurried, Done done);
  void on_message(const Envelope& envelope);

 private:
  // A reading costs the control lane some work, so one at a time serves all who came before it began.
  struct Line {
    std::vector<Done> asked;
    std::vector<Done> waiting;
  };

  void send_query(bool hurried);
  void on_finished(const Finished& finished);
  void add_names(UsageReading& reading);
  std::string name_of(OwnerId owner, const std::string& saved = {});

  Keyring& keyring_;
  Transport& transport_;
  std::map<bool, Line> lines_;  // by whether they are hurried
  std::set<OwnerId> named_;     // to the control lane
};

// Admins and monitors are shown every key, and others their own.
nlohmann::json usage_json(const UsageReading& reading, const Caller& caller);
std::vector<MetricSample> usage_samples(const UsageReading& reading, const Caller& caller, GroupId group);
// From a list like the `removed_groups` of usage_json().
ApiResult<GroupsRemoved> parse_removed_groups(const std::string& body);

}  // namespace moehub
