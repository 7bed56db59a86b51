// A POST's way from its body to its streams.

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "api/erasing/sources.h"
#include "api/server.h"
#include "text/request_check.h"

namespace moehub {
namespace {

using Form = Reading::Form;

// On its way to being saved, a request has so many more copies than its reader keeps.
constexpr size_t kCopiesOfANewRequest = 2;

// The stream that could not be read is an earlier turn's. The client's own has not begun, and must not be
// mistaken for it.
ApiError refusal_of_mention(const Mention& mention, const ApiError& error) {
  return {.status = error.status,
          .code = error.status == 503 ? "unavailable" : error.code,
          .message = fmt::format("cannot read `{}`: {}", mention.field, error.message),
          .field = mention.field,
          .retry_after_s = error.retry_after_s};
}

void add_what_the_body_lacks(Order& order, const KeyHolder& holder, const HttpRequest& posted) {
  for (Submission& choice : order.choices) {
    choice.request.precedence.flex |= holder.flex_only;
    choice.request.team = holder.team;
    choice.request.callers_id = posted.header("x-request-id").substr(0, kMaxCallersIdBytes);
  }
}

ChoiceLimits limits_of(const KeyHolder& holder) { return {holder.max_streams, holder.requests_per_minute}; }

ApiResult<size_t> bytes_to_hold(const Order& order, const HttpRequest& posted) {
  size_t total = posted.body.size();
  for (const Submission& choice : order.choices) {
    const size_t bytes = encoded_bytes(choice.request);
    if (bytes > kMaxRequestBytes) {
      return refuse(413, "body_too_large",
                    fmt::format("the request would take {} bytes to save, which is over the limit of {}",
                                bytes, kMaxRequestBytes));
    }
    total += kCopiesOfANewRequest * bytes + bytes_to_read(choice.request);
  }
  return total;
}

}  // namespace

// It is used by one thread at a time: the lane's, or the one that it has offloaded to.
struct ApiServer::Ordering final : Origin, std::enable_shared_from_this<Ordering> {
  Ordering(ApiServer& server, Shape shape, Call& call)
      : server(server),
        shape(shape),
        request(std::move(call.request)),
        reading{.exchange = call.exchange, .caller = call.caller, .key = call.key} {}

  ApiResult<Next> on_opened(const Request& saved) override;
  std::optional<ApiError> why_it_cannot_begin() const override { return cannot_begin; }
  bool is_outdated() const override {
    return names_have_moved() || key_holders != server.readers_.key_holders();
  }
  void order_again(std::vector<KeyLimits::Slot> kept) override {
    slots = std::move(kept);
    server.parse_and_submit(shared_from_this());
  }

  bool names_have_moved() const { return catalogue != server.front_->models()->digest(); }
  ApiResult<> take_limits_and_submit(Order order);
  ApiResult<> take_room(size_t bytes, bool is_flex);
  void submit(Order order);

  ApiServer& server;
  const Shape shape;
  HttpRequest request;
  Reading reading;
  bool only_counts = false;  // its input's tokens
  std::vector<Mention> mentions;
  Recalled recalled;  // for the first of them, so far
  size_t recalled_bytes = 0;
  std::shared_ptr<RoomShare> recalled_room;
  Sources sources;
  Precedent precedent;
  std::shared_ptr<RoomShare> room;     // once it has been let in
  uint32_t counted_prompts = 1;        // against its key's rate
  std::vector<KeyLimits::Slot> slots;  // until it is submitted
  // The rest is of its latest order.
  uint32_t catalogue = 0;
  std::vector<GroupId> key_holders;
  std::optional<KeyedAttempt> attempt;
  std::optional<ApiError> cannot_begin;
  uint64_t model_fingerprint = 0;
  std::shared_ptr<const bool> list_token;
};

template <Shape shape>
ApiResult<> ApiServer::generate(Call& call) {
  const auto ordering = std::make_shared<Ordering>(*this, shape, call);
  ordering->reading.submitted_at = clock_.now();
  within_limits(ordering->reading, {}, 1, [this, ordering](const auto&) { parse_and_submit(ordering); });
  return {};
}

ApiResult<> ApiServer::count_input_tokens(Call& call) {
  const auto ordering = std::make_shared<Ordering>(*this, Shape::kResponse, call);
  ordering->only_counts = true;
  within_limits(ordering->reading, {}, 1, [this, ordering](const auto&) { parse_and_submit(ordering); });
  return {};
}

void ApiServer::parse_and_submit(const std::shared_ptr<Ordering>& ordering) {
  readers_.with_time(ordering->reading, [this, ordering](Micros wall) {
    const Reading& reading = ordering->reading;
    const std::shared_ptr<const Catalogue> models = front_->models();
    ordering->catalogue = models->digest();
    // One that has been let in may hold slots, and is checked where it gives them back.
    const ChoiceLimits limits = ordering->room ? ChoiceLimits() : limits_of(reading.caller->holder());
    // The work must not own the exchange, which only the lane may destroy. `then` outlives it, and keeps
    // `ordering`.
    offload(
        reading.exchange, reading.caller->owner(), ordering->request.body.size() + ordering->recalled_bytes,
        [&given = *ordering, parser = BodyParser(models), owner = reading.caller->owner(), wall, limits] {
          if (given.only_counts) return parser.input_to_count(given.request, wall, given.recalled);
          return parser.order(given.shape, given.request, owner, wall, given.recalled, given.precedent,
                              limits);
        },
        [this, ordering](Order order) {
          if (order.over_limits) {
            readers_.limits().give_back(ordering->reading.caller, ordering->reading.key, 1);
            return front_->send_error(*ordering->reading.exchange, *order.over_limits);
          }
          ordering->mentions = std::move(order.mentions);
          if (!ordering->mentions.empty()) return recall_next(ordering);
          if (ordering->only_counts) {
            const size_t count = order.choices.at(0).request.generation.prompt.size();
            return readers_.respond(
                ordering->reading,
                {.body = json_text({{"object", "response.input_tokens"}, {"input_tokens", count}})});
          }
          add_what_the_body_lacks(order, ordering->reading.caller->holder(), ordering->request);
          for (Submission& choice : order.choices) {
            if (choice.request.retention != kNever)
              choice.request.retention = front_->options.listen.limits.unstored_retention;
          }
          // Only a response has sources, and it has one choice.
          Submission& only = order.choices.at(0);
          const ApiResult<> submitted =
              ordering->sources.give_to(only.request)
                  .map([&] { only.sources_read = ordering->sources.read_for(only.request); })
                  .and_then([&] { return ordering->take_limits_and_submit(std::move(order)); });
          if (!submitted) front_->send_error(*ordering->reading.exchange, submitted.error());
        },
        may_have_schema(ordering->request.body));
  });
}

// One stream at a time, keeping only the turns that are wanted of it.
void ApiServer::recall_next(const std::shared_ptr<Ordering>& ordering) {
  const std::shared_ptr<HttpExchange> exchange = ordering->reading.exchange;
  if (ordering->recalled_bytes > kMaxRequestBytes) {
    return front_->send_error(
        *exchange,
        {413, "body_too_large",
         fmt::format("the messages referred to are over the limit of {} bytes", kMaxRequestBytes), "input"});
  }
  const OwnerId owner = ordering->reading.caller->owner();
  if (!ordering->recalled_room) ordering->recalled_room = std::make_shared<RoomShare>(front_->room, owner);
  if (!ordering->recalled_room->try_resize(ordering->recalled_bytes))
    return front_->send_error(*exchange, no_room());
  if (ordering->recalled.size() == ordering->mentions.size()) return parse_and_submit(ordering);
  const Mention mention = ordering->mentions[ordering->recalled.size()];
  const auto keep = [this, ordering, field = mention.field](std::vector<Turn> turns) {
    for (const Turn& turn : turns) ordering->recalled_bytes += turn.bytes();
    ordering->recalled[field] = std::move(turns);
    recall_next(ordering);
  };
  const auto take_snapshot = [this, ordering, exchange, owner, mention,
                              keep](ApiResult<EarlierStream> saved) {
    if (!saved && mention.may_be_gone && (saved.error().status == 404 || saved.error().status == 409))
      return keep({});
    if (!saved) return front_->send_error(*exchange, refusal_of_mention(mention, saved.error()));
    ordering->sources.add(mention, saved->request, saved->read_wall);
    const size_t bytes = encoded_bytes(saved->request) + saved->answer.size();
    offload(
        exchange, owner, bytes, [mention, earlier = std::move(*saved)] { return recall(mention, earlier); },
        keep);
  };
  readers_.attach({.id = mention.stream,
                   .form = Form::kSnapshot,
                   .exchange = exchange,
                   .caller = ordering->reading.caller,
                   .key = ordering->reading.key,
                   .take_snapshot = take_snapshot});
}

// No choice is submitted unless the key's limits allow them all.
ApiResult<> ApiServer::Ordering::take_limits_and_submit(Order order) {
  attempt = order.attempt;
  cannot_begin = order.cannot_begin;
  model_fingerprint = order.choices.at(0).request.model_fingerprint;
  const bool is_keyed_list = attempt && !cannot_begin && order.choices.size() > 1;
  const auto model =
      is_keyed_list ? server.front_->models()->able_to_word(order.choices[0].request) : nullptr;
  list_token = model ? model->list_token : nullptr;
  // It only looks for now, so that a wrong request does not wait in line to be told.
  if (cannot_begin && !precedent.model_fingerprint) {
    order.choices.resize(1);
    slots.resize(1);
    submit(std::move(order));
    return {};
  }
  Readers& readers = server.readers_;
  if (slots.size() != order.choices.size() || std::ranges::count(slots, nullptr) > 0) {
    slots.clear();
    // It now counts as all of its choices or as none.
    readers.limits().give_back(reading.caller, reading.key, counted_prompts);
  }
  counted_prompts = order.choices.size();
  const ChoiceCount count{order.choices.size() / order.choices_per_prompt, order.choices_per_prompt};
  if (auto fits = limits_of(reading.caller->holder()).check(count); !fits) return fits;
  const Precedence precedence = order.choices.at(0).request.precedence;
  const auto take = [&](size_t bytes) { return take_room(bytes, precedence.flex); };
  if (auto taken = bytes_to_hold(order, request).and_then(take); !taken) return taken;
  if (!slots.empty()) {
    submit(std::move(order));
    return {};
  }
  std::vector<StreamId> ids;
  ids.reserve(order.choices.size());
  for (const Submission& choice : order.choices) ids.push_back(readers.place(choice));
  SlotLines::FindStreams find = readers.search_for(order, reading);
  const auto then = [self = shared_from_this(),
                     order = std::make_shared<Order>(std::move(order))](std::vector<KeyLimits::Slot> given) {
    self->slots = std::move(given);
    if (!self->names_have_moved()) return self->submit(std::move(*order));
    self->server.parse_and_submit(self);
  };
  server.within_limits(reading, ids, ids.size(), then, precedence, std::move(find));
  return {};
}

// One that has been let in is not turned away for those who came after it.
ApiResult<> ApiServer::Ordering::take_room(size_t bytes, bool is_flex) {
  if (room) {
    room->resize(bytes);
    return {};
  }
  const Front& front = *server.front_;
  if (is_flex &&
      server.surroundings_.count_connections() > front.options.listen.limits.connections / 4 * 3 + 3)
    return refuse(429, "overloaded",
                  "the last quarter of `max_connections` is kept for requests that are not flex");
  auto share = std::make_shared<RoomShare>(front.room, reading.caller->owner());
  if (!(is_flex ? share->try_resize_large(bytes) : share->try_resize(bytes)))
    return tl::unexpected(no_room());
  room = std::move(share);
  request.body_room = nullptr;
  return {};
}

// It is placed now, since groups may have closed while it waited.
void ApiServer::Ordering::submit(Order order) {
  key_holders = server.readers_.key_holders();
  std::vector<Reading> readings(slots.size(), reading);
  for (size_t i = 0; i < readings.size(); ++i) {
    Submission& choice = order.choices[i];
    choice.id = server.readers_.place(choice);
    if (slots[i]) *slots[i] = choice.id;
    readings[i].slot = std::move(slots[i]);
    readings[i].paid_room = room;
    readings[i].origin = shared_from_this();
  }
  slots.clear();
  server.readers_.submit(shape, std::move(readings), std::move(order));
}

ApiResult<Origin::Next> ApiServer::Ordering::on_opened(const Request& saved) {
  if (!attempt) return Next::kRead;
  const bool is_by_its_model = precedent.model_fingerprint
                                   ? saved.model_fingerprint == precedent.model_fingerprint
                                   : !cannot_begin && saved.model_fingerprint == model_fingerprint;
  const KeyedAttempt::Match match = attempt->match(saved);
  if (match == KeyedAttempt::Match::kOtherSchemas)
    return tl::unexpected(reused_key(
        "this Idempotency-Key was first sent with other schemas or settings for tools; send a new key"));
  if (is_by_its_model) return Next::kRead;
  if (match == KeyedAttempt::Match::kMayBeOtherModels &&
      !std::exchange(precedent.needs_model_in_digest, true))
    return Next::kOrderAgain;
  if (precedent.model_fingerprint)
    return refuse(409, "wrong_model",
                  "different models began the choices of this Idempotency-Key; send a new key");
  if (counted_prompts == 1 && !cannot_begin) return Next::kRead;
  precedent.model_fingerprint = saved.model_fingerprint;
  return Next::kOrderAgain;
}

template ApiResult<> ApiServer::generate<Shape::kCompletion>(Call&);
template ApiResult<> ApiServer::generate<Shape::kChat>(Call&);
template ApiResult<> ApiServer::generate<Shape::kResponse>(Call&);

}  // namespace moehub
