#pragma once

#include <functional>
#include <memory>
#include <string>
#include <unordered_map>

#include "api/lane/readers.h"
#include "api/monitoring/usage_queries.h"
#include "api/monitoring/zone_queries.h"
#include "protocol/closure.h"
#include "protocol/status.h"
#include "protocol/stream_list.h"

namespace moehub {

// HAProxy sends nothing new to a server whose check gets 404, but unlike for 503 lets its streams finish.
inline int unready_status(const HttpRequest& health_check) {
  return health_check.parameter("unready") == "404" ? 404 : 503;
}

// One API lane: the routes, over the protocols in protocol/reading.h and protocol/status.h.
class ApiServer final : public Actor, public HttpHandler {
 public:
  struct Surroundings {
    Offload offload;
    std::function<uint32_t()> count_connections;
  };

  ApiServer(std::shared_ptr<Front> front, const Clock& clock, Transport& transport,
            Surroundings surroundings);

  // Ends every open stream with a resumable error, and refuses all later requests.
  void shut_down();

  std::optional<HttpResponse> screen(const HttpRequest& head) override;
  std::optional<OwnerId> owner_of(const HttpRequest& head) override;
  HttpResponse turn_away(const HttpRequest& head, const ApiError& error) override;
  void handle(HttpRequest request, std::shared_ptr<HttpExchange> exchange) override;

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override { readers_.on_link_down(peer); }
  Micros poll() override;

 private:
  struct Call {
    HttpRequest request;
    std::shared_ptr<HttpExchange> exchange;
    std::shared_ptr<Caller> caller;  // null on a route for anyone
    std::string key;
    std::string name;         // the part of the path that names a stream, model or node
    bool has_secret = false;  // its key is made from the cluster's

    ApiResult<> respond(const HttpResponse& response) const {
      exchange->respond(response);
      return {};
    }
  };
  // What a route does while no majority vouches for the keys. One that works takes the cluster's secret,
  // and then nothing else.
  enum class Outage : uint8_t { kWaits, kWorks };
  struct HeldCall {
    HttpRequest request;
    std::shared_ptr<HttpExchange> exchange;
    Micros since = 0;
    Outage outage = Outage::kWaits;
  };
  struct Route;
  struct Ordering;
  // Each either answers the call, now or later, or returns the refusal.
  using Action = ApiResult<> (ApiServer::*)(Call&);

  static const Route kRoutes[];
  static constexpr const char* kStopping = "this node is stopping";

  ApiResult<const Route*> admit(Call& call);
  void serve(HttpRequest request, const std::shared_ptr<HttpExchange>& exchange, Micros came_at);

  ApiResult<> save_key_facts(Call& call);
  bool knows_keys(Micros asked_at, Outage outage) const;
  std::string why_keys_are_unknown() const;
  Micros release_held_calls();

  template <Shape shape>
  ApiResult<> generate(Call& call);
  ApiResult<> count_input_tokens(Call& call);
  template <auto convert>
  ApiResult<> convert_text(Call& call);
  template <typename Work, typename Then>
  void offload(const std::shared_ptr<HttpExchange>& exchange, OwnerId owner, size_t bytes, Work work,
               Then then, bool may_have_schema = false);
  void parse_and_submit(const std::shared_ptr<Ordering>& ordering);
  void recall_next(const std::shared_ptr<Ordering>& ordering);
  // Calls `then` with the slots once the key's limits allow that much, or else refuses the request. By
  // default it goes ahead of those that wait.
  void within_limits(const Reading& reading, std::vector<StreamId> streams, uint32_t prompts,
                     std::function<void(std::vector<KeyLimits::Slot>)> then,
                     Precedence precedence = {.priority = INT32_MIN}, SlotLines::FindStreams find = {});

  ApiResult<> resume_stream(Call& call);
  ApiResult<> get_response(Call& call);
  ApiResult<> get_input_items(Call& call);
  template <Reading::Form form>
  ApiResult<> cancel(Call& call);
  ApiResult<> read(Call& call, Reading::Form form, Cursor cursor);
  static ApiResult<Reading> reading_of(const Call& call, Reading::Form form);

  ApiResult<> list_streams(Call& call);
  ApiResult<> cancel_any_stream(Call& call);
  void query_streams(std::optional<StreamId> only, std::function<void(StreamList)> then);

  ApiResult<> erase_stream(Call& call);
  ApiResult<> erase_streams_of_key(Call& call);

  ApiResult<> list_models(Call& call);
  ApiResult<> get_model(Call& call);
  ApiResult<> get_health(Call& call);
  ApiResult<> get_status(Call& call);
  ApiResult<> get_metrics(Call& call);
  ApiResult<> get_zones(Call& call);
  ApiResult<> get_usage(Call& call);
  ApiResult<> keep_removed_usage(Call& call);
  ApiResult<> set_closure(Call& call);
  void on_closure_reply(const ClosureReply& reply);
  ApiResult<> get_page(Call& call);
  ApiResult<> get_description(Call& call);
  template <AdminAction action>
  ApiResult<> administer(Call& call);

  void query_status(std::function<void(const std::string&)> then);
  void send_status_query();
  Address control_lane() const { return Address::of(transport_.self().node()); }

  const std::shared_ptr<Front> front_;
  const Clock& clock_;
  Transport& transport_;
  const Surroundings surroundings_;
  Readers readers_;
  UsageQueries usage_{*front_->keyring, transport_};
  ZoneQueries zones_{clock_, transport_};
  std::string problem_ = "this node is starting";
  bool shut_down_ = false;

  uint64_t last_query_ = 0;
  // A status can be large, so one query at a time serves all who came before it was sent.
  std::vector<std::function<void(const std::string&)>> awaiting_status_;
  std::vector<std::function<void(const std::string&)>> awaiting_next_status_;
  std::unordered_map<uint64_t, std::shared_ptr<HttpExchange>> admin_queries_;
  std::unordered_map<uint64_t, std::function<void(const KeyFactsSaved&)>> key_queries_;
  std::unordered_map<uint64_t, std::function<void(StreamList)>> stream_queries_;
  std::vector<HeldCall> held_calls_;
  // The clients of each owner's DELETEs. A deletion keeps its client until it has ended.
  std::unordered_map<OwnerId, std::vector<std::weak_ptr<HttpExchange>>> deleting_;
};

// `work` returns an ApiResult, and runs off the lane unless `bytes` is small. `then` takes its value.
template <typename Work, typename Then>
void ApiServer::offload(const std::shared_ptr<HttpExchange>& exchange, OwnerId owner, size_t bytes, Work work,
                        Then then, bool may_have_schema) {
  const auto result = std::make_shared<std::invoke_result_t<Work>>();
  auto finish = [this, result, exchange, then = std::move(then)] {
    if (exchange->closed()) return;
    if (shut_down_) *result = refuse(503, "unavailable", kStopping);
    *result ? then(std::move(**result)) : front_->send_error(*exchange, result->error());
  };
  const bool taken = surroundings_.offload({.owner = owner,
                                            .input_bytes = bytes,
                                            .may_have_schema = may_have_schema,
                                            .work = [result, work = std::move(work)] { *result = work(); },
                                            .finish = std::move(finish)});
  if (!taken)
    front_->send_error(*exchange, {429, "overloaded", "too many prompts are waiting to be tokenized"});
}

}  // namespace moehub
