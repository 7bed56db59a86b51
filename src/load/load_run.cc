#include "load/load_run.h"

#include <cmath>
#include <deque>
#include <numbers>
#include <thread>
#include <unordered_map>

#include "base/files.h"
#include "load/dialogue.h"
#include "load/run_clock.h"
#include "load/stream_client.h"

namespace moehub {
namespace {

constexpr size_t kAuditorsPerThread = 48;
constexpr Micros kTurnPoll = 20 * kMillisecond;  // only lengthens the pause before the next turn

}  // namespace

// One thread's share of the clients, with its own figures and transcripts.
class LoadRun::Thread {
 public:
  Thread(LoadRun& run, uint32_t number)
      : run_(run),
        options_(run.options_),
        number_(number),
        random_(run.traffic_.seed + number),
        meter_(run.state_),
        loop_(std::in_place, run.target_) {
    for (uint32_t user = number; user < options_.users; user += options_.threads) loop_->spawn(be_user(user));
    if (options_.visitors_per_second > 0) loop_->spawn(send_steady_visitors());
    if (options_.burst_size > number) loop_->spawn(send_bursts());
    thread_ = std::jthread([this] {
      loop_->run();
      ended_at = run_time();
    });
  }

  void note_fault(const FaultNotice& fault) {
    loop_->post([this, fault] { meter_.on_fault(fault); });
  }

  void hang_up() {
    loop_->post([this] { loop_->hang_up_all(); });
  }

  void start_audit() {
    loop_.emplace(run_.target_);
    for (size_t i = 0; i < kAuditorsPerThread; ++i) loop_->spawn(be_auditor(i));
    thread_ = std::jthread([this] { loop_->run(); });
  }

  const Figures& join() {
    if (thread_.joinable()) thread_.join();
    return meter_.figures();
  }

  std::atomic<Micros> ended_at = kNever;
  std::vector<Transcript> kept;

 private:
  asio::awaitable<void> be_user(uint32_t user) {
    StreamClient client(*loop_, options_, run_.state_, meter_, user);
    co_await client.pause(options_.ramp * user / options_.users);
    if (run_.traffic_.has_dialogues()) co_return co_await hold_dialogues(client, user);
    JobSource source(run_.traffic_, user);
    // Multiples of the golden ratio spread evenly, whatever the number of users and their starting order.
    const bool out_of_step = options_.out_of_step && user < options_.users - options_.excess_users;
    double progress = out_of_step ? std::fmod(user * std::numbers::phi, 1) : 0;
    while (wants_more()) co_await ask_next(client, source, std::exchange(progress, 0));
  }

  asio::awaitable<void> be_visitor() {
    const uint64_t user = options_.users + number_ + options_.threads * visitors_++;
    StreamClient client(*loop_, options_, run_.state_, meter_, user);
    JobSource source(run_.visitor_traffic_, user);
    co_await ask_next(client, source, 0);
  }

  asio::awaitable<void> hold_dialogues(StreamClient& client, uint32_t user) {
    Dialogue dialogue(run_.traffic_, user);
    while (wants_more()) {
      DialogueTurn turn = dialogue.next();
      co_await wait_until(run_time() + turn.pause);
      std::vector<std::vector<Token>> answers(turn.jobs.size());
      size_t unanswered = turn.jobs.size();
      std::deque<StreamClient> others;
      for (size_t i = 0; i < turn.jobs.size(); ++i) {
        StreamClient& asker =
            i == 0 ? client
                   : others.emplace_back(*loop_, options_, run_.state_, meter_, options_.users + user + i);
        loop_->spawn(ask_in_turn(asker, std::move(turn.jobs[i]), answers[i], unanswered));
      }
      while (unanswered > 0) co_await loop_->sleep(kTurnPoll);  // NOLINT(bugprone-infinite-loop)
      dialogue.answered(answers);
    }
  }

  asio::awaitable<void> ask_in_turn(StreamClient& client, ClientJob job, std::vector<Token>& answer,
                                    size_t& unanswered) {
    if (wants_more() && take_number()) co_await ask(client, std::move(job), answer);
    --unanswered;
  }

  asio::awaitable<void> ask_next(StreamClient& client, JobSource& source, double progress) {
    const std::optional<uint64_t> number = take_number();
    if (!number) co_return;
    ClientJob job = source.next(*number, run_time() - run_.started_, progress);
    std::vector<Token> answer;
    co_await ask(client, std::move(job), answer);
    if (!answer.empty()) source.answered(answer);
  }

  // Fills in `answer` if it is complete.
  asio::awaitable<void> ask(StreamClient& client, ClientJob job, std::vector<Token>& answer) {
    Transcript transcript{.job = std::move(job)};
    co_await client.ask(transcript);
    if (transcript.complete) answer = transcript.answer;
    const bool refused = transcript.answer.empty() && !transcript.stream;
    keep(std::move(transcript));
    if (refused) co_await client.pause(100 * kMillisecond);
  }

  // The next request's, unless the run has made all of its requests.
  std::optional<uint64_t> take_number() {
    const uint64_t number = run_.state_.next_job++;
    return options_.requests > 0 && number >= options_.requests ? std::nullopt : std::optional(number);
  }

  asio::awaitable<void> send_steady_visitors() {
    std::exponential_distribution wait(options_.visitors_per_second / options_.threads);
    for (Micros next = run_time(); wants_more(); next += from_seconds(wait(random_)))
      co_await send_visitor_at(next);
  }

  asio::awaitable<void> send_bursts() {
    for (Micros burst = run_.started_ + options_.ramp; wants_more(); burst += options_.burst_period) {
      for (uint32_t i = number_; i < options_.burst_size; i += options_.threads) {
        co_await send_visitor_at(burst + kSecond * i / options_.burst_size);
      }
    }
  }

  asio::awaitable<void> send_visitor_at(Micros time) {
    co_await wait_until(time);
    if (wants_more()) loop_->spawn(be_visitor());
  }

  asio::awaitable<void> wait_until(Micros time) {
    while (wants_more() && run_time() < time)
      co_await loop_->sleep(std::min(time - run_time(), 100 * kMillisecond));
  }

  bool wants_more() const {
    return run_time() < run_.state_.stop_at &&
           (options_.requests == 0 || run_.state_.next_job < options_.requests);
  }

  asio::awaitable<void> be_auditor(uint64_t number) {
    RunState unmeasured;
    Meter meter(unmeasured);
    StreamClient client(*loop_, options_, unmeasured, meter, number);
    while (next_audit_ < kept.size()) {
      Transcript& transcript = kept[next_audit_++];
      if (transcript.stream) co_await client.audit(transcript);
      transcript.answer = {};
    }
  }

  // A reservoir sample, so that a long run's memory is flat.
  void keep(Transcript&& transcript) {
    if (options_.kept_answers != kEveryAnswer && transcript.answer.empty()) return;
    ++seen_;
    if (kept.size() < options_.kept_answers) {
      kept.push_back(std::move(transcript));
    } else if (const size_t slot = random_() % seen_; slot < kept.size()) {
      kept[slot] = std::move(transcript);
    }
  }

  LoadRun& run_;
  const ClientOptions& options_;
  uint32_t number_;
  std::mt19937_64 random_;
  uint64_t visitors_ = 0;
  uint64_t seen_ = 0;
  size_t next_audit_ = 0;
  Meter meter_;
  std::optional<ClientLoop> loop_;
  std::jthread thread_;
};

LoadRun::LoadRun(Target target, TrafficMix traffic, const ClientOptions& options, Micros measure_from)
    : target_(std::move(target)),
      traffic_(std::move(traffic)),
      visitor_traffic_(traffic_),
      options_(options),
      state_{.measure_from = measure_from},
      started_(run_time()) {
  visitor_traffic_.max_tokens = std::min(options.visitor_max_tokens, traffic_.max_tokens);
  raise_descriptor_limit();
  for (uint32_t i = 0; i < options.threads; ++i) threads_.push_back(std::make_unique<Thread>(*this, i));
}

LoadRun::~LoadRun() {
  if (state_.stop_at == kNever) finish();
}

bool LoadRun::done() const {
  return std::ranges::all_of(threads_, [](const auto& thread) { return thread->ended_at != kNever; });
}

void LoadRun::note_fault(const FaultNotice& fault) {
  for (const auto& thread : threads_) thread->note_fault(fault);
}

Figures LoadRun::finish() {
  state_.stop_at = run_time();
  for (const auto& thread : threads_) thread->hang_up();
  Figures figures{.begin = std::min<Micros>(state_.measure_from, state_.stop_at), .users = options_.users};
  Micros last_answer_at = 0;
  for (const auto& thread : threads_) {
    figures.merge(thread->join());
    last_answer_at = std::max<Micros>(last_answer_at, thread->ended_at);
  }
  figures.end = std::min<Micros>(last_answer_at, state_.stop_at);
  return figures;
}

void LoadRun::audit() {
  for (const auto& thread : threads_) thread->start_audit();
  for (const auto& thread : threads_) thread->join();
  audited_ = true;
}

History LoadRun::take_history() {
  History history{.audited = audited_};
  std::unordered_map<std::string, uint32_t> numbers;
  for (const auto& thread : threads_) {
    for (Transcript& transcript : std::exchange(thread->kept, {})) {
      const auto [entry, added] = numbers.try_emplace(transcript.job.body, history.requests.size());
      if (added) history.requests.push_back(std::move(transcript.job.body));
      for (Exchange& exchange : transcript.exchanges) {
        exchange.request = entry->second;
        history.exchanges.push_back(std::move(exchange));
      }
    }
  }
  return history;
}

}  // namespace moehub
