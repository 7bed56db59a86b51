#include "admin/cluster_client.h"

#include <future>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "api/keys/keys.h"
#include "load/local_nodes.h"
#include "node/link_setup.h"
#include "plan/cluster_config.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr const char* kDefaultUrl = "http://127.0.0.1:8000";
constexpr Micros kCommandTimeout = 5 * kSecond;
// A key may have hundreds of thousands of streams.
constexpr Micros kErasingTimeout = 600 * kSecond;
constexpr std::chrono::milliseconds kPollPeriod(100);

const json* find_node(const json& status, const std::string& name) {
  if (!status.contains("nodes")) return nullptr;
  for (const json& node : status["nodes"]) {
    if (node.at("name") == name) return &node;
  }
  return nullptr;
}

// The nodes that the coordinator hears.
size_t reach_of(const json& status) {
  const json& nodes = status.at("nodes");
  return std::count_if(nodes.begin(), nodes.end(),
                       [](const json& node) { return node.at("state") != "down"; });
}

// So that the server takes the name as it was typed.
std::string escaped(std::string_view name) {
  std::string text;
  for (const unsigned char byte : name)
    text += std::isalnum(byte) ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  return text;
}

bool lists_spare(const json& status, const std::string& name) {
  const json spares = status.value("spare_names", json::array());
  return std::find(spares.begin(), spares.end(), name) != spares.end();
}

bool any_lists_spare(const std::vector<json>& statuses, const std::string& name) {
  return std::ranges::any_of(statuses, [&](const json& status) { return lists_spare(status, name); });
}

template <typename Reply>
std::vector<Reply> await_all(std::vector<std::future<Reply>>& replies) {
  std::vector<Reply> answers;
  answers.reserve(replies.size());
  for (auto& reply : replies) answers.push_back(reply.get());
  return answers;
}

// The server's error object, if the failure quotes one, and otherwise an empty one.
json server_error(const Error& error) {
  const size_t body = error.message.find('{');
  const json parsed = json::parse(error.message.substr(std::min(body, error.message.size())), nullptr, false);
  return parsed.is_object() && parsed.value("error", json()).is_object() ? parsed["error"] : json::object();
}

Error in_the_servers_words(const std::string& url, const Error& error) {
  const std::string refusal = server_error(error).value("message", "");
  return refusal.empty() ? error : Error{fmt::format("{}: {}", url, refusal)};
}

Result<std::string> outcome_of_command(const Result<json>& reply) {
  if (reply) return reply->value("message", "");
  return fail(server_error(reply.error())
                  .value("message", "the command may or may not take effect: " + reply.error().message));
}

}  // namespace

std::string key_from_secret(const ClusterAddress& address) {
  if (!address.urls.empty()) return "";
  return read_cluster_config(address.dir.empty() ? address.config : address.dir + "/cluster.toml")
      .and_then([](const ClusterConfig& config) { return read_secret(config.secret_file); })
      .map(operators_key_of)
      .value_or("");
}

Result<ClusterClient> ClusterClient::connect(const ClusterAddress& address) {
  ClusterClient client;
  client.urls_ = address.urls;
  client.credentials_.ca_file = address.ca_file;
  if (!address.dir.empty()) {
    const Result<LocalNodes> local = LocalNodes::open(address.dir);
    if (!local) return tl::unexpected(local.error());
    for (const ApiEndpoint& endpoint : local->target.endpoints) client.urls_.push_back(endpoint.url);
    client.credentials_.api_keys = local->target.api_keys;
    const Result<ClusterConfig> config = read_cluster_config(address.dir + "/cluster.toml");
    if (config && address.ca_file.empty()) client.credentials_.ca_file = config->tls_ca;
    if (config) client = client.as_listed_in(*config);
  } else if (client.urls_.empty() && !address.config.empty()) {
    const Result<ClusterConfig> config = read_cluster_config(address.config);
    if (!config) return tl::unexpected(config.error());
    if (address.ca_file.empty()) client.credentials_.ca_file = config->tls_ca;
    client = client.as_listed_in(*config);
    for (const NodeConfig& node : config->nodes) {
      if (node.role != Role::kCoordinator) continue;
      client.urls_.push_back(config->url_of(node));
      const bool only_on_its_host = node.api.is_loopback() && !node.link.is_loopback();
      if (!only_on_its_host) client.own_urls_[node.name] = client.urls_.back();
    }
  } else if (address.ca_file.empty() && !address.config.empty()) {
    if (const auto config = read_cluster_config(address.config)) client.credentials_.ca_file = config->tls_ca;
  }
  if (client.urls_.empty()) client.urls_ = {kDefaultUrl};
  if (!address.api_key.empty()) client.credentials_.api_keys = {address.api_key};
  if (!address.key_is_the_only_proof) client.key_for_outages_ = key_from_secret(address);
  return client;
}

Result<Target> ClusterClient::target() const {
  Target target = credentials_;
  for (const std::string& url : urls_) {
    const Result<ApiEndpoint> endpoint = resolve_endpoint(url);
    if (!endpoint) return tl::unexpected(endpoint.error());
    target.endpoints.push_back(*endpoint);
  }
  return target;
}

Result<json> ClusterClient::fetch(const std::string& url, const std::string& path, ClientMethod method,
                                  Micros timeout, std::string_view body) const {
  return resolve_endpoint(url).and_then([&](const ApiEndpoint& endpoint) {
    Target target = credentials_;
    target.endpoints = {endpoint};
    Result<json> reply = fetch_json(target, 0, path, method, timeout, body);
    if (reply || key_for_outages_.empty() || server_error(reply.error())["param"] != kSecretIsNeeded)
      return reply;
    target.api_keys = {key_for_outages_};
    return fetch_json(target, 0, path, method, timeout, body);
  });
}

Result<std::pair<json, std::string>> ClusterClient::best_status() const {
  std::optional<std::pair<json, std::string>> unhealthy;
  std::string failures;
  for (const std::string& url : urls_) {
    Result<json> status = fetch(url, "/status");
    if (status && status->value("version", json()) != 1)
      status = fail(url + ": not a status that this program reads");
    if (!status) {
      failures += fmt::format("\n  {}", status.error().message);
    } else if (status->at("health").at("serving") == true) {
      return std::pair(*status, url);
    } else if (!unhealthy || reach_of(*status) > reach_of(unhealthy->first)) {
      unhealthy.emplace(std::move(*status), url);
    }
  }
  if (unhealthy) return *unhealthy;
  return fail("no coordinator gave its status:" + failures);
}

Result<json> ClusterClient::status() const {
  return best_status().map([](const auto& best) { return best.first; });
}

Result<> ClusterClient::check_up(const std::string& node) const {
  if (is_free_spare(node)) return {};
  return for_node(node).and_then(&ClusterClient::status).and_then([&](const json& status) -> Result<> {
    const json* row = find_node(status, node);
    if (!row) return fail(fmt::format("{} has left its group", node));
    if (const std::string detail = row->at("detail"); row->at("state") != "up")
      return fail(
          fmt::format("{} is {}{}{}", node, row->value("state", ""), detail.empty() ? "" : ": ", detail));
    if (row->at("role") != "coordinator") return {};
    if (row->at("caught_up") != true) return fail(node + " has not caught up with every other coordinator");
    return check_answers(node);
  });
}

Result<> ClusterClient::check_health(const std::string& url) const {
  return fetch(url, "/health").map([](const json&) {}).map_error(std::bind_front(in_the_servers_words, url));
}

// Its peers see only its link, and not a certificate or a keys file that shuts clients out.
Result<> ClusterClient::check_answers(const std::string& coordinator) const {
  const auto url = own_urls_.find(coordinator);
  if (url == own_urls_.end()) return {};
  const Result<json> reply = fetch(url->second, "/status");
  if (!reply)
    return fail(fmt::format("{} runs, but cannot be called: {}", coordinator, reply.error().message));
  return {};
}

ClusterClient ClusterClient::for_group(const json& group) const {
  ClusterClient client = *this;
  client.urls_ = group.at("coordinators").get<std::vector<std::string>>();
  return client;
}

std::vector<json> ClusterClient::group_statuses(const json& status) const {
  std::vector<std::future<json>> replies;
  for (const json& group : status.at("groups")) {
    replies.push_back(std::async(std::launch::async, [&]() -> json {
      if (group.at("group") == status.at("group")) return status;
      Result<json> reply = for_group(group).status();
      if (reply && reply->at("group") != group.at("group"))
        reply = fail(reply->value("coordinator", "") + ", of another group, answered at its address");
      return reply ? *reply : json{{"group", group.at("group")}, {"error", reply.error().message}};
    }));
  }
  return await_all(replies);
}

Result<std::vector<json>> ClusterClient::ask_every_coordinator(const std::string& path) const {
  return status().map([&](const json& status) {
    std::vector<std::future<json>> replies;
    for (const json& group : status.at("groups")) {
      for (const json& url : group.at("coordinators")) {
        replies.push_back(std::async(std::launch::async, [this, &path, url]() -> json {
          // A coordinator waits 3 s for word of the keys before it says that it has none.
          const Result<json> reply =
              fetch(url, path, ClientMethod::kGet, kCommandTimeout)
                  .map_error(std::bind_front(in_the_servers_words, url.get<std::string>()));
          return reply ? *reply : json{{"error", reply.error().message}};
        }));
      }
    }
    return await_all(replies);
  });
}

Result<std::map<GroupId, std::vector<std::string>>> ClusterClient::urls_by_group() const {
  if (!listed_urls_.empty()) return listed_urls_;
  return status().map([&](const json& status) {
    std::map<GroupId, std::vector<std::string>> urls;
    for (const json& group : status.at("groups")) urls[group.at("group")] = for_group(group).urls_;
    // The given addresses may be a proxy's, and the only ones within reach.
    for (const std::string& url : urls_) {
      if (std::vector<std::string>& own = urls[status.at("group")]; std::ranges::count(own, url) == 0)
        own.push_back(url);
    }
    return urls;
  });
}

Result<std::map<GroupId, std::vector<Result<json>>>> ClusterClient::post_to_every_group(
    const std::string& path, const json& body, const std::string& own_key) const {
  ClusterClient first = *this;
  if (!own_key.empty()) first.credentials_.api_keys = {own_key};
  const auto post = [&, text = body.dump()](const std::string& url) {
    Result<json> reply = first.fetch(url, path, ClientMethod::kPost, kCommandTimeout, text);
    const bool has_another = credentials_.key() != first.credentials_.key() && !credentials_.key().empty();
    if (!reply && has_another && server_error(reply.error())["code"] == "invalid_api_key")
      reply = fetch(url, path, ClientMethod::kPost, kCommandTimeout, text);
    return reply.map_error(std::bind_front(in_the_servers_words, url));
  };
  return urls_by_group().map([&](const auto& groups) {
    std::map<GroupId, std::vector<std::future<Result<json>>>> asked;
    for (const auto& [group, urls] : groups) {
      for (const std::string& url : urls)
        asked[group].push_back(std::async(std::launch::async, std::cref(post), url));
    }
    std::map<GroupId, std::vector<Result<json>>> answers;
    for (auto& [group, replies] : asked) answers[group] = await_all(replies);
    return answers;
  });
}

ClusterClient ClusterClient::as_listed_in(const ClusterConfig& config) const {
  ClusterClient client = *this;
  client.listed_urls_.clear();
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kCoordinator) client.listed_urls_[node.group].push_back(config.url_of(node));
  }
  return client;
}

std::map<GroupId, std::vector<Result<json>>> ClusterClient::every_status() const {
  std::map<GroupId, std::vector<std::future<Result<json>>>> asked;
  for (const auto& [group, urls] : listed_urls_) {
    for (const std::string& url : urls)
      asked[group].push_back(std::async(std::launch::async, [&] { return fetch(url, "/status"); }));
  }
  std::map<GroupId, std::vector<Result<json>>> answers;
  for (auto& [group, replies] : asked) answers[group] = await_all(replies);
  return answers;
}

std::vector<Result<json>> ClusterClient::post_to_group(GroupId group, const std::string& path,
                                                       const json& body) const {
  const auto post = [&, text = body.dump()](const std::string& url) {
    return fetch(url, path, ClientMethod::kPost, kCommandTimeout, text)
        .map_error(std::bind_front(in_the_servers_words, url));
  };
  std::vector<std::future<Result<json>>> replies;
  for (const std::string& url : listed_urls_.at(group))
    replies.push_back(std::async(std::launch::async, std::cref(post), url));
  return await_all(replies);
}

Result<> ClusterClient::check_admin_key() const {
  return best_status().and_then([&](const auto& best) -> Result<> {
    const Result<json> reply =
        fetch(best.second, "/admin/closure", ClientMethod::kPost, kCommandTimeout, "{}");
    if (reply || server_error(reply.error())["code"] != "admin_key_required") return {};
    return tl::unexpected(in_the_servers_words(best.second, reply.error()));
  });
}

// A group that has a model or cut of its own lists no spares.
bool ClusterClient::is_free_spare(const std::string& node) const {
  const Result<json> first = status();
  if (!first || (find_node(*first, node) && !lists_spare(*first, node))) return false;
  const std::vector<json> statuses = group_statuses(*first);
  return any_lists_spare(statuses, node) && std::ranges::none_of(statuses, [&](const json& status) {
           const json* row = find_node(status, node);
           return status.contains("error") || (row && row->at("state") != "down");
         });
}

Result<ClusterClient> ClusterClient::for_node(const std::string& node) const {
  return status().and_then([&](const json& first) -> Result<ClusterClient> {
    // With one group the given addresses stay in use: they may be a proxy's.
    if (first.at("groups").size() == 1 && find_node(first, node)) return *this;
    const std::vector<json> statuses = group_statuses(first);
    for (size_t i = 0; i < statuses.size(); ++i) {
      if (find_node(statuses[i], node)) return for_group(first.at("groups")[i]);
    }
    std::string failures;
    for (const json& status : statuses) {
      if (status.contains("error"))
        failures += fmt::format("\ngroup {}: {}", status.value("group", 0), status.value("error", ""));
    }
    if (failures.empty() && any_lists_spare(statuses, node)) return *this;
    return fail(fmt::format("no group that answered has a node called {}{}", node, failures));
  });
}

ClusterClient ClusterClient::preferring(const std::string& node) const {
  const Result<json> group = status();
  const json* row = group ? find_node(*group, node) : nullptr;
  if (!row || row->at("role") != "coordinator") return *this;
  ClusterClient own = *this;
  own.urls_ = {row->at("url").get<std::string>()};
  const Result<json> answer = own.status();
  return answer && answer->at("coordinator") == node ? own : *this;
}

Result<ClusterClient> ClusterClient::one_coordinator(std::optional<GroupId> group) const {
  return best_status().and_then([&](const auto& best) -> Result<ClusterClient> {
    ClusterClient client = *this;
    client.urls_ = {best.second};
    if (!group || best.first.at("group") == *group) return client;
    for (const json& other : best.first.at("groups")) {
      if (other.at("group") == *group) return for_group(other).one_coordinator(std::nullopt);
    }
    return fail(fmt::format("there is no group {}", *group));
  });
}

Result<json> ClusterClient::zones(const std::string& worker, Micros since) const {
  const std::string path = fmt::format("/admin/nodes/{}/zones?since_us={}", escaped(worker), since);
  return fetch(urls_.front(), path, ClientMethod::kGet, kCommandTimeout)
      .map_error(std::bind_front(in_the_servers_words, urls_.front()));
}

// It goes to one coordinator only, which has just answered: a second copy could be carried out much later.
Result<std::string> ClusterClient::command(const std::string& node, const std::string& action) const {
  const std::string path = fmt::format("/admin/nodes/{}/{}", escaped(node), action);
  return best_status().and_then([&](const auto& best) {
    return outcome_of_command(fetch(best.second, path, ClientMethod::kPost, kCommandTimeout));
  });
}

// A coordinator that serves may still be too slow to confirm it. It has then given up, so the next is asked.
Result<std::string> ClusterClient::erase_streams_of(const std::string& name) const {
  const std::string path = fmt::format("/admin/keys/{}/erase", escaped(name));
  ClusterClient rest = *this;
  auto best = best_status();
  if (!best) return tl::unexpected(best.error());
  while (true) {
    const Result<json> reply = fetch(best->second, path, ClientMethod::kPost, kErasingTimeout);
    for (const auto& [group, urls] : listed_urls_) {
      if (reply && std::ranges::count(reply->at("groups"), json(group)) == 0)
        return fail(
            fmt::format("{} knows nothing of group {}, so that has erased nothing", best->second, group));
    }
    if (reply || server_error(reply.error())["code"] != "outcome_unknown") return outcome_of_command(reply);
    std::erase(rest.urls_, best->second);
    best = rest.best_status();
    if (!best) return outcome_of_command(reply);
  }
}

// Those that lack the stream say so, and any other failure says more than that.
Result<json> ClusterClient::cancel_stream(const std::string& id) const {
  return urls_by_group().and_then([&](const auto& groups) -> Result<json> {
    const std::string path = fmt::format("/admin/streams/{}/cancel", escaped(id));
    std::vector<std::string> urls;
    for (const auto& [group, its_urls] : groups) urls.insert(urls.end(), its_urls.begin(), its_urls.end());
    std::vector<std::future<Result<json>>> asked;
    asked.reserve(urls.size());
    for (const std::string& url : urls) {
      asked.push_back(std::async(std::launch::async,
                                 [&] { return fetch(url, path, ClientMethod::kPost, kCommandTimeout); }));
    }
    const std::vector<Result<json>> replies = await_all(asked);
    std::string failures;
    for (size_t i = 0; i < urls.size(); ++i) {
      if (replies[i]) return replies[i];
      if (server_error(replies[i].error())["code"] != "stream_not_found")
        failures += "\n  " + in_the_servers_words(urls[i], replies[i].error()).message;
    }
    return fail(failures.empty() ? "no unfinished stream has that id; it may have ended already"
                                 : "no coordinator confirmed the cancel:" + failures);
  });
}

Result<> await_drained(const ClusterClient& group, const std::string& node, Micros timeout) {
  const SystemClock clock;
  const Micros began = clock.now();
  while (true) {
    const Result<json> status = group.status();
    if (!status) return tl::unexpected(status.error());
    const json* entry = find_node(*status, node);
    if (!entry && lists_spare(*status, node)) return {};
    if (!entry || entry->at("state") == "down") return fail(node + " went down while draining");
    if (entry->at("drained") == true && entry->at("safe_to_stop") == true) return {};
    // At first this coordinator may not have heard of it yet.
    if (entry->at("draining") == false && clock.now() >= began + kCommandTimeout)
      return fail(node + " has been put back in service");
    if (clock.now() >= began + timeout) {
      return fail(entry->at("safe_to_stop") == true
                      ? fmt::format("{} is still draining, with {} streams", node, entry->value("streams", 0))
                      : fmt::format("{} is not safe to stop: see `moehub status`", node));
    }
    std::this_thread::sleep_for(kPollPeriod);
  }
}

Result<> try_until_it_works(const std::function<Result<>()>& attempt, Micros timeout) {
  const SystemClock clock;
  const Micros deadline = clock.now() + timeout;
  std::string told;
  while (true) {
    Result<> done = attempt();
    if (done || clock.now() >= deadline) return done;
    if (std::exchange(told, done.error().message) != done.error().message)
      fmt::print(stderr, "waiting: {}\n", told);
    std::this_thread::sleep_for(kPollPeriod);
  }
}

}  // namespace moehub
