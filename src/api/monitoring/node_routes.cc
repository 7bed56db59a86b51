// The actions that describe this node and its cluster, or administer them.

#include <charconv>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "api/assets.h"
#include "api/server.h"

namespace moehub {
namespace {

MetricSample keys_sample(bool stale) {
  return {"moehub_keys_stale", "1 while the keys file cannot be read.", stale ? 1.0 : 0.0};
}

// The membership, which writes the status, knows nothing of keys.
std::string as_not_serving(const std::string& text, const std::string& reason) {
  nlohmann::ordered_json status = nlohmann::ordered_json::parse(text, nullptr, false);
  if (!status.contains("health") || status["health"]["serving"] != true) return text;
  status["health"].update({{"serving", false}, {"reason", reason}});
  return status.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

bool lists_worker(const std::string& status, const std::string& name) {
  const nlohmann::json nodes = nlohmann::json::parse(status).at("nodes");
  return std::any_of(nodes.begin(), nodes.end(), [&](const nlohmann::json& node) {
    return node.at("name") == name && node.at("role") == "worker";
  });
}

constexpr Micros kLongestWaitOfADeclaration = 5 * kSecond;

nlohmann::json model_object(const Catalogue::Name& name, const Front& front) {
  return {{"id", name.text},
          {"object", "model"},
          {"created", front.started_wall / kSecond},
          {"owned_by", "moehub"},
          {"root", name.model->made_with.name},
          {"fingerprint", fmt::format("{:016x}", name.model->folder.fingerprint)},
          {"max_model_len", name.model->limits.context_limit}};
}

}  // namespace

ApiResult<> ApiServer::list_models(Call& call) {
  const std::shared_ptr<const Catalogue> models = front_->models();
  nlohmann::json data;
  for (const Catalogue::Name& name : models->names()) data.push_back(model_object(name, *front_));
  return call.respond({.body = json_text({{"object", "list"}, {"data", data}})});
}

ApiResult<> ApiServer::get_model(Call& call) {
  const std::shared_ptr<const Catalogue> models = front_->models();
  const Catalogue::Name* name = models->find(call.name);
  if (name == nullptr) return refuse(404, "model_not_found", "there is no such model");
  return call.respond({.body = json_text(model_object(*name, *front_))});
}

ApiResult<> ApiServer::get_health(Call& call) {
  const std::string problem = front_->keyring->unusable() ? kKeysUnusable : problem_;
  HttpResponse response = health_response(problem);
  if (!problem.empty()) response.status = unready_status(call.request);
  return call.respond(response);
}

ApiResult<> ApiServer::get_page(Call& call) {
  return call.respond(
      {.body = std::string(kPage),
       .content_type = "text/html; charset=utf-8",
       .headers = {{"Content-Security-Policy",
                    "default-src 'none'; connect-src 'self'; img-src data:; style-src 'unsafe-inline'; "
                    "script-src 'unsafe-inline'; frame-ancestors 'none'; form-action 'none'"}}});
}

ApiResult<> ApiServer::get_description(Call& call) { return call.respond({.body = std::string(kOpenApi)}); }

void ApiServer::query_status(std::function<void(const std::string&)> then) {
  awaiting_next_status_.push_back(std::move(then));
  send_status_query();
}

void ApiServer::send_status_query() {
  if (!awaiting_status_.empty() || awaiting_next_status_.empty()) return;
  awaiting_status_.swap(awaiting_next_status_);
  transport_.send(control_lane(), StatusQuery{++last_query_});
}

ApiResult<> ApiServer::get_status(Call& call) {
  const bool refuses_keys =
      call.has_secret && !front_->keyring->keyless() && !knows_keys(clock_.now(), Outage::kWaits);
  query_status([this, exchange = call.exchange, caller = call.caller,
                problem = refuses_keys ? why_keys_are_unknown() : ""](const std::string& status) {
    if (status.empty()) return front_->send_error(*exchange, {503, "unavailable", "no coordinator answers"});
    readers_.respond({.exchange = exchange, .caller = caller},
                     {.body = problem.empty() ? status : as_not_serving(status, problem)});
  });
  return {};
}

// Rendering takes a millisecond or more, so it is done off the lane.
ApiResult<> ApiServer::get_metrics(Call& call) {
  if (!call.caller)
    return call.respond(metrics_response(render_samples({serving_sample(kKeysUnusable), keys_sample(true)})));
  const auto answer = [this, exchange = call.exchange, caller = call.caller](const std::string& status,
                                                                             const UsageReading& usage) {
    const std::vector<MetricSample> own{serving_sample(problem_),
                                        {"moehub_api_connections", "Open HTTP connections.",
                                         static_cast<double>(surroundings_.count_connections())},
                                        keys_sample(front_->keyring->stale())};
    const auto render = [status, own, usage, caller, front = front_]() -> ApiResult<std::string> {
      std::vector<MetricSample> samples = samples_from_status(status);
      samples.insert(samples.end(), own.begin(), own.end());
      std::ranges::move(usage_samples(usage, *caller, front->options.groups.home),
                        std::back_inserter(samples));
      return front->metrics.render(std::move(samples));
    };
    offload(exchange, caller->owner(), status.size(), render, [this, exchange, caller](std::string text) {
      readers_.respond({.exchange = exchange, .caller = caller}, metrics_response(std::move(text)));
    });
  };
  const auto with_usage = [this, answer](const std::optional<UsageReading>& reading) {
    query_status(
        [answer, usage = reading.value_or(UsageReading{})](const auto& status) { answer(status, usage); });
  };
  front_->options.coordinator.empty() ? with_usage({}) : usage_.ask(/*hurried=*/true, with_usage);
  return {};
}

ApiResult<> ApiServer::get_zones(Call& call) {
  if (front_->options.coordinator.empty())
    return refuse(404, "not_found", "only coordinators reach workers; `moehub trace` asks them");
  Micros since = kNever;
  const std::optional<std::string_view> text = call.request.parameter("since_us");
  if (text && std::from_chars(text->begin(), text->end(), since) != std::from_chars_result{text->end()})
    return refuse(400, "invalid_value", "since_us must be a whole number");
  const auto answer = [this, exchange = call.exchange,
                       caller = call.caller](std::optional<ZoneReport> report) {
    if (!report) return front_->send_error(*exchange, {503, "unavailable", "the worker does not answer"});
    const size_t bytes = report->events.size() * sizeof(ZoneEvent);
    const auto render = [report = std::move(*report)]() -> ApiResult<std::string> {
      return zones_json(report);
    };
    offload(exchange, caller->owner(), bytes, render, [this, exchange, caller](std::string body) {
      readers_.respond({.exchange = exchange, .caller = caller}, {.body = std::move(body)});
    });
  };
  query_status([this, exchange = call.exchange, name = call.name, since, answer](const std::string& status) {
    if (lists_worker(status, name)) return zones_.ask(node_id_of(name), since, answer);
    front_->send_error(*exchange, {404, "node_not_found", "this group has no worker of that name"});
  });
  return {};
}

template <AdminAction action>
ApiResult<> ApiServer::administer(Call& call) {
  spdlog::info("admin request {} from key {}", json_text(call.request.path),
               json_text(call.caller->holder().name));
  // Other commands are harmless when late, or must have a ticket.
  if (action == AdminAction::kDeclareLost && call.exchange->waited() > kLongestWaitOfADeclaration)
    return refuse(503, "unavailable", "this node was frozen while it held the command; give it again");
  admin_queries_[++last_query_] = call.exchange;
  transport_.send(control_lane(), AdminCommand{last_query_, action, call.name, call.key,
                                               std::string(call.request.parameter("ticket").value_or("")),
                                               call.request.parameter("accept_undone_erasures") == "true"});
  return {};
}

template ApiResult<> ApiServer::administer<AdminAction::kDrain>(Call&);
template ApiResult<> ApiServer::administer<AdminAction::kUndrain>(Call&);
template ApiResult<> ApiServer::administer<AdminAction::kDeclareLost>(Call&);
template ApiResult<> ApiServer::administer<AdminAction::kAcceptLoss>(Call&);
template ApiResult<> ApiServer::administer<AdminAction::kGiveTicket>(Call&);
template ApiResult<> ApiServer::administer<AdminAction::kForgetGroup>(Call&);

}  // namespace moehub
