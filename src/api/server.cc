#include "api/server.h"

#include <charconv>

#include <spdlog/spdlog.h>
#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "api/assets.h"
#include "api/browser_guard.h"

namespace moehub {
namespace {

using Form = Reading::Form;

enum class Access : uint8_t { kAnyone, kUser, kAdmin };

constexpr const char* kStopping = "this node is stopping";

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

// `least` if absent.
ApiResult<int32_t> parse_parameter(const HttpRequest& request, const char* name, int32_t least) {
  const std::optional<std::string_view> text = request.parameter(name);
  if (!text) return least;
  int32_t value = 0;
  const auto [end, error] = std::from_chars(text->begin(), text->end(), value);
  if (error == std::errc() && end == text->end() && value >= least) return value;
  return refuse(400, "invalid_value", fmt::format("`{}` must be an integer of at least {}", name, least),
                name);
}

// A stream lives on although this node is too busy, or stopping, to read or cancel it.
ApiError refusal_of(const HttpRequest& request, ApiError error) {
  const bool names_stream = match("/v1/streams/*", request.path) || match("/v1/responses/*", request.path);
  error.resumable |= names_stream && (error.status == 429 || error.status == 503);
  return error;
}

ApiError error_of(const AdminReply& reply) {
  if (reply.outcome == AdminOutcome::kUnknownNode) return {404, "node_not_found", reply.message};
  if (reply.outcome == AdminOutcome::kRefused) return {409, "refused", reply.message};
  return {503, "unavailable", reply.message};
}

}  // namespace

struct ApiServer::Call {
  HttpRequest request;
  std::shared_ptr<HttpExchange> exchange;
  std::shared_ptr<Caller> caller;  // null on a route for anyone
  std::string name;                // the part of the path that names a stream, model or node

  ApiResult<> respond(const HttpResponse& response) const {
    exchange->respond(response);
    return {};
  }
};

struct ApiServer::Route {
  std::string_view method;
  std::string_view pattern;
  Access access;
  Action action;
};

const ApiServer::Route ApiServer::kRoutes[] = {
    {"POST", "/v1/completions", Access::kUser, &ApiServer::generate<Shape::kCompletion>},
    {"POST", "/v1/chat/completions", Access::kUser, &ApiServer::generate<Shape::kChat>},
    {"POST", "/v1/responses", Access::kUser, &ApiServer::generate<Shape::kResponse>},
    {"POST", "/v1/responses/*/cancel", Access::kUser, &ApiServer::cancel<Form::kWhole>},
    {"GET", "/v1/responses/*", Access::kUser, &ApiServer::get_response},
    {"POST", "/v1/streams/*/cancel", Access::kUser, &ApiServer::cancel<Form::kEnding>},
    {"GET", "/v1/streams/*", Access::kUser, &ApiServer::resume_stream},
    {"GET", "/v1/models", Access::kUser, &ApiServer::list_models},
    {"GET", "/v1/models/*", Access::kUser, &ApiServer::get_model},
    {"POST", "/tokenize", Access::kUser, &ApiServer::convert_text<&BodyParser::tokenize>},
    {"POST", "/detokenize", Access::kUser, &ApiServer::convert_text<&BodyParser::detokenize>},
    {"GET", "/status", Access::kUser, &ApiServer::get_status},
    {"GET", "/metrics", Access::kUser, &ApiServer::get_metrics},
    {"GET", "/openapi.json", Access::kUser, &ApiServer::get_description},
    {"GET", "/health", Access::kAnyone, &ApiServer::get_health},
    {"HEAD", "/health", Access::kAnyone, &ApiServer::get_health},
    {"GET", "/", Access::kAnyone, &ApiServer::get_page},
    {"POST", "/admin/nodes/*/drain", Access::kAdmin, &ApiServer::administer<AdminAction::kDrain>},
    {"POST", "/admin/nodes/*/undrain", Access::kAdmin, &ApiServer::administer<AdminAction::kUndrain>},
    {"POST", "/admin/nodes/*/lost", Access::kAdmin, &ApiServer::administer<AdminAction::kDeclareLost>},
};

ApiServer::ApiServer(std::shared_ptr<Front> front, const Clock& clock, Transport& transport,
                     Surroundings surroundings)
    : front_(std::move(front)),
      clock_(clock),
      transport_(transport),
      surroundings_(std::move(surroundings)),
      readers_(*front_, clock, transport) {}

void ApiServer::shut_down() {
  shut_down_ = true;
  readers_.fail_all(kStopping);
  readers_.poll();
}

// Finds the route and the caller. Without a key, nothing is told about which routes exist.
ApiResult<const ApiServer::Route*> ApiServer::admit(Call& call) {
  const HttpRequest& request = call.request;
  if (front_->keyring->keyless()) {
    if (auto allowed = refuse_foreign_pages(request); !allowed) return tl::unexpected(allowed.error());
  }
  if (shut_down_) return refuse(503, "unavailable", kStopping);
  const Route* route = nullptr;
  bool known_path = false;
  for (const Route& candidate : kRoutes) {
    const auto name = match(candidate.pattern, request.path);
    known_path = known_path || name;
    if (!name || candidate.method != request.method) continue;
    route = &candidate;
    call.name = *name;
    break;
  }
  if (route != nullptr && route->access == Access::kAnyone) return route;
  call.caller = front_->keyring->find(bearer_key(request));
  if (!call.caller)
    return refuse(401, "invalid_api_key", "send a valid API key as `Authorization: Bearer KEY`");
  if (!known_path) return refuse(404, "not_found", "there is no such route; /openapi.json lists them");
  if (route == nullptr) return refuse(405, "method_not_allowed", "this route does not take that method");
  if (route->access == Access::kAdmin && !call.caller->holder().admin) {
    return refuse(403, "admin_key_required", "this route needs an admin key");
  }
  return route;
}

std::optional<HttpResponse> ApiServer::screen(const HttpRequest& head) {
  Call call{.request = head};
  const auto route = admit(call);
  if (route) return std::nullopt;
  front_->metrics.count_error(route.error().code);
  return refusal_of(head, route.error()).to_response();
}

void ApiServer::handle(HttpRequest request, std::shared_ptr<HttpExchange> exchange) {
  Call call{std::move(request), exchange};
  const ApiResult<> done =
      admit(call).and_then([&](const Route* route) { return (this->*route->action)(call); });
  if (!done) front_->send_error(*exchange, refusal_of(call.request, done.error()));
}

// `work` returns an ApiResult, and runs off the lane unless `bytes` is small. `then` takes its value.
template <typename Work, typename Then>
void ApiServer::offload(const std::shared_ptr<HttpExchange>& exchange, size_t bytes, Work work, Then then) {
  const auto result = std::make_shared<std::invoke_result_t<Work>>();
  const bool taken = surroundings_.offload(
      bytes, [result, work = std::move(work)] { *result = work(); },
      [this, result, exchange, then = std::move(then)] {
        if (exchange->closed()) return;
        if (shut_down_) *result = refuse(503, "unavailable", kStopping);
        *result ? then(std::move(**result)) : front_->send_error(*exchange, result->error());
      });
  if (!taken)
    front_->send_error(*exchange, {429, "overloaded", "too many prompts are waiting to be tokenized"});
}

template <Shape shape>
ApiResult<> ApiServer::generate(Call& call) {
  return call.caller->count_request(clock_.now()).map([&] {
    parse_and_submit(shape, std::make_shared<const HttpRequest>(std::move(call.request)),
                     {.exchange = call.exchange, .caller = call.caller, .submitted_at = clock_.now()},
                     std::nullopt);
  });
}

void ApiServer::parse_and_submit(Shape shape, const std::shared_ptr<const HttpRequest>& request,
                                 const Reading& reading, const std::optional<EarlierStream>& earlier) {
  offload(
      reading.exchange, request->body.size() + (earlier ? earlier->answer.size() : 0),
      [=, front = front_, owner = reading.caller->owner(), wall = clock_.wall()] {
        return front->parser.submission(shape, *request, owner, wall, earlier);
      },
      [=, this](Submission submission) {
        if (!submission.follows) return submit(shape, reading, std::move(submission));
        readers_.attach({.id = *submission.follows,
                         .form = Form::kSnapshot,
                         .exchange = reading.exchange,
                         .caller = reading.caller,
                         .follow_up = [=, this](EarlierStream read) {
                           parse_and_submit(shape, request, reading, std::move(read));
                         }});
      });
}

void ApiServer::submit(Shape shape, Reading reading, Submission submission) {
  submission.id = readers_.place(submission);
  auto slot = reading.caller->take_slot(submission.id);
  if (!slot) return front_->send_error(*reading.exchange, slot.error());
  reading.slot = std::move(*slot);
  reading.id = submission.id;
  const bool at_once = shape == Shape::kResponse && submission.request.background;
  if (!submission.streamed) reading.form = at_once ? Form::kSnapshot : Form::kWhole;
  readers_.submit(std::move(reading), std::move(submission));
}

template <auto convert>
ApiResult<> ApiServer::convert_text(Call& call) {
  const size_t bytes = call.request.body.size();
  return call.caller->count_request(clock_.now()).map([&] {
    offload(
        call.exchange, bytes,
        [front = front_, body = std::move(call.request.body)] { return (front->parser.*convert)(body); },
        [exchange = call.exchange](std::string body) { exchange->respond({.body = std::move(body)}); });
  });
}

ApiResult<Reading> ApiServer::reading_of(const Call& call, Form form) {
  const auto id = parse_public_id(call.name);
  if (!id) return tl::unexpected(unknown_stream());
  return Reading{.id = *id,
                 .form = form,
                 .as_response = call.request.path.starts_with("/v1/responses/"),
                 .exchange = call.exchange,
                 .caller = call.caller};
}

ApiResult<> ApiServer::read(Call& call, Form form, Cursor cursor) {
  return reading_of(call, form).and_then([&](Reading reading) {
    // A snapshot is over at once, and must work for a caller whose background streams use up the limit.
    return (form == Form::kEvents ? call.caller->take_slot(reading.id) : Caller::Slot())
        .map([&](Caller::Slot slot) {
          reading.cursor = cursor;
          reading.slot = std::move(slot);
          readers_.attach(std::move(reading));
        });
  });
}

ApiResult<> ApiServer::resume_stream(Call& call) {
  return parse_parameter(call.request, "from", 0).and_then([&](uint32_t from) {
    return read(call, Form::kEvents, {.token = from});
  });
}

ApiResult<> ApiServer::get_response(Call& call) {
  const std::string_view stream = call.request.parameter("stream").value_or("false");
  if (boost::iequals(stream, "false")) return read(call, Form::kSnapshot, {});
  if (!boost::iequals(stream, "true"))
    return refuse(400, "invalid_value", "`stream` must be true or false", "stream");
  return parse_parameter(call.request, "starting_after", -1).and_then([&](uint32_t last) {
    return read(call, Form::kEvents, {.event = last + 1});
  });
}

template <Form form>
ApiResult<> ApiServer::cancel(Call& call) {
  return reading_of(call, form).map([this](Reading reading) { readers_.cancel(std::move(reading)); });
}

nlohmann::json ApiServer::model_object() const {
  return {{"id", front_->options.model.name},
          {"object", "model"},
          {"created", front_->started_wall / kSecond},
          {"owned_by", "moehub"},
          {"max_model_len", front_->options.model.context_limit}};
}

ApiResult<> ApiServer::list_models(Call& call) {
  return call.respond(
      {.body = json_text({{"object", "list"}, {"data", nlohmann::json::array({model_object()})}})});
}

ApiResult<> ApiServer::get_model(Call& call) {
  if (call.name != front_->options.model.name)
    return refuse(404, "model_not_found", "there is no such model");
  return call.respond({.body = json_text(model_object())});
}

ApiResult<> ApiServer::get_health(Call& call) { return call.respond(health_response(problem_)); }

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
  status_queries_[++last_query_] = std::move(then);
  transport_.send(control_lane(), StatusQuery{last_query_});
}

ApiResult<> ApiServer::get_status(Call& call) {
  query_status(
      [exchange = call.exchange](const std::string& status) { exchange->respond({.body = status}); });
  return {};
}

// Rendering takes a millisecond or more, so it is done off the lane.
ApiResult<> ApiServer::get_metrics(Call& call) {
  query_status([this, exchange = call.exchange](const std::string& status) {
    const std::vector<MetricSample> own{
        serving_sample(problem_),
        {"moehub_api_connections", "Open HTTP connections.",
         static_cast<double>(surroundings_.count_connections())},
        {"moehub_keys_stale", "1 while the keys file cannot be read.", front_->keyring->stale() ? 1.0 : 0.0}};
    const auto render = [status, own, front = front_]() -> ApiResult<std::string> {
      std::vector<MetricSample> samples = samples_from_status(status);
      samples.insert(samples.end(), own.begin(), own.end());
      return front->metrics.render(std::move(samples));
    };
    offload(exchange, status.size(), render,
            [exchange](std::string text) { exchange->respond(metrics_response(std::move(text))); });
  });
  return {};
}

template <AdminAction action>
ApiResult<> ApiServer::administer(Call& call) {
  spdlog::info("admin request {} from key {}", json_text(call.request.path),
               json_text(call.caller->holder().name));
  admin_queries_[++last_query_] = call.exchange;
  transport_.send(control_lane(), AdminCommand{last_query_, action, call.name});
  return {};
}

void ApiServer::on_message(const Envelope& envelope) {
  readers_.on_message(envelope);
  envelope.handle<Health>([this](const Health& health) {
    problem_ = health.reason.empty() ? "this node cannot serve" : health.reason;
    if (health.serving) problem_.clear();
  });
  envelope.handle<StatusReply>([this](const StatusReply& reply) {
    if (const auto query = status_queries_.extract(reply.query)) query.mapped()(reply.json);
  });
  envelope.handle<AdminReply>([this](const AdminReply& reply) {
    const auto query = admin_queries_.extract(reply.query);
    if (!query) return;
    if (reply.outcome != AdminOutcome::kDone) return front_->send_error(*query.mapped(), error_of(reply));
    query.mapped()->respond({.body = json_text({{"message", reply.message}})});
  });
}

}  // namespace moehub
