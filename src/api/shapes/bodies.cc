#include "api/shapes/bodies.h"

#include <algorithm>
#include <set>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "api/shapes/choices.h"
#include "api/shapes/earlier_releases.h"
#include "api/shapes/naming.h"
#include "api/shapes/unsupported.h"
#include "base/answer_layout.h"
#include "text/chat_prompt.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr size_t kMaxMetadataBytes = 16 << 10;
// No context limits what /tokenize is given, and SentencePiece takes 250 bytes for each.
constexpr size_t kMaxTokenizedBytes = 4 << 20;
// With `store` false: long enough for a client to resume after a coordinator's failure.
constexpr Micros kUnstoredRetention = 60 * kSecond;

ApiError bad_request(const RequestError& error) { return {400, error.code, error.message, error.field}; }

Parsed<const json*> require(const json& body, std::string_view field) {
  if (const json* value = find_field(body, field)) return value;
  return refuse_field(field, "missing_required_parameter", "is required");
}

// `neutral` is the one value, besides null, that changes nothing.
Parsed<> refuse_unless_neutral(const json& body, const char* pointer, const json& neutral = nullptr) {
  const json::json_pointer path(pointer);
  if (!body.contains(path) || body[path].is_null() || body[path] == neutral) return {};
  std::string field = pointer + 1;
  std::ranges::replace(field, '/', '.');
  return refuse_field(field, "unsupported_parameter", "is not supported");
}

// What a body is read against.
struct Served {
  const Tokenizer& tokenizer;
  TokenLimits limits;
  int64_t now_s = 0;  // as in Chat
  uint32_t answer_room = 1;
};

Parsed<std::vector<Token>> parse_messages(const json& body, const Served& served) {
  return refuse_unless_neutral(body, "/add_generation_prompt", true)
      .and_then([&] { return refuse_unless_neutral(body, "/continue_final_message", false); })
      .and_then([&] { return refuse_unless_neutral(body, "/chat_template"); })
      .and_then([&] { return require(body, "messages"); })
      .and_then([&](const json* messages) { return parse_turns(*messages, "messages"); })
      .and_then([&](std::vector<Turn> turns) {
        return encode_chat({std::move(turns), "messages", served.now_s, &body.at("messages")}, body,
                           served.tokenizer, served.limits);
      });
}

Parsed<ParsedGeneration> parse_chat(const json& body, const Served& served) {
  return parse_messages(body, served).and_then([&](std::vector<Token> prompt) {
    return parse_generation(body, std::move(prompt), served.tokenizer, served.limits,
                            {"messages", "max_completion_tokens"});
  });
}

bool truncates(const json& body) { return body.value("truncation", json()) == "auto"; }

bool is_too_long(const Parsed<ParsedGeneration>& parsed) {
  return !parsed && parsed.error().code == "context_length_exceeded";
}

Parsed<ParsedGeneration> parse_response(const json& body, const Served& served, const Recalled& recalled,
                                        Presentation& presentation) {
  const json* instructions = find_field(body, "instructions");
  if (instructions != nullptr && !instructions->is_string()) {
    return refuse_field("instructions", "invalid_type", "must be a string");
  }
  const Parsed<std::vector<Turn>> all = conversation_of(body, recalled);
  if (!all) return tl::unexpected(all.error());
  const auto parse_from = [&](size_t first) {
    std::vector<Turn> turns(all->begin() + first, all->end());
    if (served.tokenizer.is_from_checkpoint()) presentation.turns = turns;
    if (instructions != nullptr) turns.insert(turns.begin(), {"system", *instructions});
    return refuse_details_in(body, turns, served.tokenizer)
        .and_then([&] {
          return encode_chat({std::move(turns), "input", served.now_s}, body, served.tokenizer,
                             served.limits);
        })
        .and_then([&](std::vector<Token> prompt) {
          return parse_generation(body, std::move(prompt), served.tokenizer, served.limits,
                                  {"input", "max_output_tokens"});
        });
  };
  Parsed<ParsedGeneration> whole = parse_from(0);
  const auto lacks_room = [&](const Parsed<ParsedGeneration>& parsed) {
    return is_too_long(parsed) ||
           (parsed && !limits_answer(body) && parsed->generation.max_tokens < served.answer_room);
  };
  if (!truncates(body) || !lacks_room(whole)) return whole;
  // Templates expect a conversation to begin with the user.
  std::vector<size_t> starts;
  for (size_t i = 1; i < all->size(); ++i) {
    if ((*all)[i].role == "user") starts.push_back(i);
  }
  if (starts.empty()) return whole;
  // The last turn stays, even if it leaves less room.
  return parse_from(*std::partition_point(starts.begin(), starts.end() - 1,
                                          [&](size_t first) { return lacks_room(parse_from(first)); }));
}

Parsed<std::string> parse_echoed(const json& body, const json& defaults) {
  json echoed{{"instructions", nullptr},
              {"previous_response_id", nullptr},
              {"metadata", json::object()},
              {"temperature", defaults.value("temperature", json(1))},
              {"top_p", defaults.value("top_p", json(1))}};
  for (const auto& item : echoed.items()) {
    if (const json* given = find_field(body, item.key())) item.value() = *given;
  }
  if (const json& metadata = echoed["metadata"];
      !metadata.is_object() || metadata.dump().size() > kMaxMetadataBytes) {
    return refuse_field("metadata", "invalid_value",
                        fmt::format("must be an object of at most {} bytes", kMaxMetadataBytes));
  }
  if (truncates(body)) echoed["truncation"] = "auto";
  return echoed.dump();
}

// Fills in how the answer is to be delivered and worded.
Parsed<> parse_delivery(const json& body, const Served& served, Submission& submission,
                        Presentation& presentation) {
  const json* given_options = find_field(body, "stream_options");
  const json options = given_options != nullptr ? *given_options : json::object();
  if (!options.is_object()) return refuse_field("stream_options", "invalid_type", "must be an object");
  struct Flag {
    const json& object;
    const char* field;
    bool& value;
  };
  for (const auto& [object, field, value] :
       {Flag{body, "stream", submission.streamed}, Flag{body, "background", submission.request.background},
        Flag{body, "return_token_ids", presentation.token_ids},
        Flag{options, "include_usage", presentation.final_usage},
        Flag{options, "continuous_usage_stats", presentation.running_usage}}) {
    const Parsed<bool> flag = parse_flag(object, field);
    if (!flag) return tl::unexpected(flag.error());
    value = *flag;
  }
  const Parsed<bool> store = find_field(body, "store") != nullptr ? parse_flag(body, "store") : true;
  if (!store) return tl::unexpected(store.error());
  if (!*store) submission.request.retention = kUnstoredRetention;
  if (presentation.shape != Shape::kResponse) return {};
  if (!*store && submission.request.background && !submission.streamed) {
    return refuse_field("store", "invalid_value",
                        "must be true for a background response that is not streamed");
  }
  return parse_echoed(body, served.tokenizer.default_settings()).map([&](std::string echoed) {
    presentation.echoed = std::move(echoed);
  });
}

// Attempts that differ only in spelling share an id and a seed, unless a template tells them apart.
void take_names(std::vector<Submission>& choices, const std::vector<Submission>& respelt) {
  for (size_t i = 0; i < choices.size(); ++i) {
    Generation& generation = choices[i].request.generation;
    if (generation.prompt != respelt.at(i).request.generation.prompt) continue;
    choices[i].id = respelt[i].id;
    generation.sampling.seed = respelt[i].request.generation.sampling.seed;
  }
}

void mark_choices(std::vector<Submission>& choices, uint64_t attempt) {
  std::set<StreamId> ids;
  for (size_t i = 0; i < choices.size(); ++i) {
    Submission& choice = choices[i];
    choice.digest = digest_of_choice(attempt, i);
    if (ids.insert(choice.id).second) continue;
    choice.unmarked.ids.push_back(choice.id);
    choice.id = name_duplicate(choice.id, i);
  }
}

}  // namespace

ApiResult<json> BodyParser::parse_for_our_model(const std::string& text) const {
  ApiResult<json> body = parse_request_body(text).map_error(bad_request);
  const json* model = body ? find_field(*body, "model") : nullptr;
  if (model == nullptr || *model == options_.model.name) return body;
  if (!model->is_string()) return refuse(400, "invalid_type", "`model` must be a string", "model");
  return refuse(404, "model_not_found",
                fmt::format("`model` must be {}, the one served here", options_.model.name), "model");
}

ApiResult<Order> BodyParser::order(Shape shape, const HttpRequest& request, OwnerId owner, Micros wall,
                                   const Recalled& recalled) const {
  ApiResult<json> body = parse_for_our_model(request.body);
  if (!body) return tl::unexpected(body.error());
  const std::string key(request.header("idempotency-key"));
  const uint32_t answer_room = std::min(kDefaultMaxTokens, options_.model.context_limit / 2);
  if (key.empty()) return order_of(std::move(*body), shape, key, owner, wall, recalled, answer_room);
  const uint64_t digest = digest_of_attempt(owner, key, shape, *body);
  std::vector<json> earlier_bodies = as_earlier_releases_read(*body, shape);
  std::optional<json> respelt = respelt_for_naming(*body, shape);
  if (respelt) earlier_bodies.push_back(*body);
  ApiResult<Order> order = order_of(std::move(*body), shape, key, owner, wall, recalled, answer_room);
  if (!order) return order;
  if (respelt) {
    const ApiResult<Order> named =
        order_of(std::move(*respelt), shape, key, owner, wall, recalled, answer_room);
    if (named) take_names(order->choices, named->choices);
  }
  for (Submission& choice : order->choices)
    choice.unmarked = {.key_seconds = seconds_in_key(key), .model_fingerprint = options_.model_fingerprint};
  mark_choices(order->choices, digest);
  for (json& earlier_body : earlier_bodies) {
    const ApiResult<Order> earlier =
        order_of(std::move(earlier_body), shape, key, owner, wall, recalled, kEarlierAnswerRoom);
    for (size_t i = 0; earlier && i < earlier->choices.size(); ++i)
      order->choices.at(i).unmarked.ids.push_back(earlier->choices[i].id);
  }
  return order;
}

ApiResult<Order> BodyParser::order_of(json body, Shape shape, const std::string& key, OwnerId owner,
                                      Micros wall, const Recalled& recalled, uint32_t answer_room) const {
  Parsed<Choices> choices =
      refuse_unsupported_in(shape, body).and_then([&] { return take_choices(body, shape); });
  if (!choices) return tl::unexpected(bad_request(choices.error()));
  if (shape == Shape::kResponse && recalled.empty()) {
    Parsed<std::vector<Mention>> mentions = mentions_in(body);
    if (!mentions) return tl::unexpected(bad_request(mentions.error()));
    if (!mentions->empty()) return Order{.mentions = std::move(*mentions)};
  }
  // An id fixes its tokens, so attempts with one key must make one prompt, on whatever day they arrive.
  const Served served{tokenizer_, options_.model, key.empty() ? wall / kSecond : seconds_in_key(key),
                      answer_room};
  Order order{.choices_per_prompt = choices->per_prompt};
  uint64_t score_words = 0;
  for (size_t i = 0; i < std::max<size_t>(choices->prompts.size(), 1); ++i) {
    if (!choices->prompts.empty()) body["prompt"] = std::move(choices->prompts[i]);
    Presentation presentation{.shape = shape};
    auto parsed = shape == Shape::kCompletion ? parse_completion(body, tokenizer_, served.limits)
                  : shape == Shape::kChat     ? parse_chat(body, served)
                                              : parse_response(body, served, recalled, presentation);
    if (!parsed) return tl::unexpected(bad_request(parsed.error()));
    score_words += choices->per_prompt * score_words_of(parsed->generation);
    if (score_words > AnswerLayout::kMaxWords) {
      return refuse(
          400, "invalid_value",
          "`logprobs` covers too many tokens in all choices together; lower `max_tokens` or send fewer",
          "logprobs");
    }
    Submission first{.request = {std::move(parsed->generation), owner, options_.model_fingerprint},
                     .idempotent = !key.empty()};
    const Parsed<> delivery = parse_delivery(body, served, first, presentation);
    if (!delivery) return tl::unexpected(bad_request(delivery.error()));
    for (size_t sample = 0; sample < choices->per_prompt; ++sample) {
      Submission& choice = order.choices.emplace_back(first);
      // With no seed given, this only makes the hashes of an Idempotency-Key differ. Naming draws the real
      // one.
      choice.request.generation.sampling.seed += parsed->seed_given ? sample : order.choices.size() - 1;
      choice.id = key.empty() ? name_at_random(choice.request, presentation, parsed->seed_given, wall)
                              : name_by_key(choice.request, presentation, parsed->seed_given, key, wall);
      add_made_with(made_with_, choice.request.presentation);
    }
  }
  return order;
}

ApiResult<std::string> BodyParser::tokenize(const std::string& text, Micros wall) const {
  const auto encode = [&](const json& body) -> Parsed<std::vector<Token>> {
    if (find_field(body, "messages") != nullptr)
      return parse_messages(body, {tokenizer_, options_.model, wall / kSecond});
    return require(body, "prompt").and_then([this](const json* prompt) -> Parsed<std::vector<Token>> {
      if (!prompt->is_string()) return refuse_field("prompt", "invalid_type", "must be a string");
      const auto& prompt_text = prompt->get_ref<const std::string&>();
      if (prompt_text.size() > kMaxTokenizedBytes)
        return refuse_field("prompt", "invalid_value",
                            fmt::format("may have at most {} bytes", kMaxTokenizedBytes));
      return tokenizer_.encode(prompt_text);
    });
  };
  return parse_for_our_model(text)
      .and_then([&](const json& body) { return encode(body).map_error(bad_request); })
      .map([this](const std::vector<Token>& tokens) {
        return json_text(
            {{"tokens", tokens}, {"count", tokens.size()}, {"max_model_len", options_.model.context_limit}});
      });
}

ApiResult<std::string> BodyParser::detokenize(const std::string& text, Micros /*wall*/) const {
  return parse_for_our_model(text)
      .and_then([this](const json& body) {
        return require(body, "tokens")
            .and_then([this](const json* list) { return parse_token_ids(*list, "tokens", options_.model); })
            .map_error(bad_request);
      })
      .map([this](const std::vector<Token>& tokens) {
        return json_text({{"prompt", tokenizer_.decode(tokens)}});
      });
}

}  // namespace moehub
