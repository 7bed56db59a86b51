#include "api/merged_choices.h"

#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "api/shapes/wording.h"

namespace moehub {
namespace {

// It keeps `top_logprobs` in order of likelihood.
using json = nlohmann::ordered_json;

constexpr std::string_view kData = "data: ";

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
  empty["delta"]["content"] = "";
  empty["logprobs"] = empty["finish_reason"] = nullptr;
  if (empty.contains("token_ids")) empty["token_ids"] = json::array();
  append_event(opening, out);
  choice["delta"].erase("role");
}

class Merger {
 public:
  Merger(std::shared_ptr<HttpExchange> client, size_t choices, size_t choices_per_prompt)
      : client_(std::move(client)), choices_per_prompt_(choices_per_prompt), parts_(choices) {}

  void respond(size_t index, const HttpResponse& response) {
    if (closed()) return;
    if (response.status != 200) return refuse_all(response);
    Part& part = parts_[index];
    part.stream_id = stream_id_in(response.headers);
    part.held = response.body;
    if (++complete_ < parts_.size()) return;
    json whole;
    for (size_t i = 0; i < parts_.size(); ++i) {
      json one = relabelled(i, json::parse(std::exchange(parts_[i].held, {})));
      count_usage(i, one["usage"]);
      if (i == 0) {
        whole = std::move(one);
      } else {
        whole["choices"].push_back(std::move(one["choices"][0]));
      }
    }
    whole["usage"] = usage();
    client_->respond({.body = whole.dump(), .headers = id_header()});
    end();
  }

  void begin_events(size_t index, const HttpHeaders& headers) {
    parts_[index].stream_id = stream_id_in(headers);
  }

  void write(size_t index, std::string_view events, bool last) {
    if (closed()) return;
    if (index < speaking_) return pass_on(index, events, last);
    parts_[index].held += events;
    parts_[index].held_last = last;
    if (!began_ && std::ranges::any_of(parts_, [](const Part& part) { return part.stream_id.empty(); }))
      return;
    if (!std::exchange(began_, true)) client_->begin_events(id_header());
    // The Python SDK needs each choice's first chunk to come after that of the one before.
    for (bool spoke = true; spoke && speaking_ < parts_.size() && !ended_; speaking_ += spoke) {
      Part& part = parts_[speaking_];
      spoke = part.held.find(kData) != std::string::npos;
      pass_on(speaking_, std::exchange(part.held, {}), part.held_last);
    }
    wake_parts();
  }

  bool backed_up(size_t index) const {
    return began_ ? index > speaking_ || client_->backed_up() : !parts_[index].stream_id.empty();
  }
  bool closed() const { return ended_ || client_->closed(); }
  void watch(size_t index, std::function<void()> on_change) {
    parts_[index].on_change = std::move(on_change);
  }

  void wake_parts() const {
    for (const Part& part : parts_) {
      if (part.on_change) part.on_change();
    }
  }

 private:
  struct Part {
    std::string stream_id;  // empty until it has begun
    std::string held;       // until its turn
    bool held_last = false;
    std::function<void()> on_change;
  };

  // One choice's id would lead a client to a part of its answer, so it is told to ask again instead.
  void refuse_all(HttpResponse refusal) {
    std::erase_if(refusal.headers, [](const auto& header) { return header.first == "X-Stream-Id"; });
    json body = json::parse(refusal.body);
    body["error"]["resumable"] = false;
    if (body["error"]["code"] == "outcome_unknown") body["error"]["code"] = "unavailable";
    refusal.body = body.dump();
    client_->respond(refusal);
    end();
  }

  void pass_on(size_t index, std::string_view events, bool last) {
    std::string out;
    bool failed = false;
    while (!events.empty()) {
      const std::string_view event = events.substr(0, events.find("\n\n") + 2);
      events.remove_prefix(event.size());
      if (event == kDoneEvent) continue;
      if (!event.starts_with(kData)) {
        out += event;
        continue;
      }
      json chunk = json::parse(event.substr(kData.size()));
      failed = chunk.contains("error");
      if (!failed) chunk = relabelled(index, std::move(chunk));
      if (!failed && chunk["choices"].empty()) {
        count_usage(index, chunk["usage"]);
        usage_chunk_ = std::move(chunk);
      } else {
        if (!failed && index > 0) append_role_apart(chunk, out);
        append_event(chunk, out);
      }
    }
    const bool all_complete = last && !failed && ++complete_ == parts_.size();
    if (all_complete && !usage_chunk_.is_null()) {
      usage_chunk_["usage"] = usage();
      append_event(usage_chunk_, out);
    }
    if (all_complete) out += kDoneEvent;
    client_->write(out, failed || all_complete);
    if (failed || all_complete) end();
  }

  json relabelled(size_t index, json object) const {
    const std::string id = object["id"];
    object["id"] = id.substr(0, id.find('-') + 1) + parts_[0].stream_id;
    for (json& choice : object["choices"])
      choice.update({{"index", index}, {"stream_id", parts_[index].stream_id}});
    return object;
  }

  void count_usage(size_t index, const json& usage) {
    if (index % choices_per_prompt_ == 0) prompt_tokens_ += usage["prompt_tokens"].get<uint64_t>();
    completion_tokens_ += usage["completion_tokens"].get<uint64_t>();
  }

  json usage() const {
    return {{"prompt_tokens", prompt_tokens_},
            {"completion_tokens", completion_tokens_},
            {"total_tokens", prompt_tokens_ + completion_tokens_}};
  }

  HttpHeaders id_header() const {
    std::string ids;
    for (const Part& part : parts_) ids += (ids.empty() ? "" : ",") + part.stream_id;
    return {{"X-Stream-Id", ids}};
  }

  // The connection may now serve another request, and the parts still reading must let go.
  void end() {
    ended_ = true;
    wake_parts();
  }

  const std::shared_ptr<HttpExchange> client_;
  const size_t choices_per_prompt_;
  std::vector<Part> parts_;
  size_t speaking_ = 0;  // the parts before this one have sent a chunk
  size_t complete_ = 0;
  bool began_ = false;
  bool ended_ = false;
  uint64_t prompt_tokens_ = 0;
  uint64_t completion_tokens_ = 0;
  json usage_chunk_;
};

class ChoiceExchange final : public HttpExchange {
 public:
  ChoiceExchange(std::shared_ptr<Merger> merger, size_t index) : merger_(std::move(merger)), index_(index) {}

  void respond(const HttpResponse& response) override { merger_->respond(index_, response); }
  void begin_events(const HttpHeaders& headers) override { merger_->begin_events(index_, headers); }
  void write(std::string_view events, bool last) override { merger_->write(index_, events, last); }
  bool backed_up() const override { return merger_->backed_up(index_); }
  bool closed() const override { return merger_->closed(); }
  void watch(std::function<void()> on_change) override { merger_->watch(index_, std::move(on_change)); }

 private:
  const std::shared_ptr<Merger> merger_;
  const size_t index_;
};

}  // namespace

std::vector<std::shared_ptr<HttpExchange>> merge_choices(std::shared_ptr<HttpExchange> client, size_t choices,
                                                         size_t choices_per_prompt) {
  HttpExchange& watched = *client;
  const auto merger = std::make_shared<Merger>(std::move(client), choices, choices_per_prompt);
  watched.watch([weak = std::weak_ptr(merger)] {
    if (const auto alive = weak.lock()) alive->wake_parts();
  });
  std::vector<std::shared_ptr<HttpExchange>> exchanges;
  exchanges.reserve(choices);
  for (size_t i = 0; i < choices; ++i) exchanges.push_back(std::make_shared<ChoiceExchange>(merger, i));
  return exchanges;
}

}  // namespace moehub
