#include "api/requests/choice_list.h"

#include <algorithm>

#include <fmt/core.h>

#include "api/requests/merged_choices.h"
#include "base/probe.h"
#include "protocol/time_limits.h"

namespace moehub {
namespace {

// Each takes up to a few seconds.
constexpr uint32_t kTriesToCharge = 3;

// No client waits for this. If it fails, a removal of the model waits until the first choice has expired.
void tell_that_list_is_whole(RequestLane& lane, const Reading& clients, const StreamId& first,
                             uint32_t tries_left) {
  lane.run_errand(clients, ListBegan{.id = first, .owner = clients.caller->owner(), .is_keyed = true},
                  [&lane, clients, first, tries_left](bool saved) {
                    if (!saved && tries_left > 1)
                      tell_that_list_is_whole(lane, clients, first, tries_left - 1);
                  });
}

}  // namespace

ChoiceList::ChoiceList(RequestLane& lane, std::vector<Reading>& readings, Order& order, FindSaved find_saved)
    : lane_(lane),
      streamed_(order.choices[0].streamed),
      keyed_(order.choices[0].idempotent),
      find_saved_(std::move(find_saved)),
      line_(readings.size()) {
  const auto exchanges =
      merge_choices(readings[0].exchange, readings.size(), order.choices_per_prompt, charge_);
  const auto whole = streamed_ ? nullptr : std::make_shared<WholeChoices>(WholeChoices{readings.size()});
  // Unless it is flex, a streamed list begins or is refused within one stall timeout and the last attempt's
  // waits. The choices of any other may run one after another, each until its deadline.
  const HttpLimits& limits = lane.http_limits();
  const bool is_hurried = streamed_ && !order.choices[0].request.precedence.flex;
  const Micros refusable_for =
      is_hurried
          ? limits.stall_timeout + std::max(limits.stall_timeout, limits.queue_timeout) + kLongestHoldUp
          : std::ssize(readings) * (limits.deadline + limits.queue_timeout + kLongestHoldUp);
  // A retry needs every choice.
  const bool may_outlast_a_choice =
      std::min(order.choices[0].request.retention, limits.retention) < limits.deadline;
  for (size_t i = 0; i < readings.size(); ++i) {
    readings[i].ends_with_its_list = keyed_ && !streamed_ && may_outlast_a_choice;
    readings[i].exchange = exchanges[i];
    readings[i].whole_choices = whole;
    readings[i].is_one_of_several = true;
    if (!keyed_) order.choices[i].request.refusable_for = refusable_for;
    order.choices[i].request.needs_verdict = !keyed_;
  }
}

size_t ChoiceList::index_of(const OpenRequest& choice) const {
  return std::ranges::find(choices_, &choice) - choices_.begin();
}

void ChoiceList::add(OpenRequest& choice) {
  choices_.push_back(&choice);
  if (keyed_ && choices_.size() > 1) return;
  line_.on_asked(choices_.size() - 1);
  choice.send();
}

std::vector<OpenRequest*> ChoiceList::wake_all() {
  std::vector<OpenRequest*> present = choices_;
  std::erase(present, nullptr);
  for (OpenRequest* choice : present) choice->item().wake();
  return present;
}

// Its siblings may take any time, and a coordinator refuses a request that is older than a stream's life.
void ChoiceList::limit_age(OpenRequest& choice) const {
  const HttpLimits& limits = lane_.http_limits();
  const Micros longest_round = limits.queue_timeout + kLongestHoldUp;
  choice.trip().limit_age(
      limits.deadline + std::clamp<Micros>(limits.retention - longest_round, 0, kNever - limits.deadline),
      lane_.clock.now());
}

void ChoiceList::ask_again(std::optional<size_t> index) {
  OpenRequest* choice = index ? choices_[*index] : nullptr;
  if (choice == nullptr) return;
  choice->item().wake();
  if (!choice->trip().has<Submit>()) return;
  line_.on_asked(*index);
  limit_age(*choice);
  if (streamed_) {
    choice->trip().note_wait(lane_.clock.now() - choice->reading().submitted_at,
                             line_.is_alone(lane_.streams_in_cluster));
  }
  choice->send();
}

void ChoiceList::on_opened(OpenRequest& choice) {
  const Reading& reading = choice.reading();
  // It reads again, for its slot's sake.
  if (!opened_.emplace(index_of(choice), reading.id).second) return;
  ask_again(line_.on_opened());
  for (size_t i = 1; keyed_ && opened_.size() == 1 && i < choices_.size(); ++i) ask_again(i);
  if (opened_.size() < choices_.size()) return;
  if (keyed_) {
    tell_that_list_is_whole(lane_, {.caller = reading.caller, .key = reading.key}, opened_.at(0),
                            kTriesToCharge);
    return on_charged();
  }
  uncharged_ = opened_.size();
  charge_->may_be_saved = true;
  for (const auto& [index, id] : opened_) charge(id, kTriesToCharge);
}

void ChoiceList::charge(const StreamId& id, uint32_t tries_left) {
  const auto any = std::ranges::find_if(choices_, std::identity());
  if (any == choices_.end() || tries_left == 0) return end_uncharged();
  const Reading& reading = (*any)->reading();
  lane_.run_errand(reading, ListBegan{.id = id, .owner = reading.caller->owner()},
                   [list = shared_from_this(), id, tries_left](bool saved) {
                     if (!saved) return list->charge(id, tries_left - 1);
                     if (--list->uncharged_ == 0) list->on_charged();
                   });
}

void ChoiceList::on_charged() {
  for (const auto& [index, id] : opened_) charge_->ids += (index == 0 ? "" : ",") + id.to_string();
  wake_all();
}

void ChoiceList::end_uncharged() {
  for (OpenRequest* choice : wake_all()) {
    lane_.relay.detach(choice->trip(), /*with_grace=*/false);
    choice->lease().end({503, "outcome_unknown",
                         "no majority of coordinators saved in time that these choices began; they have been "
                         "stopped, and may be charged"});
  }
}

void ChoiceList::on_ended(OpenRequest& choice, Finish finish) {
  if (is_complete(finish)) {
    on_computed(index_of(choice));
  } else if (holds_failures()) {
    hold_failure(error_of(finish, choice.reading().id));
  } else {
    refuse_for_good(choice.reading(), error_of(finish, choice.reading().id));
  }
  const std::shared_ptr<WholeChoices>& whole = choice.reading().whole_choices;
  if (whole && whole->unfinished == 1) wake_all();
}

// An earlier attempt may have saved the other choices, and the client needs their ids to erase them.
void ChoiceList::hold_failure(const ApiError& error) {
  if (!failure_) {
    failure_ = error;
    failure_held_until_ = lane_.clock.now() + kLongestHoldUp;
  }
  fail_if_due();
}

void ChoiceList::fail_if_due() {
  if (!failure_held_until_) return;
  const auto may_yet_open = [](OpenRequest* choice) {
    return choice != nullptr && choice->trip().has<Submit>() &&
           choice->trip().stage() != RequestStage::kInLine;
  };
  if (lane_.clock.now() >= *failure_held_until_ || std::ranges::none_of(choices_, may_yet_open))
    refuse(failure_.value());
}

void ChoiceList::on_held_back(OpenRequest& choice, Micros wait) {
  choice.trip().wait_in_line();
  choice.reading().slot.reset();
  held_back_until_[index_of(choice)] = lane_.clock.now() + wait;
  on_computed(index_of(choice));
}

void ChoiceList::on_computed(size_t index) {
  if (computed_.insert(index).second) ask_again(line_.on_ended());
  if (computed_.size() < choices_.size()) return;
  for (OpenRequest* choice : wake_all()) release_if_due(*choice);
}

void ChoiceList::release_if_due(OpenRequest& choice) {
  fail_if_due();
  if (held_back_until_.empty() || choice.trip().stage() != RequestStage::kInLine || choice.reply().answered())
    return;
  const auto held = held_back_until_.find(index_of(choice));
  if (held == held_back_until_.end()) return;
  if (computed_.size() < choices_.size() && lane_.clock.now() < held->second) return;
  held_back_until_.erase(held);
  choice.trip().release_last_token();
  choice.send();
}

bool ChoiceList::on_refused(OpenRequest& choice, const Refused& refused, const ApiError& error) {
  const bool is_unopened = choice.trip().has<Submit>();
  if (refused.why != Refusal::kNotFound && refused.why != Refusal::kWrongModel)
    return (is_unopened && waits_in_line(choice, refused)) || refuse(error);
  if (!is_unopened || refused.why != Refusal::kNotFound || !holds_failures())
    return refuse_for_good(choice.reading(), error);
  choice.trip().wait_in_line();
  hold_failure(error);
  return true;
}

// No retry would get further, so this error must name the saved choices that have not opened too.
bool ChoiceList::refuse_for_good(const Reading& clients, const ApiError& error) {
  if (!refuse(error)) return false;
  for (size_t i = 0; find_saved_ && i < choices_.size(); ++i) {
    if (opened_.contains(i)) continue;
    ++charge_->searches_left;
    find_saved_(i, clients, [charge = charge_](const ApiResult<std::optional<StreamId>>& id) {
      if (!id) charge->failed_search = id.error();
      if (id && *id) charge->ids_left_saved.insert((*id)->to_string());
      if (--charge->searches_left == 0 && charge->send_refusal) std::exchange(charge->send_refusal, {})();
    });
  }
  return true;
}

bool ChoiceList::waits_in_line(OpenRequest& choice, const Refused& refused) {
  // A choice that left a silent coordinator for a full one has an unknown outcome.
  const bool may_lack_room = refused.why == Refusal::kOverloaded || refused.why == Refusal::kOutcomeUnknown;
  if (!may_lack_room || refused.never_fits) return false;
  // A streamed answer begins only once all its choices have, so its client waits in silence.
  const Micros waited = lane_.clock.now() - choice.reading().submitted_at;
  if (streamed_ && waited >= lane_.http_limits().stall_timeout) return false;
  if (streamed_ && refused.why == Refusal::kOutcomeUnknown && !line_.any_running()) return false;
  const size_t index = index_of(choice);
  const ChoiceLine::Next next = line_.on_overloaded(index);
  if (next == ChoiceLine::Next::kGiveUp) return false;
  choice.trip().wait_in_line();
  if (next == ChoiceLine::Next::kAskAgain) ask_again(index);
  return true;
}

// It stays a 429: others' streams or a passing fault may be what made the choices slow.
ApiError ChoiceList::explain_lack_of_room(ApiError error) const {
  if (!streamed_ || !line_.any_running()) return error;
  error.message = fmt::format(
      "a streamed answer needs all its {} choices to begin within {:g} s, but only {} ran at once, because "
      "{}; "
      "ask for fewer choices or tokens, or do not stream",
      choices_.size(), static_cast<double>(lane_.http_limits().stall_timeout) / kSecond, line_.most_running(),
      error.message);
  return error;
}

// True if a choice was not yet acknowledged, so that the answer had not begun and now never will. What is
// saved stays only if it has a key, for a retry.
bool ChoiceList::refuse(const ApiError& error) {
  failure_held_until_.reset();
  const std::vector<OpenRequest*> choices = wake_all();
  const auto unopened =
      std::ranges::find_if(choices, [](OpenRequest* one) { return one->trip().has<Submit>(); });
  if (unopened == choices.end()) return false;
  const std::shared_ptr<Origin>& origin = (*unopened)->reading().origin;
  if ((error.code == "overloaded" || error.code == "unavailable") && origin && origin->is_outdated()) {
    origin->order_again(withdraw());
    return true;
  }
  const ApiError refusal = error.code == "overloaded" ? explain_lack_of_room(error) : error;
  for (const auto& [index, id] : opened_) {
    if (keyed_) charge_->ids_left_saved.insert(id.to_string());
  }
  std::vector<Erase> begun = erasures();
  for (OpenRequest* choice : choices) {
    Reading& reading = choice->reading();
    if (choice->trip().has<Submit>()) choice->reply().fail(refusal);
    lane_.relay.detach(choice->trip(), /*with_grace=*/false);
    reading.slot.reset();
    lane_.key_limits.give_back(reading.caller, reading.key, 1);
  }
  erase(std::move(begun), choices.front()->reading());
  return true;
}

std::vector<KeyLimits::Slot> ChoiceList::withdraw() {
  const std::vector<OpenRequest*> choices = wake_all();
  std::vector<Erase> begun = erasures();
  std::vector<KeyLimits::Slot> slots(choices.size());
  std::ranges::transform(choices, slots.begin(), &OpenRequest::withdraw);
  erase(std::move(begun), choices.front()->reading());
  return slots;
}

std::vector<Erase> ChoiceList::erasures() const {
  std::vector<Erase> erasures;
  for (OpenRequest* choice : choices_) {
    if (keyed_ || choice == nullptr) continue;
    const Trip& trip = choice->trip();
    if (!trip.may_be_saved() && !trip.is_unanswered()) continue;
    erasures.push_back({.id = choice->reading().id,
                        .owner = choice->reading().caller->owner(),
                        .refused = true,
                        .only_if_held = !trip.may_be_saved()});
  }
  return erasures;
}

// All must have left, or the room of those that are erased would go to those that still wait.
void ChoiceList::erase(std::vector<Erase> erasures, const Reading& clients) {
  for (Erase& erasure : erasures) {
    MOEHUB_PROBE("api.refused_choice_erased");
    lane_.run_errand(clients, std::move(erasure), [](bool) {});
  }
}

}  // namespace moehub
