// A POST's way from its body to its streams.

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "api/server.h"
#include "api/sources.h"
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

// No wait would help.
ApiResult<> check_against_limits(const Order& order, const KeyHolder& holder) {
  for (const auto& [limit, of_what] : {std::pair{holder.max_streams, "streams open at once"},
                                       {holder.requests_per_minute, "prompts a minute"}}) {
    if (limit == 0 || order.choices.size() <= limit) continue;
    const char* field = order.choices_per_prompt > limit ? "n" : "prompt";
    return refuse(400, "invalid_value",
                  fmt::format("`{}` makes {} choices in all, but this key may have {} {}", field,
                              order.choices.size(), limit, of_what),
                  field);
  }
  return {};
}

ApiResult<std::shared_ptr<RoomShare>> take_room(const Order& order, const Front& front, OwnerId owner) {
  size_t total = 0;
  for (const Submission& choice : order.choices) {
    const size_t bytes = encoded_bytes(choice.request);
    if (bytes > kMaxRequestBytes) {
      return refuse(413, "body_too_large",
                    fmt::format("the request would take {} bytes to save, which is over the limit of {}",
                                bytes, kMaxRequestBytes));
    }
    total += kCopiesOfANewRequest * bytes + bytes_to_read(choice.request);
  }
  auto share = std::make_shared<RoomShare>(front.room, owner);
  const bool is_flex = order.choices.at(0).request.precedence.flex;
  if (!(is_flex ? share->try_resize_large(total) : share->try_resize(total)))
    return tl::unexpected(no_room());
  return share;
}

}  // namespace

// It is used by one thread at a time: the lane's, or the one that it has offloaded to.
struct ApiServer::Ordering {
  Shape shape;
  HttpRequest request;
  Reading reading;
  bool only_counts = false;  // its input's tokens
  std::vector<Mention> mentions;
  Recalled recalled;  // for the first of them, so far
  size_t recalled_bytes = 0;
  std::shared_ptr<RoomShare> recalled_room;
  Sources sources;
};

template <Shape shape>
ApiResult<> ApiServer::generate(Call& call) {
  const auto ordering = std::make_shared<Ordering>(Ordering{
      shape,
      std::move(call.request),
      {.exchange = call.exchange, .caller = call.caller, .key = call.key, .submitted_at = clock_.now()}});
  within_limits(ordering->reading, {}, 1, [this, ordering](const auto&) { parse_and_submit(ordering); });
  return {};
}

ApiResult<> ApiServer::count_input_tokens(Call& call) {
  const auto ordering =
      std::make_shared<Ordering>(Ordering{Shape::kResponse,
                                          std::move(call.request),
                                          {.exchange = call.exchange, .caller = call.caller, .key = call.key},
                                          /*only_counts=*/true});
  within_limits(ordering->reading, {}, 1, [this, ordering](const auto&) { parse_and_submit(ordering); });
  return {};
}

void ApiServer::parse_and_submit(const std::shared_ptr<Ordering>& ordering) {
  readers_.with_time(ordering->reading, [this, ordering](Micros wall) {
    const Reading& reading = ordering->reading;
    // The work must not own the exchange, which only the lane may destroy. `then` outlives it, and keeps
    // `ordering`.
    offload(
        reading.exchange, reading.caller->owner(), ordering->request.body.size() + ordering->recalled_bytes,
        [&given = *ordering, front = front_, owner = reading.caller->owner(), wall] {
          if (given.only_counts) return front->parser().input_to_count(given.request, wall, given.recalled);
          return front->parser().order(given.shape, given.request, owner, wall, given.recalled);
        },
        [this, ordering](Order order) {
          ordering->mentions = std::move(order.mentions);
          if (!ordering->mentions.empty()) return recall_next(ordering);
          if (ordering->only_counts) {
            const size_t count = order.choices.at(0).request.generation.prompt.size();
            return readers_.respond(
                ordering->reading,
                {.body = json_text({{"object", "response.input_tokens"}, {"input_tokens", count}})});
          }
          add_what_the_body_lacks(order, ordering->reading.caller->holder(), ordering->request);
          // Only a response has sources, and it has one choice.
          const ApiResult<> submitted = ordering->sources.give_to(order.choices.at(0).request).and_then([&] {
            return take_limits_and_submit(ordering->shape, ordering->reading, std::move(order));
          });
          if (!submitted) front_->send_error(*ordering->reading.exchange, submitted.error());
        });
  });
}

// One stream at a time, keeping only the turns that are wanted of it.
void ApiServer::recall_next(const std::shared_ptr<Ordering>& ordering) {
  const std::shared_ptr<HttpExchange> exchange = ordering->reading.exchange;
  if (const size_t most = front_->options.listen.limits.body_bytes; ordering->recalled_bytes > most) {
    return front_->send_error(
        *exchange, {413, "body_too_large",
                    fmt::format("the messages referred to are over the limit of {} bytes", most), "input"});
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
    if (!saved) return front_->send_error(*exchange, refusal_of_mention(mention, saved.error()));
    ordering->sources.add(mention, saved->request);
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
ApiResult<> ApiServer::take_limits_and_submit(Shape shape, const Reading& reading, Order order) {
  // It was counted as one prompt on arrival, and now counts as all of its choices or as none.
  readers_.limits().give_back(reading.caller, reading.key, 1);
  if (auto fits = check_against_limits(order, reading.caller->holder()); !fits) return fits;
  const Precedence precedence = order.choices.at(0).request.precedence;
  if (precedence.flex &&
      surroundings_.count_connections() > front_->options.listen.limits.connections / 4 * 3 + 3)
    return refuse(429, "overloaded",
                  "the last quarter of `max_connections` is kept for requests that are not flex");
  const auto room = take_room(order, *front_, reading.caller->owner());
  if (!room) return tl::unexpected(room.error());
  std::vector<StreamId> ids;
  ids.reserve(order.choices.size());
  for (Submission& choice : order.choices) ids.push_back(choice.id = readers_.place(choice));
  const auto then = [this, shape, reading, room = *room,
                     order = std::make_shared<Order>(std::move(order))](std::vector<KeyLimits::Slot> slots) {
    std::vector<Reading> readings(slots.size(), reading);
    for (size_t i = 0; i < readings.size(); ++i) {
      readings[i].paid_room = room;
      readings[i].slot = std::move(slots[i]);
    }
    readers_.submit(shape, std::move(readings), std::move(*order));
  };
  within_limits(reading, ids, ids.size(), then, precedence);
  return {};
}

template ApiResult<> ApiServer::generate<Shape::kCompletion>(Call&);
template ApiResult<> ApiServer::generate<Shape::kChat>(Call&);
template ApiResult<> ApiServer::generate<Shape::kResponse>(Call&);

}  // namespace moehub
