#include "api/shapes/bodies.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "api/shapes/earlier_releases.h"
#include "api/shapes/naming.h"
#include "api/shapes/unsupported.h"
#include "base/answer_layout.h"
#include "base/tagged.h"
#include "model/answer_lines.h"
#include "text/request_check.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr size_t kMaxMetadataBytes = 16 << 10;
// No context limits what /tokenize is given, and SentencePiece takes 250 bytes for each.
constexpr size_t kMaxTokenizedBytes = 4 << 20;
// With `store` false. A keyed request's id is hashed from this, and only then does it get the setting's
// value.
constexpr Micros kUnstoredRetention = 60 * kSecond;

ApiError bad_request(const RequestError& error) { return {400, error.code, error.message, error.field}; }

Parsed<const json*> require(const json& body, std::string_view field) {
  if (const json* value = find_field(body, field)) return value;
  return refuse_field(field, "missing_required_parameter", "is required");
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
  if (const json* tools = find_field(body, "tools");
      tools != nullptr && !tools->empty() && body.value("tool_choice", json()) != "none") {
    const json* choice = find_field(body, "tool_choice");
    echoed.update({{"tools", *tools},
                   {"tool_choice", choice != nullptr ? *choice : "auto"},
                   {"parallel_tool_calls", body.value("parallel_tool_calls", json()) != false}});
  }
  if (const json* type = find_path(body, "text.format.type"); type != nullptr && *type != "text")
    echoed["text"] = {{"format", body["text"]["format"]}};
  return echoed.dump();
}

Parsed<> parse_cache_salt(const json& body, Request& request) {
  const json* salt = find_field(body, "cache_salt");
  if (salt == nullptr) return {};
  if (salt->is_string()) request.cache_salt = *salt;
  if (!request.cache_salt.empty() && request.cache_salt.size() <= kMaxCacheSaltBytes) return {};
  return refuse_field("cache_salt", salt->is_string() ? "invalid_value" : "invalid_type",
                      fmt::format("must be a string of 1 to {} bytes", kMaxCacheSaltBytes));
}

// OpenAI's other tiers all mean the usual one.
Parsed<> parse_precedence(const json& body, Precedence& precedence) {
  if (const json* tier = find_field(body, "service_tier")) {
    if (!tier->is_string()) return refuse_field("service_tier", "invalid_type", "must be a string");
    precedence.flex = *tier == "flex";
  }
  const json* priority = find_field(body, "priority");
  if (priority == nullptr) return {};
  if (!priority->is_number_integer()) return refuse_field("priority", "invalid_type", "must be an integer");
  precedence.priority = static_cast<int32_t>(std::clamp<double>(*priority, INT32_MIN, INT32_MAX));
  return {};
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

// Requests with equal ids join. So an id needs more if its list is found choice by choice, or if an erasure
// follows a reference, of which it has only the text.
std::optional<uint64_t> digest_of_what_ids_lack(const Order& order, const json& body,
                                                const Recalled& recalled) {
  const std::vector<Mention> mentions = recalled.empty() ? std::vector<Mention>() : mentions_in(body).value();
  const auto is_item = [](const Mention& mention) { return mention.part != Mention::Part::kEverything; };
  if (order.choices.size() == 1 && std::ranges::none_of(mentions, is_item)) return std::nullopt;
  std::vector<StreamId> ids;
  std::ranges::transform(order.choices, std::back_inserter(ids), &Submission::id);
  std::ranges::transform(mentions, std::back_inserter(ids), &Mention::stream);
  return digest_of_ids(ids, order.choices_per_prompt);
}

// Each choice saves its own copy.
constexpr size_t kMaxSchemaBytesOfAllChoices = 3 * kMaxRequestBytes;

size_t bytes_from_schemas(const ParsedBody& parsed) {
  size_t bytes = parsed.generation.extras ? parsed.generation.extras->grammar.size() : 0;
  if (parsed.presentation.format) bytes += tagged::encode(*parsed.presentation.format).size();
  return bytes;
}

struct Posted {
  Shape shape;
  std::string_view key;  // the Idempotency-Key, or empty
  OwnerId owner;
  Micros wall;
  const Recalled& recalled;
  const ServedModel& model;
  uint64_t schemas_digest;
};

ApiResult<Order> order_of(json body, const Posted& posted, const Served& served) {
  const auto& [shape, key, owner, wall, recalled, model, schemas_digest] = posted;
  Parsed<Choices> choices =
      refuse_unsupported_in(posted.shape, body).and_then([&] { return take_choices(body, posted.shape); });
  if (!choices) return tl::unexpected(bad_request(choices.error()));
  if (shape == Shape::kResponse && recalled.empty()) {
    Parsed<std::vector<Mention>> mentions = mentions_in(body);
    if (!mentions) return tl::unexpected(bad_request(mentions.error()));
    if (!mentions->empty()) return Order{.mentions = std::move(*mentions)};
  }
  Order order{.choices_per_prompt = choices->per_prompt};
  uint64_t score_words = 0;
  size_t schema_bytes = 0;
  for (size_t i = 0; i < std::max<size_t>(choices->prompts.size(), 1); ++i) {
    if (!choices->prompts.empty()) body["prompt"] = std::move(choices->prompts[i]);
    Parsed<ParsedBody> parsed = parse_body(shape, body, served, recalled);
    if (!parsed) return tl::unexpected(bad_request(parsed.error()));
    order.tells_date = parsed->tells_date;
    score_words += choices->per_prompt * score_words_of(parsed->generation);
    if (score_words > AnswerLayout::kMaxWords) {
      return refuse(
          400, "invalid_value",
          "`logprobs` covers too many tokens in all choices together; lower `max_tokens` or send fewer",
          "logprobs");
    }
    schema_bytes += choices->per_prompt * bytes_from_schemas(*parsed);
    if (schema_bytes > kMaxSchemaBytesOfAllChoices)
      return refuse(400, "invalid_value", "`n` and the prompts make too many choices for so large a schema",
                    "n");
    Submission first{.request = {std::move(parsed->generation), owner, model.folder.fingerprint},
                     .idempotent = !key.empty()};
    Presentation& presentation = parsed->presentation;
    presentation.schemas_digest = schemas_digest;
    const Parsed<> delivery =
        parse_cache_salt(body, first.request)
            .and_then([&] { return parse_precedence(body, first.request.precedence); })
            .and_then([&] { return parse_delivery(body, served, first, presentation); });
    if (!delivery) return tl::unexpected(bad_request(delivery.error()));
    for (size_t sample = 0; sample < choices->per_prompt; ++sample) {
      Submission& choice = order.choices.emplace_back(first);
      // With no seed given, this only makes the hashes of an Idempotency-Key differ. Naming draws the real
      // one.
      choice.request.generation.sampling.seed += parsed->seed_given ? sample : order.choices.size() - 1;
      choice.id = key.empty() ? name_at_random(choice.request, presentation, parsed->seed_given, wall)
                              : name_by_key(choice.request, presentation, parsed->seed_given, key, wall);
      presentation.complete(choice.request.presentation, model.made_with);
    }
  }
  return order;
}

ApiResult<> name_as_released(Order& order, const json& body, const Posted& posted, Served served) {
  const int64_t key_seconds = seconds_in_key(posted.key);
  const bool has_own_date = order.tells_date && key_seconds == 0;
  served.now_s = key_seconds;
  served.limits = posted.model.folder.config;
  std::optional<Order> undated;
  if (has_own_date || posted.model.limits.context_is_lowered) {
    ApiResult<Order> again = order_of(body, posted, served);
    if (!again) return tl::unexpected(again.error());
    undated = std::move(*again);
  }
  std::vector<Submission>& named = undated ? undated->choices : order.choices;
  std::vector<json> earlier_bodies = as_earlier_releases_read(body, posted.shape);
  served.body_text = {};
  if (std::optional<json> respelt = respelt_for_naming(body, posted.shape)) {
    earlier_bodies.push_back(body);
    if (const ApiResult<Order> plain = order_of(std::move(*respelt), posted, served))
      take_names(named, plain->choices);
  }
  for (size_t i = 0; i < order.choices.size(); ++i) {
    Submission& choice = order.choices[i];
    const Generation& generation = named.at(i).request.generation;
    choice.id = named[i].id;
    choice.request.generation.sampling.seed = generation.sampling.seed;
    choice.request.prompt_is_dated = has_own_date && generation.prompt != choice.request.generation.prompt;
    choice.unmarked = {.key_seconds = key_seconds, .model_fingerprint = posted.model.folder.fingerprint};
  }
  served.answer_room = kEarlierAnswerRoom;
  served.agents_max_tokens = kDefaultMaxTokens;
  for (json& earlier_body : earlier_bodies) {
    const ApiResult<Order> earlier = order_of(std::move(earlier_body), posted, served);
    for (size_t i = 0; earlier && i < std::min(earlier->choices.size(), order.choices.size()); ++i)
      order.choices[i].unmarked.ids.push_back(earlier->choices[i].id);
  }
  return {};
}

ApiResult<const ServedModel*> model_named_in(const json& body, const Catalogue& models) {
  const json* name = find_field(body, "model");
  if (name == nullptr) return models.names().front().model;
  if (!name->is_string()) return refuse(400, "invalid_type", "`model` must be a string", "model");
  if (const Catalogue::Name* found = models.find(name->get_ref<const std::string&>())) return found->model;
  std::vector<std::string_view> names;
  for (const Catalogue::Name& served : models.names()) names.push_back(served.text);
  return refuse(404, "model_not_found",
                fmt::format("`model` must be {}, the {} served here", fmt::join(names, " or "),
                            names.size() == 1 ? "one" : "ones"),
                "model");
}

ApiResult<const ServedModel*> model_that_began(uint64_t fingerprint, const Catalogue& models) {
  for (const Catalogue::Entry& entry : models.entries()) {
    if (entry.takes_requests && entry.model->folder.fingerprint == fingerprint) return entry.model.get();
  }
  return refuse(409, "wrong_model",
                "the model that began this Idempotency-Key's answer is no longer served; send a new key");
}

ApiResult<Order> order_that_only_joins(json body, Shape shape, OwnerId owner, ApiError cannot_begin) {
  const Parsed<Choices> choices = take_choices(body, shape);
  if (!choices) return tl::unexpected(std::move(cannot_begin));
  const Submission choice{.request = {.owner = owner, .background = body["background"] == true},
                          .idempotent = true,
                          .streamed = body["stream"] == true,
                          .only_joins = true};
  return Order{
      .choices = std::vector(std::max<size_t>(choices->prompts.size(), 1) * choices->per_prompt, choice),
      .choices_per_prompt = choices->per_prompt,
      .cannot_begin = std::move(cannot_begin)};
}

// Calls `use` with the parsed body and the model that it is for.
template <typename Use>
auto with_body_and_model(const std::string& text, const Catalogue& models, const Use& use) {
  return parse_request_body(text).map_error(bad_request).and_then([&](json body) {
    return model_named_in(body, models).and_then([&](const ServedModel* model) { return use(body, *model); });
  });
}

}  // namespace

// No wait would help.
ApiResult<> ChoiceLimits::check(ChoiceCount count) const {
  for (const auto& [limit, of_what] :
       {std::pair{streams, "streams open at once"}, {prompts_per_minute, "prompts a minute"}}) {
    if (limit == 0 || count.in_all() <= limit) continue;
    const char* field = count.per_prompt > limit ? "n" : "prompt";
    return refuse(400, "invalid_value",
                  fmt::format("`{}` makes {} choices in all, but this key may have {} {}", field,
                              count.in_all(), limit, of_what),
                  field);
  }
  return {};
}

ApiResult<Order> BodyParser::order(Shape shape, const HttpRequest& request, OwnerId owner, Micros wall,
                                   const Recalled& recalled, const Precedent& precedent,
                                   const ChoiceLimits& limits) const {
  Parsed<json> body = parse_request_body(request.body);
  if (!body) return tl::unexpected(bad_request(body.error()));
  // Such a request is not counted against its key's rate, so it must cost little.
  if (ApiResult<> fits = limits.check(count_choices(*body, shape).value_or(ChoiceCount())); !fits)
    return Order{.over_limits = std::move(fits.error())};
  const std::string_view key = request.header("idempotency-key");
  const uint64_t schemas_digest = key.empty() ? 0 : digest_of_schemas(*body, request.body);
  const uint64_t digest = key.empty() ? 0 : digest_of_attempt(owner, key, shape, *body);
  const uint64_t unsalted = !key.empty() && find_field(*body, "cache_salt") != nullptr
                                ? digest_of_attempt(owner, key, shape, *body, /*left_out=*/"cache_salt")
                                : digest;
  // After the digest, so that attempts with and without the parameter join.
  if (request.parameter("store") == "true") body->erase("store");
  const ApiResult<const ServedModel*> chosen = precedent.model_fingerprint
                                                   ? model_that_began(*precedent.model_fingerprint, *models_)
                                                   : model_named_in(*body, *models_);
  ApiResult<Order> order = chosen.and_then([&](const ServedModel* model) {
    const Posted posted{shape, key, owner, wall, recalled, *model, schemas_digest};
    const int64_t key_seconds = seconds_in_key(key);
    const Served served{model->tokenizer, model->limits, key_seconds != 0 ? key_seconds : wall / kSecond,
                        request.body};
    if (key.empty()) return order_of(std::move(*body), posted, served);
    return order_of(*body, posted, served).and_then([&](Order parsed) {
      return name_as_released(parsed, *body, posted, served).map([&] { return std::move(parsed); });
    });
  });
  if (key.empty()) return order;
  const json name = body->value("model", json());
  if (!name.is_null() && !name.is_string()) return order;
  if (!order) order = order_that_only_joins(*body, shape, owner, std::move(order.error()));
  if (!order) return order;
  const KeyedAttempt& attempt =
      order->attempt.emplace(KeyedAttempt{name.is_null() ? "" : name.get<std::string>(), schemas_digest});
  const std::optional<uint64_t> lacked =
      order->cannot_begin ? std::nullopt : digest_of_what_ids_lack(*order, *body, recalled);
  for (size_t i = 0; i < order->choices.size(); ++i) {
    Submission& choice = order->choices[i];
    const uint64_t without_model = digest_of_choice(digest, i);
    choice.key = {.digest = digest_with_model(without_model, attempt.model),
                  .epoch = models_->digest(),
                  .key_hash = hash_of_key(owner, key, i),
                  .unsalted_digest = digest_with_model(digest_of_choice(unsalted, i), attempt.model)};
    choice.unmarked.digest_without_model = precedent.needs_model_in_digest ? 0 : without_model;
    if (!order->cannot_begin && !lacked) continue;
    choice.unmarked.ids.push_back(choice.id);
    // 0.14.0 named all of these by the whole body.
    const StreamId by_body = name_by_digest(choice.id, choice.key.unsalted_digest);
    if (lacked) choice.unmarked.ids.push_back(by_body);
    choice.id = lacked ? name_by_digest(choice.id, digest_of_choice(*lacked, i)) : by_body;
  }
  return order;
}

ApiResult<Order> BodyParser::input_to_count(const HttpRequest& request, Micros wall,
                                            const Recalled& recalled) const {
  const auto parse = [&](const json& body, const ServedModel& model) -> Parsed<Order> {
    Parsed<std::vector<Mention>> mentions =
        refuse_unsupported_in(Shape::kResponse, body).and_then([&] { return mentions_in(body); });
    if (!mentions) return tl::unexpected(mentions.error());
    if (!mentions->empty() && recalled.empty()) return Order{.mentions = std::move(*mentions)};
    Served served{model.tokenizer, model.limits, wall / kSecond, request.body};
    return parse_response_prompt(body, served, recalled).map([](std::vector<Token> prompt) {
      return Order{{{.request = {{std::move(prompt)}}}}};
    });
  };
  return with_body_and_model(request.body, *models_, [&](const json& body, const ServedModel& model) {
    return parse(body, model).map_error(bad_request);
  });
}

ApiResult<std::string> BodyParser::tokenize(const std::string& text, Micros wall) const {
  const auto encode = [&](const json& body, const ServedModel& model) -> Parsed<std::vector<Token>> {
    if (find_field(body, "messages") != nullptr)
      return parse_chat_prompt(body, {model.tokenizer, model.limits, wall / kSecond, text})
          .map([](ChatPrompt prompt) { return std::move(prompt.tokens); });
    return require(body, "prompt").and_then([&](const json* prompt) -> Parsed<std::vector<Token>> {
      if (!prompt->is_string()) return refuse_field("prompt", "invalid_type", "must be a string");
      const auto& prompt_text = prompt->get_ref<const std::string&>();
      if (prompt_text.size() > kMaxTokenizedBytes)
        return refuse_field("prompt", "invalid_value",
                            fmt::format("may have at most {} bytes", kMaxTokenizedBytes));
      std::vector<Token> ids = model.tokenizer.encode(prompt_text);
      return refuse_outdated_text(prompt_text, ids, "prompt", model.tokenizer, model.limits).map([&] {
        return std::move(ids);
      });
    });
  };
  return with_body_and_model(text, *models_, [&](const json& body, const ServedModel& model) {
    return encode(body, model).map_error(bad_request).map([&](const std::vector<Token>& tokens) {
      return json_text(
          {{"tokens", tokens}, {"count", tokens.size()}, {"max_model_len", model.limits.context_limit}});
    });
  });
}

ApiResult<std::string> BodyParser::detokenize(const std::string& text, Micros /*wall*/) const {
  return with_body_and_model(text, *models_, [](const json& body, const ServedModel& model) {
    return require(body, "tokens")
        .and_then([&](const json* list) { return parse_token_ids(*list, "tokens", model.folder.config); })
        .map_error(bad_request)
        .map([&](const std::vector<Token>& tokens) {
          return json_text({{"prompt", model.tokenizer.decode(tokens)}});
        });
  });
}

}  // namespace moehub
