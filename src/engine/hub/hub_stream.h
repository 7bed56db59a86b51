#pragma once

#include <memory>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/answer_layout.h"
#include "engine/guess/drafter.h"
#include "engine/hub/room_growth.h"
#include "engine/hub/start_point.h"
#include "protocol/block_names.h"
#include "protocol/driving.h"
#include "protocol/permits.h"
#include "text/answer_text.h"
#include "text/grammar/matcher.h"

namespace moehub {

// A stream that one hub lane computes.
struct HubStream {
  enum class Phase : uint8_t {
    kLocating,   // asking the runners what they have
    kWaiting,    // for cache room or a lost span
    kFollowing,  // another stream is computing its first blocks
    kRunning,
  };

  // Only Recovery uses these.
  struct Search {
    Micros since = 0;
    Micros due = kNever;
    std::vector<Address> unanswered;
    std::vector<RunnerOffer> offers;
    std::set<Address> absent;       // left its route while out of reach, and may come back with its cache
    std::set<Address> missed;       // had its rows, but were out of reach when it chose its start
    std::set<Address> reserved_at;  // until it has a route
    uint64_t rows_offered_before = 0;
    uint32_t collisions = 0;  // times that it got part of its room and had to give that back
    bool has_waited = false;  // so any runner may be keeping room for it
    Micros next_keep_alive = 0;
    bool may_have_rows = false;
    uint32_t longest_prefix = UINT32_MAX;  // that it may start from, until it has rows
    Micros move_at = kNever;               // while it is not on its track's route
    Micros move_retry = 0;
  };

  StreamId id;
  uint64_t generation_hash = 0;
  Stamp stamp;
  Phase phase = Phase::kWaiting;
  bool decoding = false;       // else its rows go in pieces
  bool awaits_saving = false;  // it is kRunAhead tokens ahead
  bool has_reader = true;
  bool trusts_saved = false;  // it began after tokens that were not doubted
  OwnerId owner = 0;
  Precedence precedence;
  uint32_t track = 0;
  uint32_t routes_version = 0;  // that its route was last compared with
  uint64_t attempt = 0;         // no other of this hub has the same
  uint32_t prompt_length = 0;
  RoomGrowth room;
  uint32_t saved_words = 0;
  uint32_t start = 0;      // of this attempt
  uint32_t confirmed = 0;  // positions that every span has
  uint32_t sent = 0;
  std::optional<uint32_t> permitted_until;  // if its runner has a Permit for its next token
  uint32_t next_permit_at = 0;              // a length of `tokens`
  uint32_t losses = 0;                      // of batches, in a row
  uint32_t setbacks = 0;                    // times since its last token that it had to compute rows again
  Micros sent_at = 0;
  Micros progress_at = 0;
  Route route;
  Sampling sampling;
  std::vector<Token> tokens;  // the prompt, then the answer so far
  // Its saved words, if they are from an earlier CacheEra. Those from `words` on are made again and compared
  // first.
  std::vector<uint32_t> doubted;
  AnswerText answer;
  AnswerLayout layout;
  uint32_t words = 0;  // of its record, saved or sent to be
  std::unique_ptr<const Extras> extras;
  std::unique_ptr<Matcher> matcher;  // if it has a grammar
  uint32_t last_mask_work = 0;
  Drafter drafter;
  float permitted_price = 0;           // of one guessed token, as its runner knows it
  std::shared_ptr<const Guess> guess;  // of its latest step, if the hub draws from that
  uint32_t borne_out = 0;              // of that step's guessed tokens, so far

  Micros created_wall = 0;
  BlockNames block_names;
  Search search;

  CacheName name() const { return {id, generation_hash}; }
  uint32_t made() const { return tokens.size() - prompt_length; }
  uint32_t saved() const { return layout.answer_tokens_in(saved_words); }
  bool is_being_checked() const { return words < doubted.size(); }
  // The first row whose hidden state is still wanted: the last, unless it is scoring.
  uint32_t wanted_row() const { return layout.position_after(words) - 1; }
  // It has tokens whose entries are still to be made: of a prompt with logprobs, or of an answer that is
  // being checked.
  bool is_scoring() const { return wanted_row() + 1 < tokens.size(); }
  // The length to which `tokens` may grow before more of them are saved.
  uint32_t run_ahead_limit() const { return prompt_length + saved() + kRunAhead; }
  uint32_t capacity() const { return room.capacity_at(tokens.size()); }
  // Its stamp then follows any that a runner may have made under a permit.
  void outdate_steps() {
    stamp.serial += permitted_until ? kMostPermittedSteps + 1 : 1;
    permitted_until.reset();
  }
  // For `count` positions from `sent`, with a new stamp. The first piece of an attempt names all blocks that
  // are known, and a decoding step those that it completes.
  Step next_step(uint32_t count) {
    ++stamp.serial;
    Step step{id, generation_hash, stamp, sent, count, capacity()};
    if (decoding ? sent / kBlockRows == (sent + count) / kBlockRows : sent != start) return step;
    block_names.extend(tokens);
    const std::vector<BlockName>& names = block_names.all();
    const uint32_t first = decoding ? sent / kBlockRows : 0;
    step.outline = {created_wall,
                    precedence.flex,
                    (prompt_length - 1) / kBlockRows,
                    first,
                    {names.begin() + first, names.end()}};
    return step;
  }
};

// Names a stream in a queue. The ticket is void once the stream has gone or begun another attempt.
struct Ticket {
  StreamId id;
  uint64_t attempt = 0;

  static Ticket of(const HubStream& stream) { return {stream.id, stream.attempt}; }
  auto operator<=>(const Ticket&) const = default;
};

class HubStreams {
 public:
  HubStream* find(const StreamId& id) const {
    const auto found = by_id_.find(id);
    return found == by_id_.end() ? nullptr : found->second.get();
  }
  HubStream* find(const Ticket& ticket) const {
    HubStream* stream = find(ticket.id);
    return stream && stream->phase == HubStream::Phase::kRunning && Ticket::of(*stream) == ticket ? stream
                                                                                                  : nullptr;
  }
  HubStream& add(HubStream stream) {
    const StreamId id = stream.id;
    return *(by_id_[id] = std::make_unique<HubStream>(std::move(stream)));
  }
  void erase(StreamId id) { by_id_.erase(id); }
  size_t size() const { return by_id_.size(); }
  // `visit` must not add or erase.
  void for_each(const auto& visit) const {
    for (const auto& [id, stream] : by_id_) visit(*stream);
  }

 private:
  boost::unordered_flat_map<StreamId, std::unique_ptr<HubStream>, std::hash<StreamId>> by_id_;
};

}  // namespace moehub
