#include "admin/batch_run.h"

#include <unistd.h>

#include <deque>
#include <ranges>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "admin/batch_files.h"
#include "api/shapes/wording.h"
#include "base/files.h"
#include "load/http_client.h"
#include "load/run_clock.h"
#include "text/request_fields.h"

namespace moehub {
namespace {

constexpr Micros kLookPeriod = 100 * kMillisecond;
constexpr Micros kRetryPause = kSecond;
// A connection may be dead unnoticed, and a new one joins the same stream. It is for each choice, since a
// list whose first choices have expired cannot be joined.
constexpr Micros kLongestSilence = 1800 * kSecond;
constexpr uint32_t kMostStreamsOfARequest = 10;
// As long as the cluster keeps such a stream. Until then a line that an edit has dropped can be had again.
constexpr Micros kUnstoredLife = 60 * kSecond;

enum class Next : uint8_t { kRecord, kAskAgain, kBeginAnotherStream, kStop };

struct BatchReply {
  unsigned status = 0;  // 0 if none came
  std::string body;     // or else what went wrong
};

// A response that was cut short comes as a 200. It is given the error that a completion would get.
BatchReply reply_on(ClientConnection& connection, bool answered) {
  if (!answered) return {0, connection.problem()};
  const std::optional<Finish> cut = cut_ending_of(nlohmann::json::parse(connection.body(), nullptr, false));
  if (!cut) return {connection.status(), connection.body()};
  HttpResponse error = error_of(*cut, {}).to_response();
  return {static_cast<unsigned>(error.status), std::move(error.body)};
}

Next next_after(const BatchReply& given) {
  const auto& [status, body] = given;
  if (status == 0) return Next::kAskAgain;
  if (status == 200) return Next::kRecord;
  nlohmann::json reply = nlohmann::json::parse(body, nullptr, false);
  const nlohmann::json code =
      reply.is_object() && reply["error"].is_object() ? reply["error"]["code"] : nullptr;
  if (code == "stream_not_found" || code == "deadline_exceeded" || code == "wrong_model" ||
      code == "diverged" || code == "idempotency_key_reused")
    return Next::kBeginAnotherStream;
  if (status == 408 || status == 429 || status >= 500) return Next::kAskAgain;
  return status == 401 || status == 403 || code.is_null() ? Next::kStop : Next::kRecord;
}

// With commas. A list that failed before all its choices had begun names the others in its error.
std::string ids_told_on(ClientConnection& connection) {
  if (!connection.header("X-Stream-Id").empty()) return std::string(connection.header("X-Stream-Id"));
  const nlohmann::json reply = nlohmann::json::parse(connection.body(), nullptr, false);
  const nlohmann::json* listed = find_path(reply, "error.stream_ids");
  std::string ids;
  for (const nlohmann::json& id : listed != nullptr ? *listed : nlohmann::json()) {
    if (id.is_string()) ids += (ids.empty() ? "" : ",") + id.get<std::string>();
  }
  return ids;
}

struct BatchStream {
  const BatchRequest* request = nullptr;
  uint32_t number = 0;  // among that request's streams
  std::string ids;      // of its choices, with commas; empty if the cluster has told none
};

class BatchRun {
 public:
  BatchRun(const Target& target, const BatchOptions& options, std::vector<BatchRequest> requests,
           BatchOutput output)
      : options_(options), requests_(std::move(requests)), output_(std::move(output)), loop_(target) {
    for (const BatchRequest& request : requests_) count(output_.status_of(request));
  }

  Result<> run() {
    add_clients();
    loop_.spawn(watch());
    loop_.spawn(erase_unstored());
    loop_.run();
    stop_unless(output_.sync());
    show_progress("\n");
    if (!outcome_ || refused_ == 0) return outcome_;
    return fail(fmt::format("{} of the requests were refused; their lines in {} say why", refused_,
                            options_.output.string()));
  }

 private:
  // A list's first choice begins at once and ages while the others wait, so lists must not wait behind more
  // work than single requests do.
  bool has_room_for(const BatchRequest& request) const {
    return choices_under_way_ == 0 || choices_under_way_ + request.choices <= most_choices_;
  }

  // Null if there is none, or no room for it.
  const BatchRequest* take_next() {
    while (next_ < requests_.size() && output_.status_of(requests_[next_]) != 0) ++next_;
    if (!outcome_ || next_ == requests_.size() || set_back_ > 0 || !has_room_for(requests_[next_]))
      return nullptr;
    choices_under_way_ += requests_[next_].choices;
    return &requests_[next_++];
  }

  void add_clients() {
    while (const BatchRequest* request = take_next()) loop_.spawn(be_client(request, clients_++));
  }

  asio::awaitable<void> be_client(const BatchRequest* request, size_t client) {
    ClientConnection connection(loop_);
    while (request != nullptr) {
      co_await ask(*request, connection, client);
      choices_under_way_ -= request->choices;
      request = take_next();
      add_clients();
    }
  }

  // Every attempt at a stream has the same Idempotency-Key, in this run or a later one.
  asio::awaitable<void> ask(const BatchRequest& request, ClientConnection& connection, size_t door) {
    uint32_t stream = output_.spent_streams(request) + 1;
    const uint32_t last_stream = stream + kMostStreamsOfARequest - 1;
    for (std::string ids; outcome_; ++door) {
      const std::string key = fmt::format("{}-{}", output_.id_of(request), stream);
      const ClientRequest call{loop_.choose_endpoint(door, door),
                               ClientMethod::kPost,
                               request.url + (request.is_unstored ? "?store=true" : ""),
                               request.body,
                               loop_.target().key(),
                               key,
                               run_time() + kLongestSilence * static_cast<Micros>(request.choices)};
      const uint32_t cuts = cuts_;
      const bool answered = co_await connection.fetch(call);
      if (!outcome_) break;
      if (std::string told = answered ? ids_told_on(connection) : ""; told.size() >= ids.size())
        ids = std::move(told);
      const BatchReply reply = reply_on(connection, answered);
      const Next next = next_after(reply);
      if (next == Next::kBeginAnotherStream && stream < last_stream) {
        const BatchStream spent{&request, stream++, std::exchange(ids, {})};
        co_await retire(spent, connection, door);
      } else if (next == Next::kRecord || next == Next::kBeginAnotherStream) {
        co_return record({&request, stream, ids}, reply);
      } else {
        co_await pause_or_stop(next, call, reply);
        if (reply.status == 408) co_await thin_out(request, cuts);
      }
    }
  }

  // The uploads have shared a link that is too slow for so many. All that were sent together count as one
  // sign.
  asio::awaitable<void> thin_out(const BatchRequest& request, uint32_t cuts_when_sent) {
    if (cuts_when_sent == cuts_) {
      ++cuts_;
      most_choices_ = std::max<size_t>(1, choices_under_way_ / 4);
    }
    choices_under_way_ -= request.choices;
    ++set_back_;
    while (outcome_ && !has_room_for(request)) co_await loop_.sleep(kLookPeriod);
    --set_back_;
    choices_under_way_ += request.choices;
  }

  asio::awaitable<void> pause_or_stop(Next next, const ClientRequest& call, const BatchReply& reply) {
    problem_ = fmt::format("{}: {:.200}", loop_.target().endpoints[call.endpoint].url,
                           reply.status != 0 ? fmt::format("{} {}", reply.status, reply.body) : reply.body);
    if (next == Next::kStop || run_time() - recorded_at_ > options_.patience_s * kSecond)
      co_return stop_unless(fail(problem_ + "\nThe same command goes on from here"));
    co_await loop_.sleep(kRetryPause);
  }

  void record(const BatchStream& stream, const BatchReply& reply) {
    const BatchRequest& request = *stream.request;
    stop_unless(output_.add(request, reply.status, stream.ids, reply.body));
    if (!outcome_) return;
    // A request that is refused for its body has had no stream.
    if (reply.status != 200 && reply.status != 400) stop_unless(output_.note_spent(request, stream.number));
    if (request.is_unstored && !stream.ids.empty())
      to_erase_.emplace_back(run_time() + kUnstoredLife, stream);
    count(output_.status_of(request));
    recorded_at_ = run_time();
    problem_.clear();
    // Slowly, since each step too far costs a whole timeout.
    if (done_ % 4 == 0) most_choices_ = std::min<size_t>(options_.streams, most_choices_ + request.choices);
  }

  // No later run goes back to its key, which the cluster will forget and would then take for a new request's.
  asio::awaitable<void> retire(const BatchStream& stream, ClientConnection& connection, size_t& door) {
    std::vector<std::string> ids;
    if (stream.request->is_unstored) {
      for (const auto id : stream.ids | std::views::split(',')) ids.emplace_back(id.begin(), id.end());
    }
    while (outcome_ && !ids.empty()) {
      const ClientRequest call{.endpoint = loop_.choose_endpoint(door, door),
                               .method = ClientMethod::kDelete,
                               .path = fmt::format("/v1/streams/{}?follow_ups=keep", ids.back()),
                               .key = loop_.target().key(),
                               .deadline = run_time() + kUnstoredLife};
      const bool answered = co_await connection.fetch(call);
      const BatchReply reply = reply_on(connection, answered);
      const Next next = next_after(reply);
      if (next == Next::kRecord || next == Next::kBeginAnotherStream) {
        ids.pop_back();
      } else if (outcome_) {
        ++door;
        co_await pause_or_stop(next, call, reply);
      }
    }
    if (outcome_) stop_unless(output_.note_spent(*stream.request, stream.number));
  }

  // These were sent as stored ones, or they would expire while a batch is stopped, and be charged again.
  asio::awaitable<void> erase_unstored() {
    ClientConnection connection(loop_);
    for (size_t door = 0; outcome_ && (done_ < requests_.size() || !to_erase_.empty());) {
      if (to_erase_.empty() || (done_ < requests_.size() && run_time() < to_erase_.front().first)) {
        co_await loop_.sleep(kLookPeriod);
        continue;
      }
      stop_unless(output_.sync());
      co_await retire(to_erase_.front().second, connection, door);
      to_erase_.pop_front();
    }
  }

  void count(unsigned status) {
    done_ += status != 0;
    refused_ += status != 0 && status != 200;
  }

  void stop_unless(const Result<>& result) {
    if (result || !outcome_) return;
    outcome_ = result;
    loop_.hang_up_all();
  }

  asio::awaitable<void> watch() {
    const bool is_terminal = isatty(STDERR_FILENO) != 0;
    for (Micros passed = kLookPeriod; outcome_ && done_ < requests_.size(); passed += kLookPeriod) {
      co_await loop_.sleep(kLookPeriod);
      if (passed % kSecond == 0) stop_unless(output_.sync());
      if (passed % (is_terminal ? kSecond : 10 * kSecond) == 0)
        show_progress(is_terminal && problem_.empty() ? "\r" : "\n");
    }
    problem_.clear();
  }

  void show_progress(const char* end) {
    if (options_.quiet) return;
    fmt::print(stderr, "{} of {} done, {} refused{}{}", done_, requests_.size(), refused_,
               problem_.empty() ? "" : "; trying again after " + std::exchange(problem_, {}), end);
  }

  const BatchOptions& options_;
  const std::vector<BatchRequest> requests_;
  BatchOutput output_;
  ClientLoop loop_;
  size_t most_choices_ = options_.streams;
  uint32_t cuts_ = 0;  // of that
  size_t choices_under_way_ = 0;
  size_t set_back_ = 0;  // requests that wait for room to be sent again
  size_t clients_ = 0;
  size_t next_ = 0;
  size_t done_ = 0;
  size_t refused_ = 0;
  std::deque<std::pair<Micros, BatchStream>> to_erase_;  // and from when
  Micros recorded_at_ = run_time();
  std::string problem_;  // since progress was last shown
  Result<> outcome_;
};

}  // namespace

Result<> run_batch(const Target& target, const BatchOptions& options) {
  raise_descriptor_limit();
  return read_batch(options.input).and_then([&](std::vector<BatchRequest> requests) {
    return BatchOutput::open(options.output, requests).and_then([&](BatchOutput output) {
      return BatchRun(target, options, std::move(requests), std::move(output)).run();
    });
  });
}

}  // namespace moehub
