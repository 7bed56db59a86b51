#include "api/requests/merged_choices.h"

#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "api/shapes/wording.h"

namespace moehub {
namespace {

// It keeps `top_logprobs` in order of likelihood.
using json = nlohmann::ordered_json;

constexpr std::string_view kData = "data: ";
constexpr std::string_view kErrorStart = R"(data: {"error")";
// Choices are cut out of their completions as text, since parsing one with logprobs would hold up the lane.
// A quote in a string is escaped, so none of these can be mistaken for a client's text.
constexpr std::string_view kChoices = R"("choices":[)";
constexpr std::string_view kChoiceStart = R"({"index":0,)";
constexpr std::string_view kDeltaWithRole = R"("delta":{"role")";
constexpr std::string_view kUsage = R"(,"usage":{)";

// An object or a chunk, in its order.
struct CompletionText {
  explicit CompletionText(std::string_view text) {
    start = text.substr(0, text.find(kChoices) + kChoices.size());
    text.remove_prefix(start.size());
    if (text.starts_with(kChoiceStart)) {
      text.remove_prefix(kChoiceStart.size());
      choice = text.substr(0, text.rfind("}]") + 1);
    }
    rest = text.substr(choice.size());
  }

  std::string_view before_usage() const { return rest.substr(0, rest.rfind(kUsage)); }
  json usage() const {
    const std::string_view object = rest.substr(before_usage().size() + kUsage.size() - 1);
    return json::parse(object.substr(0, object.rfind('}')));
  }

  std::string_view start;
  std::string_view choice;  // after its index; empty in the chunk that has only the usage
  std::string_view rest;
};

// A count that the merged usage has only if a choice's has it.
struct UsageDetail {
  std::optional<uint64_t> in(const json& usage) const {
    if (!usage.contains(object) || !usage[object].contains(name)) return {};
    return usage[object][name].get<uint64_t>();
  }
  void add(std::optional<uint64_t> count) {
    if (count) sum = sum.value_or(0) + *count;
  }
  std::string text() const { return sum ? fmt::format(R"(,"{}":{{"{}":{}}})", object, name, *sum) : ""; }

  const char* object = nullptr;
  const char* name = nullptr;
  std::optional<uint64_t> sum;
};

const UsageDetail kCachedTokens{"prompt_tokens_details", "cached_tokens"};

std::string stream_id_in(const HttpHeaders& headers) {
  return std::string(HttpRequest{.headers = headers}.header("X-Stream-Id"));
}

void append_event(const json& chunk, std::string& out) {
  out += fmt::format("{}{}\n\n", kData, chunk.dump());
}

// The Python SDK counts the logprobs of a later choice's first chunk twice, so that chunk must have none. If
// `chunk` has both a role and logprobs, this moves the role to a chunk of its own.
void append_role_apart(json& chunk, std::string& out) {
  json& choice = chunk["choices"][0];
  if (choice["logprobs"].is_null() || !choice.contains("delta") || !choice["delta"].contains("role")) return;
  json opening = chunk;
  opening.erase("token_index");
  json& empty = opening["choices"][0];
  empty["delta"] = {{"role", "assistant"}, {"content", ""}};
  empty["logprobs"] = empty["finish_reason"] = nullptr;
  if (empty.contains("token_ids")) empty["token_ids"] = json::array();
  append_event(opening, out);
  choice["delta"].erase("role");
}

// One choice's id would lead a client to a part of its answer, so it gets them all, or is told to ask again.
HttpResponse refusal_of_list(HttpResponse refusal, const ListCharge& charge) {
  std::erase_if(refusal.headers, [](const auto& header) { return header.first == "X-Stream-Id"; });
  if (!charge.ids.empty()) {
    refusal.headers.emplace_back("X-Stream-Id", charge.ids);
    return refusal;
  }
  json body = json::parse(refusal.body);
  body["error"]["resumable"] = false;
  if (!charge.ids_left_saved.empty()) body["error"]["stream_ids"] = charge.ids_left_saved;
  if (json& code = body["error"]["code"]; code == "outcome_unknown" || code == "unavailable")
    code = charge.may_be_saved ? "outcome_unknown" : "unavailable";
  refusal.body = body.dump();
  return refusal;
}

class Merger {
 public:
  Merger(std::shared_ptr<HttpExchange> client, size_t choices, size_t choices_per_prompt,
         std::shared_ptr<ListCharge> charge)
      : client_(std::move(client)),
        choices_per_prompt_(choices_per_prompt),
        charge_(std::move(charge)),
        parts_(choices),
        speaking_(choices > choices_per_prompt ? choices : 0),
        cached_tokens_(choices / choices_per_prompt) {}

  void respond(size_t index, const HttpResponse& response) {
    if (closed()) return;
    if (response.status != 200) return refuse_all(response);
    Part& part = parts_[index];
    part.stream_id = stream_id_in(response.headers);
    part.held = response.body;
    if (++complete_ < parts_.size()) return;
    std::string whole;
    const CompletionText first(parts_[0].held);
    append_start(0, first, whole);
    for (size_t i = 0; i < parts_.size(); ++i) {
      const CompletionText one(parts_[i].held);
      count_usage(i, one.usage());
      if (i > 0) whole += ',';
      append_choice(i, one, whole);
    }
    whole.append(first.before_usage()).append(usage_and_end());
    client_->respond({.body = std::move(whole), .headers = id_header()});
    end();
  }

  void begin_events(size_t index, const HttpHeaders& headers) {
    parts_[index].stream_id = stream_id_in(headers);
  }

  void write(size_t index, std::string_view events, bool last) {
    if (closed()) return;
    if (began_) {
      // The Python SDK needs each choice's first chunk to come after that of the one before. Out of turn, a
      // part is backed up, and so writes only the error that cuts it off.
      const bool passes_turn = index == speaking_ && events.find(kData) != std::string_view::npos;
      last_written_ = index;
      pass_on(index, events, last);
      if (!passes_turn) return;
      ++speaking_;
    } else {
      if (early_error_.empty()) early_error_ = events;
      if (std::ranges::any_of(parts_, [](const Part& part) { return part.stream_id.empty(); })) return;
      began_ = true;
      client_->begin_events(id_header());
      pass_on(index, early_error_, /*last=*/false);
    }
    wake_parts();
  }

  bool backed_up(size_t index) const {
    if (closed()) return client_->backed_up();
    return began_ ? index > speaking_ || client_->backed_up() : !parts_[index].stream_id.empty();
  }
  bool closed() const { return ended_ || client_->closed(); }
  HttpExchange& client() const { return *client_; }
  void abort() {
    client_->abort();
    end();
  }
  void watch(size_t index, std::function<void()> on_change) {
    parts_[index].on_change = std::move(on_change);
  }

  // In turns, or the first choices would take all of a client that reads more slowly than they are made.
  void wake_parts() const {
    for (size_t first = last_written_ + 1, turn = 0; turn < parts_.size(); ++turn) {
      const Part& part = parts_[(first + turn) % parts_.size()];
      if (part.on_change) part.on_change();
    }
  }

 private:
  struct Part {
    std::string stream_id;  // empty until it has begun
    std::string held;       // an unstreamed answer, until all have come
    std::function<void()> on_change;
  };

  void refuse_all(const HttpResponse& refusal) {
    const auto send = [client = client_, refusal, &charge = *charge_] {
      client->respond(
          refusal_of_list(charge.failed_search ? charge.failed_search->to_response() : refusal, charge));
    };
    if (charge_->searches_left > 0) {
      charge_->send_refusal = send;
    } else {
      send();
    }
    end();
  }

  void pass_on(size_t index, std::string_view events, bool last) {
    std::string out;
    bool failed = false;
    while (!events.empty()) {
      const std::string_view event = events.substr(0, events.find("\n\n") + 2);
      events.remove_prefix(event.size());
      if (event == kDoneEvent) continue;
      failed = event.starts_with(kErrorStart);
      if (failed || !event.starts_with(kData)) {
        out += event;
      } else {
        append_chunk(index, CompletionText(event), out);
      }
    }
    const bool all_complete = last && !failed && ++complete_ == parts_.size();
    if (all_complete && !usage_chunk_.empty())
      out.append(usage_chunk_).append(usage_and_end()).append("\n\n");
    if (all_complete) out += kDoneEvent;
    client_->write(out, failed || all_complete);
    if (failed || all_complete) end();
  }

  void append_chunk(size_t index, const CompletionText& chunk, std::string& out) {
    if (chunk.choice.empty()) {
      count_usage(index, chunk.usage());
      usage_chunk_.clear();
      append_start(index, chunk, usage_chunk_);
      usage_chunk_ += chunk.before_usage();
      return;
    }
    const size_t begin = out.size();
    append_start(index, chunk, out);
    append_choice(index, chunk, out);
    out += chunk.rest;
    if (index == 0 || !chunk.choice.starts_with(kDeltaWithRole)) return;
    json opening = json::parse(std::string_view(out).substr(begin + kData.size()));
    out.resize(begin);
    append_role_apart(opening, out);
    append_event(opening, out);
  }

  // The id is not a stream's, so that nobody takes cancelling or erasing one choice for doing so to all.
  void append_start(size_t index, const CompletionText& text, std::string& out) const {
    const std::string& own_id = parts_[index].stream_id;
    const size_t id = text.start.find(own_id);
    fmt::format_to(std::back_inserter(out), "{}{}-of-{}{}", text.start.substr(0, id), parts_[0].stream_id,
                   parts_.size(), text.start.substr(id + own_id.size()));
  }

  void append_choice(size_t index, const CompletionText& text, std::string& out) const {
    fmt::format_to(std::back_inserter(out), R"({{"index":{},"stream_id":"{}",)", index,
                   parts_[index].stream_id);
    out += text.choice;
  }

  void count_usage(size_t index, const json& usage) {
    completion_tokens_ += usage["completion_tokens"].get<uint64_t>();
    reasoning_tokens_.add(reasoning_tokens_.in(usage));
    // Whichever of a prompt's choices comes first computes it, and the others find it cached.
    std::optional<uint64_t>& least = cached_tokens_[index / choices_per_prompt_];
    if (const std::optional<uint64_t> cached = kCachedTokens.in(usage))
      least = std::min(*cached, least.value_or(*cached));
    if (index % choices_per_prompt_ != 0) return;
    prompt_tokens_ += usage["prompt_tokens"].get<uint64_t>();
  }

  std::string usage_and_end() const {
    UsageDetail cached = kCachedTokens;
    for (const std::optional<uint64_t> of_prompt : cached_tokens_) cached.add(of_prompt);
    const std::string details = cached.text() + reasoning_tokens_.text();
    return fmt::format(R"({}"prompt_tokens":{},"completion_tokens":{},"total_tokens":{}{}}}}})", kUsage,
                       prompt_tokens_, completion_tokens_, prompt_tokens_ + completion_tokens_, details);
  }

  HttpHeaders id_header() const {
    std::string ids;
    for (const Part& part : parts_) ids += (ids.empty() ? "" : ",") + part.stream_id;
    return {{"X-Stream-Id", ids}};
  }

  // The connection may now serve another request, and the parts still reading must let go.
  void end() {
    ended_ = true;
    for (Part& part : parts_) std::string().swap(part.held);
    wake_parts();
  }

  const std::shared_ptr<HttpExchange> client_;
  const size_t choices_per_prompt_;
  const std::shared_ptr<ListCharge> charge_;
  std::vector<Part> parts_;
  // The parts before this one have sent a chunk. Those of several prompts take no turns, since one prompt can
  // take far longer.
  size_t speaking_;
  size_t last_written_ = 0;
  size_t complete_ = 0;
  bool began_ = false;
  std::string early_error_;  // of a part that was cut off before all had begun
  bool ended_ = false;
  uint64_t prompt_tokens_ = 0;
  uint64_t completion_tokens_ = 0;
  std::vector<std::optional<uint64_t>> cached_tokens_;  // for each prompt
  UsageDetail reasoning_tokens_{"completion_tokens_details", "reasoning_tokens"};
  std::string usage_chunk_;  // up to its usage
};

class ChoiceExchange final : public HttpExchange {
 public:
  ChoiceExchange(std::shared_ptr<Merger> merger, size_t index) : merger_(std::move(merger)), index_(index) {}

  void respond(const HttpResponse& response) override { merger_->respond(index_, response); }
  void begin_events(const HttpHeaders& headers) override { merger_->begin_events(index_, headers); }
  void write(std::string_view events, bool last) override { merger_->write(index_, events, last); }
  void abort() override { merger_->abort(); }
  // Otherwise this choice is only waiting for the others, whose errors must get through.
  // Unless its bytes may be waiting in the connection, it is enough that it writes none, and the others go
  // on.
  std::shared_ptr<void> pause() override {
    if (merger_->client().backed_up()) return merger_->client().pause();
    return closed() ? nullptr : merger_;
  }
  Micros waited() const override { return merger_->client().waited(); }
  bool may_have_left() const override { return closed() || merger_->client().may_have_left(); }
  bool backed_up() const override { return merger_->backed_up(index_); }
  bool closed() const override { return merger_->closed(); }
  void watch(std::function<void()> on_change) override { merger_->watch(index_, std::move(on_change)); }

 private:
  const std::shared_ptr<Merger> merger_;
  const size_t index_;
};

}  // namespace

std::vector<std::shared_ptr<HttpExchange>> merge_choices(std::shared_ptr<HttpExchange> client, size_t choices,
                                                         size_t choices_per_prompt,
                                                         std::shared_ptr<ListCharge> charge) {
  HttpExchange& watched = *client;
  const auto merger =
      std::make_shared<Merger>(std::move(client), choices, choices_per_prompt, std::move(charge));
  watched.watch([weak = std::weak_ptr(merger)] {
    if (const auto alive = weak.lock()) alive->wake_parts();
  });
  std::vector<std::shared_ptr<HttpExchange>> exchanges;
  exchanges.reserve(choices);
  for (size_t i = 0; i < choices; ++i) exchanges.push_back(std::make_shared<ChoiceExchange>(merger, i));
  return exchanges;
}

}  // namespace moehub
