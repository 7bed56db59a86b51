#include "load/stream_client.h"

#include <charconv>

#include <fmt/format.h>

#include "load/event_scanner.h"
#include "load/run_clock.h"

namespace moehub {
namespace {

constexpr Micros kRetryPause = 50 * kMillisecond;
constexpr Micros kCancelTimeout = 5 * kSecond;
constexpr double kMostlyCached = 0.9;

}  // namespace

StreamClient::StreamClient(ClientLoop& loop, const ClientOptions& options, RunState& state, Meter& meter,
                           uint64_t user)
    : loop_(loop),
      options_(options),
      state_(state),
      meter_(meter),
      user_(user),
      random_(user + 1),
      connection_(loop) {}

bool StreamClient::stopping() const { return run_time() >= state_.stop_at; }

asio::awaitable<void> StreamClient::pause(Micros duration) {
  const Micros until = run_time() + duration;
  for (Micros left = duration; left > 0 && !stopping(); left = until - run_time()) co_await loop_.sleep(left);
}

asio::awaitable<void> StreamClient::ask(Transcript& transcript) {
  const ClientJob& job = transcript.job;
  timing_ = {.paced = job.mishap == Mishap::kNone || job.mishap == Mishap::kAbandon,
             .mostly_cached = state_.ideal_cache.held(loop_.target().key(job.key), job.prompt) >
                              kMostlyCached * job.prompt.size(),
             .endpoint = loop_.choose_endpoint(user_, random_()),
             .asked_at = run_time()};
  mishap_ = job.mishap;
  hopeless_ = false;
  note_progress(timing_.asked_at);
  ++meter_.figures().requests;

  Finish finish = Finish::kNone;
  while (!stopping()) {
    const bool repeat_post = !job.idempotency_key.empty() && random_() % 2 == 0;
    meter_.figures().resumes += transcript.stream.has_value();
    co_await exchange(transcript, transcript.stream && !repeat_post ? Verb::kResume : Verb::kSubmit);
    const Exchange& last = transcript.exchanges.back();
    if (last.outcome == Outcome::kEnded) finish = last.finish;
    const bool cancel_expected = job.mishap == Mishap::kCancel && mishap_ == Mishap::kNone;
    if (finish == Finish::kDeadline || finish == Finish::kDiverged ||
        (finish == Finish::kCancelled && !cancel_expected)) {
      hopeless_ = true;
    }
    if (hopeless_ || finish != Finish::kNone || stopping()) break;

    if (transcript.stream && transcript.answer.size() >= job.mishap_index && mishap_ == Mishap::kAbandon)
      break;
    if (transcript.stream && transcript.answer.size() >= job.mishap_index && mishap_ == Mishap::kReturn) {
      mishap_ = Mishap::kNone;
      co_await pause(job.absence);
      note_progress(run_time());
    }
    hopeless_ = (transcript.stream && !options_.resume) || run_time() - progress_at_ >= options_.patience;
    if (hopeless_) break;
    co_await move_on();
  }

  note_answer_computed(transcript);
  transcript.complete = !hopeless_ && is_complete(finish);
  meter_.on_answer_over(timing_, run_time(), transcript.complete);
  meter_.figures().completed += transcript.complete;
  state_.completed += transcript.complete;
  if (hopeless_) meter_.on_failure(problem_);
  note_heard();
  // Leaves the cluster idle for whatever is measured next.
  if (stopping() && transcript.stream && finish == Finish::kNone) co_await cancel(transcript);
}

asio::awaitable<void> StreamClient::audit(Transcript& transcript) {
  timing_ = {.paced = false, .endpoint = loop_.choose_endpoint(user_ + random_(), random_())};
  mishap_ = Mishap::kNone;
  hopeless_ = false;
  note_progress(run_time());
  while (true) {
    co_await exchange(transcript, Verb::kAudit);
    if (hopeless_ || transcript.exchanges.back().outcome == Outcome::kEnded) co_return;
    if (run_time() - progress_at_ >= options_.patience) co_return;
    co_await move_on();
  }
}

// At once while there are endpoints left to try, and then at a polite pace.
asio::awaitable<void> StreamClient::move_on() {
  const size_t endpoints = loop_.target().endpoints.size();
  if (retry_after_ > 0) {
    co_await pause(retry_after_ + static_cast<Micros>(random_()) % (retry_after_ / 2));
    note_progress(run_time());
  } else if (++fruitless_tries_ > std::min<size_t>(endpoints, 3)) {
    co_await pause(kRetryPause * std::min(fruitless_tries_ / 4, 5U) +
                   static_cast<Micros>(random_()) % kRetryPause);
  }
  const size_t another = timing_.endpoint + 1 + random_() % std::max<size_t>(endpoints - 1, 1);
  timing_.endpoint = loop_.choose_endpoint(another, random_());
}

asio::awaitable<void> StreamClient::exchange(Transcript& transcript, Verb verb) {
  const ClientJob& job = transcript.job;
  Exchange record{.verb = verb, .started = run_time()};
  std::string key;
  ClientRequest request{
      .endpoint = timing_.endpoint,
      .key = loop_.target().key(job.key),
      .deadline = std::min(progress_at_ + options_.patience, record.started + options_.silence_limit)};
  if (verb == Verb::kSubmit) {
    request.method = ClientMethod::kPost;
    request.path = "/v1/completions";
    request.body = job.body;
    // A run with the same seed and other options has other bodies, and a key names only one.
    if (!job.idempotency_key.empty())
      key = fmt::format("{}-{:x}", job.idempotency_key, std::hash<std::string>()(job.body));
    request.idempotency_key = key;
  } else {
    record.stream = transcript.stream;
    record.from = verb == Verb::kResume ? transcript.answer.size() : 0;
    request.path = fmt::format("/v1/streams/{}?from={}", record.stream->to_string(), record.from);
  }
  retry_after_ = 0;

  const bool answered = co_await connection_.start(request);
  if (answered) {
    if (verb == Verb::kSubmit) record.stream = StreamId::parse(connection_.header("X-Stream-Id"));
    if (connection_.status() != 200) {
      co_await read_refusal(record);
    } else if (transcript.stream && record.stream != transcript.stream) {
      problem_ = "a retry with the same Idempotency-Key got another stream";
      hopeless_ = true;
    } else {
      record.acknowledged = connection_.last_read_at();
      transcript.stream = record.stream;
      if (!job.idempotency_key.empty()) {
        for (Exchange& earlier : transcript.exchanges) earlier.stream = record.stream;
      }
      co_await read_events(transcript, record);
    }
  } else {
    note_failed_connection(record);
  }
  record.ended = timing_.broken_at = run_time();
  record.tokens.shrink_to_fit();
  transcript.exchanges.push_back(std::move(record));
}

asio::awaitable<void> StreamClient::read_refusal(Exchange& record) {
  co_await connection_.read_rest();
  const unsigned status = connection_.status();
  problem_ = fmt::format("{} {:.200}", status, connection_.body());
  record.outcome = status == 404 && record.verb != Verb::kSubmit ? Outcome::kNotFound : Outcome::kRefused;
  hopeless_ = status != 429 && status < 500;
  ++meter_.figures().refusals;
  note_heard();
  if (status == 429) {
    const std::string_view header = connection_.header("Retry-After");
    uint16_t seconds = 1;
    std::from_chars(header.begin(), header.end(), seconds);
    retry_after_ = std::max(seconds * kSecond, kRetryPause);
  }
}

asio::awaitable<void> StreamClient::read_events(Transcript& transcript, Exchange& record) {
  while (take_events(transcript, record)) {
    if (mishap_ != Mishap::kNone && transcript.stream &&
        transcript.answer.size() >= transcript.job.mishap_index) {
      if (mishap_ == Mishap::kAbandon || mishap_ == Mishap::kReturn) co_return connection_.close();
      connection_.set_deadline(kNever);
      record.read_slowly = true;
      if (std::exchange(mishap_, Mishap::kNone) == Mishap::kCancel) {
        co_await cancel(transcript);
      } else {
        co_await pause(transcript.job.absence);
      }
      note_progress(run_time());
    }
    if (connection_.complete()) {
      record.outcome = Outcome::kSilent;
      problem_ = "the response ended with neither an ending nor an error";
      hopeless_ = true;
      co_return;
    }
    if (stopping()) co_return connection_.close();
    const bool read = co_await connection_.read_more();
    if (!read) co_return note_failed_connection(record);
  }
  if (record.outcome == Outcome::kEnded) {
    co_await connection_.read_rest();
  } else {
    connection_.close();
  }
}

// False once the exchange is over.
bool StreamClient::take_events(Transcript& transcript, Exchange& record) {
  std::string_view unread = connection_.body();
  while (const std::optional<StreamEvent> event = scan_event(unread)) {
    if (event->kind == StreamEvent::Kind::kComputing) {
      note_computing();
      continue;
    }
    if (event->finish != Finish::kNone) record.finish = event->finish;
    if (event->kind == StreamEvent::Kind::kChunk) {
      const uint32_t due = record.from + record.tokens.size();
      // Other OpenAI servers, as measured for comparison, neither name streams nor number tokens.
      const bool unnumbered = !record.stream && event->finish == Finish::kNone;
      if (event->index || unnumbered)
        take_token(transcript, record, event->index.value_or(due), event->token);
      if (hopeless_) return false;
      continue;
    }
    problem_ = event->data.substr(0, 200);
    if (event->kind == StreamEvent::Kind::kError) {
      record.outcome = event->finish == Finish::kNone ? Outcome::kRefused : Outcome::kEnded;
    } else {
      hopeless_ = record.finish == Finish::kNone;
      record.outcome = hopeless_ ? Outcome::kSilent : Outcome::kEnded;
    }
    return false;
  }
  connection_.body().erase(0, connection_.body().size() - unread.size());
  return true;
}

void StreamClient::take_token(Transcript& transcript, Exchange& record, uint32_t index, Token token) {
  const Micros at = connection_.last_read_at();
  hopeless_ = index != record.from + record.tokens.size();
  record.tokens.push_back({index, token, at});
  if (hopeless_) {
    problem_ = "a token came out of order";
  } else if (index == transcript.answer.size()) {
    if (index == 0) note_prompt_computed(transcript.job);
    transcript.answer.push_back(token);
    meter_.on_token(timing_, at);
    note_progress(at);
    note_heard();
  } else if (transcript.answer[index] != token) {
    problem_ = "a token changed";
    hopeless_ = true;
  }
}

asio::awaitable<void> StreamClient::cancel(Transcript& transcript) {
  Exchange record{.verb = Verb::kCancel, .stream = transcript.stream, .started = run_time()};
  const ClientRequest request{.endpoint = loop_.choose_endpoint(random_(), random_()),
                              .method = ClientMethod::kPost,
                              .path = fmt::format("/v1/streams/{}/cancel", record.stream->to_string()),
                              .key = loop_.target().key(transcript.job.key),
                              .deadline = record.started + kCancelTimeout};
  ClientConnection connection(loop_);
  const bool answered = co_await connection.fetch(request);
  record.ended = run_time();
  if (!answered) {
    record.outcome = Outcome::kBroken;
  } else if (connection.status() == 200) {
    record.acknowledged = record.ended;
    record.outcome = Outcome::kEnded;
  } else {
    record.outcome = connection.status() == 404 ? Outcome::kNotFound : Outcome::kRefused;
  }
  transcript.exchanges.push_back(record);
  // The loop hangs up at the run's end and on a frozen coordinator. Neither must leave the stream running.
  if (!answered && connection.failure() == ClientConnection::Failure::kHungUp) co_await cancel(transcript);
}

void StreamClient::note_failed_connection(Exchange& record) {
  const Micros heard_at = std::max({record.started, progress_at_, computing_at_});
  problem_ = fmt::format("{}: {}", loop_.target().endpoints[timing_.endpoint].url, connection_.problem());
  if (connection_.failure() == ClientConnection::Failure::kBroken) {
    record.outcome = Outcome::kBroken;
    loop_.suspect(timing_.endpoint);
  } else if (connection_.failure() == ClientConnection::Failure::kDeadline &&
             run_time() - heard_at >= options_.silence_limit) {
    record.outcome = Outcome::kSilent;
    problem_ += ": the coordinator was silent";
    hopeless_ = true;
  }
}

void StreamClient::note_progress(Micros at) {
  progress_at_ = at;
  fruitless_tries_ = 0;
  connection_.set_deadline(at + std::min(options_.patience, options_.silence_limit));
}

// It is no token, so a server that says this for ever still runs out of the client's patience.
void StreamClient::note_computing() {
  computing_at_ = connection_.last_read_at();
  connection_.set_deadline(
      std::min(progress_at_ + options_.patience, computing_at_ + options_.silence_limit));
}

void StreamClient::note_prompt_computed(const ClientJob& job) {
  if (job.prompt.empty()) return;
  const size_t unheld = state_.ideal_cache.add(loop_.target().key(job.key), job.prompt);
  meter_.figures().sent_prompt_tokens += job.prompt.size();
  // A cache holds no logits, so the last position is always computed.
  meter_.figures().least_prompt_tokens += std::max<size_t>(unheld, 1);
}

void StreamClient::note_answer_computed(const Transcript& transcript) {
  if (transcript.job.prompt.empty() || transcript.answer.empty()) return;
  std::vector<Token> computed = transcript.job.prompt;
  // The last token was drawn, but never went through the model.
  computed.insert(computed.end(), transcript.answer.begin(), transcript.answer.end() - 1);
  state_.ideal_cache.add(loop_.target().key(transcript.job.key), computed);
}

void StreamClient::note_heard() {
  if (!std::exchange(heard_, true) && user_ < options_.users) ++state_.users_heard;
}

}  // namespace moehub
