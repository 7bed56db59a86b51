#include "groups/trip.h"

#include <algorithm>

namespace moehub {

using enum RequestStage;

Trip::Trip(StreamOrder order, KeyClues clues)
    : order_(std::move(order)),
      reader_(std::visit([](const auto& one) { return one.reader; }, order_)),
      id_(std::visit([](const auto& one) { return one.id; }, order_)),
      has_key_(has<Submit>() && unopened()->idempotent),
      stage_(kInLine),
      search_{std::move(clues), has<Submit>() ? unopened()->key.epoch : 0} {}

void Trip::note_wait(Micros waited, bool may_displace_mirrors) {
  auto& submit = std::get<Submit>(order_);
  submit.queued_for = waited;
  submit.may_displace_mirrors = may_displace_mirrors;
}

void Trip::limit_age(Micros most, Micros now) {
  Micros& age = std::get<Submit>(order_).age;
  age = std::min(most, age + now - std::min(std::exchange(aged_at_, now), now));
}

void Trip::count_sleep(Micros slept) {
  if (Submit* submit = std::get_if<Submit>(&order_)) submit->age += slept;
  if (search_.began_at != kNever) search_.began_at -= slept;
}

void Trip::read_again(OwnerId owner) {
  const Attach* before = std::get_if<Attach>(&order_);
  order_ = Attach{.reader = reader_,
                  .id = id_,
                  .owner = owner,
                  .last_token = before ? before->last_token : LastToken::kAtOnce};
}

void Trip::begin_round(const Chooser& chooser, Micros now, uint64_t claimant) {
  wait_in_line();
  ++rounds_;
  aged_at_ = std::min(aged_at_, now);
  const bool goes_on = has<Attach>() && std::get<Attach>(order_).last_token == LastToken::kReleased;
  round_ = {.delivered = goes_on ? round_.delivered : 0, .progress_at = now};
  Submit* submit = std::get_if<Submit>(&order_);
  if (submit == nullptr) return stage_.enter(kSent);
  submit->boots_mark.reset();
  if (submit->key.digest == 0) return stage_.enter(kSent);
  begin_search(chooser, now, claimant);
}

// Rivals could each hold some claims for ever, so one that has met another only looks until it meets none.
void Trip::begin_search(const Chooser& chooser, Micros now, uint64_t claimant) {
  // It keeps its own id if the keys' groups change while it waits, and must not save another attempt's.
  id_ = unopened()->id;
  search_.only_reads = false;
  uint32_t& epoch = std::get<Submit>(order_).key.epoch;
  epoch = is_misplaced(chooser) ? key_epoch_of({id_.group()}, search_.catalogue)
                                : chooser.key_epoch(search_.catalogue);
  search_.groups = chooser.groups_to_search(id_, epoch);
  if (is_misplaced(chooser)) widen_search(chooser, {.other_groups = chooser.table().key_holders});
  if (round_.left_a_copy) leave_claim();
  const bool withdrew = std::exchange(search_.withdraws, search_.has_rival || search_.clues.only_joins);
  // Otherwise it renews its claim. One that was withdrawn is never made again, since messages can be late.
  if (!search_.withdraws && (withdrew || search_.claimed_through.empty())) {
    search_.claimed_through.clear();
    search_.claimant = claimant;
  }
  search_.began_at = now;
  round_.tried.clear();
  search_.asked = 0;
  search_.may_be_unmarked = search_.is_taken = search_.has_rival = false;
  search_.joined.reset();
  stage_.enter(kSearching);
}

void Trip::send(Transport& transport, const Addressee& to, Micros now) {
  ++attempt_;
  round_.sent_at = now;
  const Address address = Address::of(round_.control);
  Submit* submit = std::get_if<Submit>(&order_);
  if (stage_ == kSearching) {
    const std::pair through(round_.control, group());
    if (!search_.withdraws && std::ranges::count(search_.claimed_through, through) == 0)
      search_.claimed_through.push_back(through);
    return transport.send(address, FindKeyed{wire_id(), query_for(group())});
  }
  if (stage_ == kHeld) stage_.enter(kSent);
  if (submit != nullptr && !saves())
    return transport.send(address, Attach{wire_id(), id_, submit->request.owner, submit->up_to_date,
                                          to.failed, /*passive=*/false, submit->last_token});
  if (submit != nullptr) {
    submit->age += now - std::exchange(aged_at_, now);
    // A coordinator that wakes from a freeze may act on this after another has.
    submit->idempotent = !is_only_copy() || !to.is_own;
    submit->only_copy = is_only_copy() && !to.is_own;
    if (submit->only_copy) submit->boots_mark = to.boots_mark;
  }
  const auto send = [&](auto& order) {
    order.reader = wire_id();
    if constexpr (requires { order.sent_wall; })
      order.sent_wall = std::max<Micros>(to.wall - search_overdue_by(now), 0);
    if constexpr (requires { order.failed; }) order.failed = to.failed;
    transport.send(address, order);
  };
  std::visit(send, order_);
}

KeyQuery Trip::query_for(GroupId group) const {
  const Submit& submit = *unopened();
  KeyQuery query{.owner = submit.request.owner,
                 .id = submit.id.in_group(group),
                 .digest = submit.key.digest,
                 .unmarked = search_.clues.unmarked,
                 .epoch = submit.key.epoch,
                 .groups = search_.groups,
                 .claimant = search_.claimant,
                 .withdraws = search_.withdraws,
                 .key_hash = submit.key.key_hash,
                 .unsalted_digest = submit.key.unsalted_digest};
  for (StreamId& id : query.unmarked.ids) id = id.in_group(group);
  return query;
}

// No answer is awaited, since a claim that stays only lapses later.
void Trip::withdraw_claim(Transport& transport) {
  if (is_unanswered()) leave_claim();
  for (const auto& [coordinator, group] : std::exchange(search_.claimed_through, {})) {
    ++attempt_;
    FindKeyed withdrawal{wire_id(), query_for(group)};
    withdrawal.query.withdraws = true;
    transport.send(Address::of(coordinator), withdrawal);
  }
}

void Trip::count_time_queued(Micros now) {
  if (has<Submit>() && stage_ != kSearching) std::get<Submit>(order_).queued_for += now - round_.sent_at;
}

void Trip::move_to(GroupId group) {
  round_.left.push_back(id_.group());
  round_.tried.clear();
  id_ = std::get<Submit>(order_).id = id_.in_group(group);
}

void Trip::widen_search(const Chooser& chooser, const KeyedFound& answer) {
  const auto add = [this](GroupId group) {
    if (std::ranges::count(search_.groups, group) == 0) search_.groups.push_back(group);
  };
  // The table may have gained a group since the search began.
  std::ranges::for_each(chooser.groups_to_search(id_, unopened()->key.epoch), add);
  for (const GroupNews& news : chooser.table().groups) {
    // A group that has only just been given the key is up.
    if ((answer.epochs_differ && news.fresh()) || std::ranges::count(answer.other_groups, news.group) > 0)
      add(news.group);
  }
}

Trip::Finding Trip::on_searched(const GroupTable& table, const KeyedFound& answer) {
  round_.tried.clear();
  search_.may_be_unmarked |= answer.may_be_unmarked;
  search_.is_taken |= answer.is_taken;
  search_.has_rival |= answer.has_rival;
  if (!search_.joined) search_.joined = answer.joined;
  if (!answer.id && ++search_.asked < search_.groups.size()) return Finding::kGoOn;
  search_.asked = 0;
  if (!answer.id && !table.is_whole_for(round_.progress_at)) return Finding::kGroupsUnknown;
  if (const std::optional<StreamId> found = answer.id ? answer.id : search_.joined) {
    id_ = *found;
    search_.began_at = kNever;
    // It may be one member's stray, which a Submit would revive beside the key's stream.
    search_.only_reads = search_.is_taken || search_.has_rival || search_.withdraws;
    if (search_.clues.only_looks) return Finding::kNothingToJoin;
  } else if (search_.is_taken) {
    return search_.clues.only_joins ? Finding::kNothingToJoin : Finding::kKeyReused;
  } else if (search_.clues.only_joins) {
    return search_.has_rival && !search_.clues.only_looks ? Finding::kMustWait : Finding::kNothingToJoin;
  } else if (search_.may_be_unmarked) {
    return Finding::kMayBeUnmarked;
  } else if (search_.has_rival || search_.withdraws) {
    return Finding::kMustWait;
  }
  stage_.enter(kSent);
  return Finding::kGoOn;
}

void Trip::on_opened(const Request& shown, Micros now) {
  if (first_deadline_wall_ == kNever)
    first_deadline_wall_ = std::max(shown.deadline_wall, shown.created_wall);
  stage_.enter(kReading);
  leave_claim();
  may_be_saved_ = true;
  round_.progress_at = now;
  drop_request();
}

// Every attempt reads from index 0.
bool Trip::on_delivered(Delivered& delivered) {
  std::vector<Token>& tokens = delivered.tokens;
  if (delivered.first_index < round_.delivered) {
    const size_t repeated = round_.delivered - delivered.first_index;
    if (repeated >= tokens.size()) return false;
    tokens.erase(tokens.begin(), tokens.begin() + repeated);
    delivered.first_index = round_.delivered;
  }
  round_.delivered += tokens.size();
  round_.tried.assign(1, round_.control);
  delivered.reader = reader_;
  return true;
}

void Trip::on_refused(Refused& refused) {
  const bool says_unsaved = refused.why == Refusal::kUnavailable || refused.why == Refusal::kOverloaded;
  round_.lacked_room = refused.why == Refusal::kOverloaded;
  // A flex request may wait on for many rounds after the one that left a copy.
  const bool left_one_earlier = may_be_saved_ && saves() && unopened()->request.precedence.flex;
  if (says_unsaved && (round_.left_a_copy || left_one_earlier) && (saves() || ends_a_stream()))
    refused.why = Refusal::kOutcomeUnknown;
  refused.never_fits &= !round_.may_fit && !round_.left_a_copy;
  refused.reader = reader_;
  may_be_saved_ |= refused.why == Refusal::kOutcomeUnknown;
  const bool is_final = refused.why == Refusal::kNotFound || refused.why == Refusal::kWrongModel ||
                        refused.why == Refusal::kKeyReused;
  stage_.enter(may_be_saved_ && !is_final ? kInterrupted : kOver);
  if (has<Submit>()) note_wait(0, false);
}

void Trip::leave(RequestStage stage) {
  leave_claim();
  if (is_under_way()) stage_.enter(stage);
  drop_request();
}

void Trip::drop_request() {
  if (const Submit* submit = unopened())
    order_ = Attach{.reader = reader_,
                    .id = id_,
                    .owner = submit->request.owner,
                    .up_to_date = submit->up_to_date && !saves(),
                    .last_token = submit->last_token};
}

}  // namespace moehub
