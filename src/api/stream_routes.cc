// The actions that read and end streams, and convert text.

#include <charconv>

#include <fmt/core.h>
#include <boost/algorithm/string/predicate.hpp>

#include "api/server.h"
#include "text/request_check.h"

namespace moehub {
namespace {

using Form = Reading::Form;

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

}  // namespace

template <auto convert>
ApiResult<> ApiServer::convert_text(Call& call) {
  const Reading reading{.exchange = call.exchange, .caller = call.caller, .key = call.key};
  const auto request = std::make_shared<HttpRequest>(std::move(call.request));
  const auto convert_at = [this, reading, request](Micros wall) {
    const size_t bytes = request->body.size();
    const bool may_be_costly = may_have_schema(request->body);
    offload(
        reading.exchange, reading.caller->owner(), bytes,
        [front = front_, body = std::move(request->body), wall] {
          return (front->parser().*convert)(body, wall);
        },
        [this, reading](std::string body) { readers_.respond(reading, {.body = std::move(body)}); },
        may_be_costly);
  };
  within_limits(reading, {}, 1, [=, this](const auto&) { readers_.with_time(reading, convert_at); });
  return {};
}

ApiResult<Reading> ApiServer::reading_of(const Call& call, Form form) {
  if (call.name.find(',') != std::string::npos || call.name.find("-of-") != std::string::npos) {
    return refuse(400, "invalid_value",
                  "this id stands for several choices; send each choice's `stream_id` in turn", "id");
  }
  const auto id = parse_public_id(call.name);
  if (!id) return tl::unexpected(unknown_stream());
  return Reading{.id = *id,
                 .form = form,
                 .as_response = call.request.path.starts_with("/v1/responses/"),
                 .exchange = call.exchange,
                 .caller = call.caller,
                 .key = call.key};
}

ApiResult<> ApiServer::read(Call& call, Form form, Cursor cursor) {
  return reading_of(call, form).map([&](Reading reading) {
    reading.cursor = cursor;
    // A snapshot is over at once, and must work for a caller whose background streams use up the limit.
    if (form != Form::kEvents) return readers_.attach(std::move(reading));
    within_limits(reading, {reading.id}, 0, [this, reading](std::vector<KeyLimits::Slot> slots) mutable {
      reading.slot = std::move(slots.front());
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

ApiResult<> ApiServer::get_input_items(Call& call) {
  constexpr int32_t kDefaultLimit = 20;
  const HttpRequest& request = call.request;
  const std::string_view order = request.parameter("order").value_or("desc");
  if (order != "asc" && order != "desc")
    return refuse(400, "invalid_value", "`order` must be asc or desc", "order");
  const ApiResult<int32_t> limit =
      request.parameter("limit") ? parse_parameter(request, "limit", 1) : kDefaultLimit;
  if (!limit) return tl::unexpected(limit.error());
  const ItemPage page{order == "asc", static_cast<size_t>(*limit),
                      std::string(request.parameter("after").value_or(""))};
  return reading_of(call, Form::kSnapshot).map([&](Reading reading) {
    reading.take_snapshot = [this, page, id = reading.id, caller = call.caller,
                             exchange = call.exchange](ApiResult<EarlierStream> saved) {
      if (!saved) return front_->send_error(*exchange, saved.error());
      const size_t bytes = encoded_bytes(saved->request);
      const Micros created_wall = saved->request.created_wall;
      std::vector<StreamId> sources = saved->request.sources;
      offload(
          exchange, caller->owner(), bytes,
          [page, id, tokenizer = saved->tokenizer, request = std::move(saved->request)] {
            return list_input_items(id, request, page, *tokenizer);
          },
          [this, id, exchange, caller, created_wall, sources = std::move(sources)](std::string body) {
            readers_.respond({.id = id, .exchange = exchange, .caller = caller}, {.body = std::move(body)},
                             created_wall, sources);
          });
    };
    readers_.attach(std::move(reading));
  });
}

template <Form form>
ApiResult<> ApiServer::cancel(Call& call) {
  return reading_of(call, form).map([this](Reading reading) { readers_.cancel(std::move(reading)); });
}

template ApiResult<> ApiServer::convert_text<&BodyParser::tokenize>(Call&);
template ApiResult<> ApiServer::convert_text<&BodyParser::detokenize>(Call&);
template ApiResult<> ApiServer::cancel<Form::kWhole>(Call&);
template ApiResult<> ApiServer::cancel<Form::kEnding>(Call&);

}  // namespace moehub
