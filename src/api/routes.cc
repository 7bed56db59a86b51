// Which action a request gets, and who may ask for it.

#include <set>

#include <fmt/format.h>
#include <boost/algorithm/string/predicate.hpp>

#include "api/http/browser_guard.h"
#include "api/server.h"

namespace moehub {
namespace {

using Form = Reading::Form;

enum class Access : uint8_t { kAnyone, kUser, kAdmin };

// The part of `path` that stands for the pattern's star, or nothing if the two differ.
std::optional<std::string_view> match(std::string_view pattern, std::string_view path) {
  const size_t star = pattern.find('*');
  if (star == std::string_view::npos)
    return pattern == path ? std::optional<std::string_view>("") : std::nullopt;
  if (path.size() < pattern.size() || !path.starts_with(pattern.substr(0, star)) ||
      !path.ends_with(pattern.substr(star + 1))) {
    return std::nullopt;
  }
  return path.substr(star, path.size() - pattern.size() + 1);
}

std::string_view bearer_key(const HttpRequest& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = request.header("authorization");
  return boost::istarts_with(value, kScheme) ? value.substr(kScheme.size()) : "";
}

HttpResponse unready_response(const HttpRequest& health_check, const std::string& why) {
  HttpResponse response = health_response(why);
  response.status = unready_status(health_check);
  return response;
}

ApiError need_for_the_secret() {
  return {503, "unavailable",
          "no majority vouches for keys; give the command a cluster file whose secret it can read, and no "
          "--url or --api-key",
          kSecretIsNeeded};
}

// A stream lives on although this node is too busy, or stopping, to read or cancel it.
ApiError refusal_of(const HttpRequest& request, ApiError error) {
  const bool names_stream = match("/v1/streams/*", request.path) || match("/v1/responses/*", request.path);
  error.resumable |= names_stream && (error.status == 429 || error.status == 503);
  if (request.path == "/health" && error.status == 503) error.status = unready_status(request);
  return error;
}

}  // namespace

struct ApiServer::Route {
  std::string_view method;
  std::string_view pattern;
  Access access;
  Action action;
  Outage outage = Outage::kWaits;
};

const ApiServer::Route ApiServer::kRoutes[] = {
    {"POST", "/v1/completions", Access::kUser, &ApiServer::generate<Shape::kCompletion>},
    {"POST", "/v1/chat/completions", Access::kUser, &ApiServer::generate<Shape::kChat>},
    {"POST", "/v1/responses", Access::kUser, &ApiServer::generate<Shape::kResponse>},
    {"POST", "/v1/responses/input_tokens", Access::kUser, &ApiServer::count_input_tokens},
    {"POST", "/v1/responses/*/cancel", Access::kUser, &ApiServer::cancel<Form::kWhole>},
    {"GET", "/v1/responses/*/input_items", Access::kUser, &ApiServer::get_input_items},
    {"GET", "/v1/responses/*", Access::kUser, &ApiServer::get_response},
    {"POST", "/v1/streams/*/cancel", Access::kUser, &ApiServer::cancel<Form::kEnding>},
    {"GET", "/v1/streams/*", Access::kUser, &ApiServer::resume_stream},
    {"DELETE", "/v1/responses/*", Access::kUser, &ApiServer::erase_stream},
    {"DELETE", "/v1/streams/*", Access::kUser, &ApiServer::erase_stream},
    {"GET", "/v1/models", Access::kUser, &ApiServer::list_models},
    {"GET", "/v1/models/*", Access::kUser, &ApiServer::get_model},
    {"POST", "/tokenize", Access::kUser, &ApiServer::convert_text<&BodyParser::tokenize>},
    {"POST", "/detokenize", Access::kUser, &ApiServer::convert_text<&BodyParser::detokenize>},
    {"GET", "/status", Access::kUser, &ApiServer::get_status, Outage::kWorks},
    {"GET", "/metrics", Access::kUser, &ApiServer::get_metrics, Outage::kWorks},
    {"GET", "/usage", Access::kUser, &ApiServer::get_usage},
    {"GET", "/openapi.json", Access::kUser, &ApiServer::get_description},
    {"GET", "/health", Access::kAnyone, &ApiServer::get_health},
    {"GET", "/", Access::kAnyone, &ApiServer::get_page},
    {"POST", "/admin/keys", Access::kAdmin, &ApiServer::save_key_facts, Outage::kWorks},
    {"POST", "/admin/usage", Access::kAdmin, &ApiServer::keep_removed_usage},
    {"POST", "/admin/closure", Access::kAdmin, &ApiServer::set_closure},
    {"POST", "/admin/keys/*/erase", Access::kAdmin, &ApiServer::erase_streams_of_key},
    {"POST", "/admin/groups/*/forget", Access::kAdmin, &ApiServer::administer<AdminAction::kForgetGroup>,
     Outage::kWorks},
    {"GET", "/admin/streams", Access::kAdmin, &ApiServer::list_streams},
    {"POST", "/admin/streams/*/cancel", Access::kAdmin, &ApiServer::cancel_any_stream},
    {"GET", "/admin/nodes/*/zones", Access::kAdmin, &ApiServer::get_zones},
    {"POST", "/admin/nodes/*/drain", Access::kAdmin, &ApiServer::administer<AdminAction::kDrain>,
     Outage::kWorks},
    {"POST", "/admin/nodes/*/undrain", Access::kAdmin, &ApiServer::administer<AdminAction::kUndrain>,
     Outage::kWorks},
    {"POST", "/admin/nodes/*/lost", Access::kAdmin, &ApiServer::administer<AdminAction::kDeclareLost>,
     Outage::kWorks},
    {"POST", "/admin/nodes/*/accept-loss", Access::kAdmin, &ApiServer::administer<AdminAction::kAcceptLoss>,
     Outage::kWorks},
    {"POST", "/admin/nodes/*/ticket", Access::kAdmin, &ApiServer::administer<AdminAction::kGiveTicket>,
     Outage::kWorks},
};

// Finds the route and the caller. Without a key, nothing is told about which routes exist.
ApiResult<const ApiServer::Route*> ApiServer::admit(Call& call) {
  const HttpRequest& request = call.request;
  if (front_->keyring->keyless()) {
    if (auto allowed = refuse_foreign_pages(request, front_->options.listen.allowed_origins); !allowed)
      return tl::unexpected(allowed.error());
  }
  if (shut_down_) return refuse(503, "unavailable", kStopping);
  const Route* route = nullptr;
  std::set<std::string_view> methods;
  for (const Route& candidate : kRoutes) {
    const auto name = match(candidate.pattern, request.path);
    if (!name) continue;
    methods.insert(candidate.method);
    if (candidate.method == "GET") methods.insert("HEAD");
    if (candidate.method != (request.method == "HEAD" ? "GET" : request.method)) continue;
    route = &candidate;
    call.name = *name;
    break;
  }
  if (route != nullptr && route->access == Access::kAnyone) return route;
  // No key could be checked, so the scrape is told only that, as /health tells anyone.
  if (route != nullptr && route->action == &ApiServer::get_metrics && front_->keyring->unusable())
    return route;
  call.key = bearer_key(request);
  call.has_secret = route != nullptr && route->outage == Outage::kWorks &&
                    hash_key(call.key) == front_->options.operators_key_hash;
  if (call.has_secret) {
    call.caller = std::make_shared<Caller>(KeyHolder{.name = "(the cluster's secret)", .admin = true}, 0);
    return route;
  }
  auto caller = front_->keyring->identify(call.key);
  if (!caller && route != nullptr && route->outage == Outage::kWorks &&
      !knows_keys(clock_.now(), Outage::kWaits))
    caller.error().field = kSecretIsNeeded;
  if (!caller) return tl::unexpected(caller.error());
  call.caller = *caller;
  if (methods.empty()) return refuse(404, "not_found", "there is no such route; /openapi.json lists them");
  if (route == nullptr) {
    auto refusal = refuse(405, "method_not_allowed", "this route does not take that method");
    refusal.value().headers = {{"Allow", fmt::to_string(fmt::join(methods, ", "))}};
    return refusal;
  }
  if (route->access >= Access::kAdmin && !call.caller->holder().admin) {
    log_refused_key(call.caller->holder().name, "admin_key_required");
    return refuse(403, "admin_key_required", "this route needs an admin key");
  }
  return route;
}

std::optional<HttpResponse> ApiServer::screen(const HttpRequest& head) {
  Call call{.request = head};
  const auto route = admit(call);
  if (route) return std::nullopt;
  return turn_away(head, route.error());
}

// The routes for anyone read no body.
std::optional<OwnerId> ApiServer::owner_of(const HttpRequest& head) {
  Call call{.request = head};
  return admit(call) && call.caller ? std::optional(call.caller->owner()) : std::nullopt;
}

HttpResponse ApiServer::turn_away(const HttpRequest& head, const ApiError& error) {
  front_->metrics.of_default_model().count_error(error.code);
  return refusal_of(head, error).to_response();
}

void ApiServer::handle(HttpRequest request, std::shared_ptr<HttpExchange> exchange) {
  serve(std::move(request), exchange, clock_.now());
}

void ApiServer::serve(HttpRequest request, const std::shared_ptr<HttpExchange>& exchange, Micros came_at) {
  // Read before the key is, so that what vouches for the facts is no newer than they are.
  const bool vouched = knows_keys(came_at, Outage::kWaits) || front_->keyring->keyless();
  const bool asked_around = knows_keys(came_at, Outage::kWorks);
  Call call{std::move(request), exchange};
  const ApiResult<> done = admit(call).and_then([&](const Route* route) -> ApiResult<> {
    if (route->action == &ApiServer::get_health && !vouched && problem_.empty())
      return call.respond(unready_response(call.request, why_keys_are_unknown()));
    if (!call.caller || vouched) return (this->*route->action)(call);
    if (!asked_around || route->outage == Outage::kWaits) {
      held_calls_.push_back({std::move(call.request), exchange, came_at, route->outage});
      return {};
    }
    // Any key may have been revoked without this node's knowledge. The secret cannot.
    if (call.has_secret) return (this->*route->action)(call);
    if (route->action == &ApiServer::get_metrics)
      return call.respond(metrics_response(render_samples({serving_sample(kKeysUnknown)})));
    return tl::unexpected(need_for_the_secret());
  });
  if (!done) front_->send_error(*exchange, refusal_of(call.request, done.error()));
}

}  // namespace moehub
