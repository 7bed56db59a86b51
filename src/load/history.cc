#include "load/history.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <map>

#include <fmt/format.h>

namespace moehub {
namespace {

constexpr std::array<std::string_view, 7> kRuleNames = {"order",  "unchanged",  "reference",   "saved",
                                                        "outage", "one-ending", "never-silent"};

bool shows_ending(const Exchange& exchange) {
  return exchange.verb != Verb::kCancel && exchange.outcome == Outcome::kEnded;
}
// The stream's length, or only an upper bound on it if a resume got the ending and no token.
uint32_t end_index(const Exchange& exchange) {
  return exchange.tokens.empty() ? exchange.from : exchange.tokens.back().index + 1;
}
bool shows_length(const Exchange& exchange) {
  return shows_ending(exchange) && (exchange.from == 0 || !exchange.tokens.empty());
}

// Applies every rule to the exchanges of one stream.
class StreamCheck {
 public:
  StreamCheck(const History& history, StreamId id, const std::vector<const Exchange*>& exchanges,
              std::vector<Violation>& violations)
      : history_(history), id_(id), exchanges_(exchanges), violations_(violations) {
    for (const Exchange* exchange : exchanges_) {
      first_started_ = std::min(first_started_, exchange->started);
      acknowledged_ = std::min(acknowledged_, exchange->acknowledged);
      submitted_here_ |= exchange->verb == Verb::kSubmit;
    }
  }

  void run(const ExpectedAnswers& reference) {
    check_order();
    check_unchanged();
    if (const ExpectedAnswer* expected = reference(exchanges_.front()->request)) check_reference(*expected);
    check_saved();
    for (const Outage& outage : history_.outages) check_outage(outage);
    check_one_ending();
    check_never_silent();
  }

 private:
  template <typename... Args>
  void report(Rule rule, fmt::format_string<Args...> format, Args&&... args) {
    if (reported_.test(static_cast<size_t>(rule))) return;
    reported_.set(static_cast<size_t>(rule));
    violations_.push_back({rule, id_, fmt::format(format, std::forward<Args>(args)...)});
  }

  void check_order() {
    for (const Exchange* exchange : exchanges_) {
      uint32_t next = exchange->from;
      for (const ReceivedToken& received : exchange->tokens) {
        if (received.index != next) {
          report(Rule::kOrder, "index {} came when {} was due", received.index, next);
        }
        ++next;
      }
    }
  }

  void check_unchanged() {
    for (const Exchange* exchange : exchanges_) {
      for (const ReceivedToken& received : exchange->tokens) {
        const Token first = delivered_.try_emplace(delivered_.end(), received.index, received.token)->second;
        if (first != received.token) {
          report(Rule::kUnchanged, "index {} was both {} and {}", received.index, first, received.token);
        }
      }
    }
  }

  void check_reference(const ExpectedAnswer& expected) {
    const size_t length = expected.tokens.size();
    for (const auto& [index, token] : delivered_) {
      if (index >= length) {
        report(Rule::kReference, "index {} is past the reference's {} tokens", index, length);
      } else if (token != expected.tokens[index]) {
        report(Rule::kReference, "index {} is {}, and the reference has {}", index, token,
               expected.tokens[index]);
      }
    }
    for (const Exchange* exchange : exchanges_) {
      if (!shows_ending(*exchange)) continue;
      if (exchange->finish == Finish::kDiverged) report(Rule::kReference, "its copies diverged");
      if (!is_complete(exchange->finish)) continue;
      if (exchange->finish != expected.finish) report(Rule::kReference, "the finish reason differs");
      if (end_index(*exchange) < length) {
        report(Rule::kReference, "complete after {} tokens of {}", end_index(*exchange), length);
      }
    }
  }

  void check_saved() {
    const uint32_t delivered_count = delivered_.empty() ? 0 : delivered_.rbegin()->first + 1;
    for (const Exchange* exchange : exchanges_) {
      if (exchange->outcome == Outcome::kNotFound && exchange->started > acknowledged_ &&
          !may_have_expired(*exchange) && !may_be_erased(*exchange)) {
        report(Rule::kSaved, "acknowledged at {}, but unknown at {}", acknowledged_, exchange->ended);
      }
      if (shows_ending(*exchange) && end_index(*exchange) < delivered_count) {
        report(Rule::kSaved, "it ended at {} tokens, but {} were delivered", end_index(*exchange),
               delivered_count);
      }
    }
  }

  void check_outage(const Outage& outage) {
    if (outage.group && outage.group != id_.group()) return;
    const bool born_in_outage = submitted_here_ && first_started_ > outage.begin;
    if (born_in_outage && outage.kind == Outage::Kind::kNoMajority && acknowledged_ < outage.end) {
      report(Rule::kOutage, "acknowledged at {}, without a majority", acknowledged_);
    }
    for (const Exchange* exchange : exchanges_) {
      if (!born_in_outage && (exchange->acknowledged >= outage.begin || exchange->read_slowly)) continue;
      const Micros forbidden_from = born_in_outage ? outage.begin : outage.quiet_from;
      const auto first = std::ranges::lower_bound(exchange->tokens, forbidden_from, {}, &ReceivedToken::at);
      if (first != exchange->tokens.end() && first->at < outage.end) {
        report(Rule::kOutage, "index {} came at {}, without {} since {}", first->index, first->at,
               outage.kind == Outage::Kind::kNoMajority ? "a majority" : "a layer", outage.begin);
      }
    }
  }

  void check_one_ending() {
    const Exchange* first_ending = nullptr;
    const Exchange* first_length = nullptr;
    for (const Exchange* exchange : exchanges_) {
      if (!shows_ending(*exchange)) continue;
      if (first_ending == nullptr) first_ending = exchange;
      if (exchange->finish != first_ending->finish) report(Rule::kOneEnding, "it ended for two reasons");
      if (!shows_length(*exchange)) continue;
      if (first_length == nullptr) first_length = exchange;
      if (end_index(*exchange) != end_index(*first_length)) {
        report(Rule::kOneEnding, "it ended at both {} and {} tokens", end_index(*first_length),
               end_index(*exchange));
      }
    }
  }

  void check_never_silent() {
    bool audit_ended = false;
    for (const Exchange* exchange : exchanges_) {
      if (exchange->outcome == Outcome::kSilent) {
        report(Rule::kNeverSilent, "silence after {} tokens, until {}", end_index(*exchange),
               exchange->ended);
      }
      // An unknown stream is either allowed to be so or already reported as lost.
      audit_ended |= exchange->verb == Verb::kAudit &&
                     (exchange->outcome == Outcome::kEnded || exchange->outcome == Outcome::kNotFound);
    }
    if (history_.audited && acknowledged_ != kNever && !audit_ended) {
      report(Rule::kNeverSilent, "acknowledged, but it had no ending after the faults healed");
    }
  }

  bool may_have_expired(const Exchange& exchange) const {
    if (const auto known = history_.kept_until.find(id_); known != history_.kept_until.end())
      return exchange.ended >= known->second;
    return exchange.ended - first_started_ >= history_.retention;
  }

  bool may_be_erased(const Exchange& exchange) const {
    const auto erasure = history_.erasures.find(id_);
    return erasure != history_.erasures.end() && erasure->second <= exchange.ended;
  }

  const History& history_;
  StreamId id_;
  const std::vector<const Exchange*>& exchanges_;
  std::vector<Violation>& violations_;
  Micros first_started_ = kNever;
  Micros acknowledged_ = kNever;
  bool submitted_here_ = false;
  std::map<uint32_t, Token> delivered_;
  std::bitset<kRuleNames.size()> reported_;
};

}  // namespace

std::string_view rule_name(Rule rule) { return kRuleNames.at(static_cast<size_t>(rule)); }

std::string Violation::to_string() const {
  return fmt::format("{}: stream {}: {}", rule_name(rule), stream.to_string(), detail);
}

std::vector<Violation> check_history(const History& history, const ExpectedAnswers& reference) {
  std::vector<Violation> violations;
  std::map<StreamId, std::vector<const Exchange*>> by_stream;
  for (const Exchange& exchange : history.exchanges) {
    if (exchange.stream) {
      by_stream[*exchange.stream].push_back(&exchange);
    } else if (exchange.acknowledged != kNever) {
      violations.push_back({Rule::kSaved, {}, "acknowledged without a stream id"});
    } else if (exchange.outcome == Outcome::kSilent) {
      violations.push_back({Rule::kNeverSilent, {}, "a request was neither acknowledged nor refused"});
    }
  }
  for (const auto& [id, exchanges] : by_stream)
    StreamCheck(history, id, exchanges, violations).run(reference);
  return violations;
}

}  // namespace moehub
