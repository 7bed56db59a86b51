// The actions that make, read and end streams.

#include <charconv>

#include <fmt/core.h>
#include <boost/algorithm/string/predicate.hpp>

#include "api/server.h"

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
        [front = front_, body = std::move(call.request.body), wall = clock_.wall()] {
          return (front->parser.*convert)(body, wall);
        },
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

template ApiResult<> ApiServer::generate<Shape::kCompletion>(Call&);
template ApiResult<> ApiServer::generate<Shape::kChat>(Call&);
template ApiResult<> ApiServer::generate<Shape::kResponse>(Call&);
template ApiResult<> ApiServer::convert_text<&BodyParser::tokenize>(Call&);
template ApiResult<> ApiServer::convert_text<&BodyParser::detokenize>(Call&);
template ApiResult<> ApiServer::cancel<Form::kWhole>(Call&);
template ApiResult<> ApiServer::cancel<Form::kEnding>(Call&);

}  // namespace moehub
