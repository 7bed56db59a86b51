#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "api/requests/choice_line.h"
#include "api/requests/merged_choices.h"
#include "api/requests/open_request.h"

namespace moehub {

// Gets all the choices of one request saved, or takes them all back. Its choices own it.
class ChoiceList : public std::enable_shared_from_this<ChoiceList> {
 public:
  // Gives the id of the stream that an attempt with this key has saved for a choice, and begins nothing.
  using FindSaved = std::function<void(size_t index, const Reading& clients, const TakeFoundStream& found)>;

  // Makes the readings, one for each choice, share their client, and marks the choices as refusable.
  // `find_saved` is empty without a key.
  ChoiceList(RequestLane& lane, std::vector<Reading>& readings, Order& order, FindSaved find_saved);

  // Sends it. With an Idempotency-Key the first choice's stream decides the model, so the rest wait for that.
  void add(OpenRequest& choice);
  void forget(const OpenRequest& choice) { choices_[index_of(choice)] = nullptr; }

  void on_opened(OpenRequest& choice);
  void on_ended(OpenRequest& choice, Finish finish);
  // It waits for the others to get as far, for that long at most.
  void on_held_back(OpenRequest& choice, Micros wait);
  // Call in each sweep.
  void release_if_due(OpenRequest& choice);
  // True if the choice now waits in line, or the whole list is refused with `error`.
  bool on_refused(OpenRequest& choice, const Refused& refused, const ApiError& error);
  bool refuse(const ApiError& error);
  // As in OpenRequest, for every choice.
  std::vector<KeyLimits::Slot> withdraw();

  // Call before a choice that has waited is sent.
  void limit_age(OpenRequest& choice) const;

  size_t size() const { return choices_.size(); }
  bool has_begun() const { return !opened_.empty(); }
  // Its client may be sent nothing until every choice is charged, or the list refused.
  bool awaits_charges() const { return uncharged_ > 0 || (failure_ && opened_.size() < choices_.size()); }

  // Then call look() a few times a second.
  bool is_streamed() const { return streamed_; }
  void look() { ask_again(line_.on_look(lane_.streams_in_cluster)); }

 private:
  size_t index_of(const OpenRequest& choice) const;
  std::vector<OpenRequest*> wake_all();
  std::vector<Erase> erasures() const;
  void erase(std::vector<Erase> erasures, const Reading& clients);
  void ask_again(std::optional<size_t> index);
  void charge(const StreamId& id, uint32_t tries_left);
  void on_charged();
  void on_computed(size_t index);
  void end_uncharged();
  bool waits_in_line(OpenRequest& choice, const Refused& refused);
  bool refuse_for_good(const Reading& clients, const ApiError& error);
  bool holds_failures() const { return keyed_ && !streamed_ && has_begun(); }
  void hold_failure(const ApiError& error);
  void fail_if_due();
  ApiError explain_lack_of_room(ApiError error) const;

  RequestLane& lane_;
  const bool streamed_;
  const bool keyed_;
  const FindSaved find_saved_;
  ChoiceLine line_;
  std::vector<OpenRequest*> choices_;  // null for one that has gone
  std::map<size_t, StreamId> opened_;  // by index
  size_t uncharged_ = 0;
  std::set<size_t> computed_;  // but perhaps for their last tokens
  std::map<size_t, Micros> held_back_until_;
  std::optional<ApiError> failure_;
  std::optional<Micros> failure_held_until_;
  const std::shared_ptr<ListCharge> charge_ = std::make_shared<ListCharge>();
};

}  // namespace moehub
