#pragma once

#include <deque>
#include <map>
#include <random>
#include <vector>

#include "engine/actors.h"
#include "engine/detours.h"
#include "engine/prefix_keys.h"
#include "engine/start_point.h"
#include "engine/tuning.h"
#include "text/answer_text.h"

namespace moehub {

// A stream that one hub lane computes.
struct HubStream {
  enum class Phase : uint8_t {
    kLocating,         // asking the runners what they have
    kWaiting,          // for cache room or a lost span
    kQueuedForReplay,  // for a turn to compute its rows again
    kRunning,
  };

  StreamId id;
  Stamp stamp;
  OwnerId owner = 0;
  Sampling sampling;
  AnswerText answer;
  std::vector<Token> tokens;  // the prompt, then the answer so far
  uint32_t prompt_length = 0;
  uint32_t capacity = 0;
  uint32_t saved = 0;
  std::vector<PrefixKey> prefix_keys;
  uint32_t shared_prefix = 0;  // the length that other prompts have too
  bool may_have_rows = false;
  Micros started_at = 0;

  Phase phase = Phase::kWaiting;
  Micros since = 0;  // the last progress in this phase
  Micros deadline = kNever;
  uint32_t timeouts = 0;  // in a row
  bool asked_if_queued = false;
  uint32_t collisions = 0;  // times that it got part of its room and had to give that back
  bool replaying = false;
  bool has_waited = false;  // so any runner may be keeping room for it

  std::vector<Address> unanswered;
  std::vector<RunnerOffer> offers;

  Route route;
  uint32_t route_serial = 0;  // refusals of earlier steps are stale
  uint32_t start = 0;
  uint32_t confirmed = 0;  // positions that every span has
  uint32_t sent = 0;

  uint32_t made() const { return tokens.size() - prompt_length; }
  bool is_decoding() const { return made() > 0 && !replaying; }
};

// Whatever goes wrong, a stream recovers in one way: it asks the runners which rows they have, and goes on
// from the latest position that every span can take. hub.cc has the steady path and hub_recovery.cc that one.
class Hub final : public Actor {
 public:
  Hub(const EngineContext& context, const HeadWeights& head, const Tokenizer* tokenizer);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

 private:
  HubStream* find(const StreamId& id);
  void start(StartStream& start);
  std::vector<Address> room_holders(const HubStream& stream) const;
  void drop(HubStream& stream);
  void forget(HubStream& stream);
  void send_steps(HubStream& stream, Micros now);
  Micros step_timeout(const HubStream& stream) const;
  void await_steps(HubStream& stream, Micros now);
  void ask_if_queued(HubStream& stream, Micros now);
  void on_step_done(const StepDone& done);
  void make_tokens();
  TokenMade add_token(HubStream& stream, Token token, Micros now);
  void set_deadline(HubStream& stream, Micros deadline);
  Micros report(Micros now);

  void reroute(HubStream& stream, Micros now);
  void reroute_lost(Micros now);
  void locate(HubStream& stream, Micros now);
  void ask_unanswered(HubStream& stream, Micros now);
  void on_located(Address from, const Located& located);
  void on_refused(const StepRefused& refused);
  void pass_on(Step& step);
  bool give_way(HubStream& stream, uint64_t newest_driver);
  void decide(HubStream& stream, Micros now);
  void run_from(HubStream& stream, const StartPoint& start, Micros now);
  void wait(HubStream& stream, HubStream::Phase phase, Micros now);
  void release_unused(HubStream& stream, const std::vector<Address>& runners);
  void end_replay(HubStream& stream);
  void start_replays(Micros now);
  void on_deadline(HubStream& stream, Micros now);

  EngineContext context_;
  Tuning tuning_;
  const HeadWeights& head_;
  const Tokenizer* tokenizer_;
  Address control_;
  Sampler sampler_;
  Router router_;
  Detours detours_;
  std::minstd_rand random_;
  RecentPrefixes recent_prefixes_;
  std::map<StreamId, HubStream> streams_;
  std::deque<StreamId> replay_queue_;
  uint32_t replays_ = 0;
  Micros usual_step_us_ = 0;
  Micros next_deadline_ = kNever;

  HubReport report_;
  bool report_changed_ = false;
  Micros next_report_ = 0;

  // Streams whose last row has come back since the last poll, to share one reading of the head.
  std::vector<std::pair<StreamId, uint32_t>> to_sample_;  // with their lengths
  Bytes last_hiddens_;
  std::vector<Sampler::Draw> draws_;
  std::vector<Token> drawn_;

  Step step_;
  StepDone done_;
  std::vector<Address> dropped_;
};

}  // namespace moehub
