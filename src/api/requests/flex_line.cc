#include "api/requests/flex_line.h"

#include "api/requests/choice_list.h"
#include "base/probe.h"

namespace moehub {
namespace {

// Twice what a coordinator lets in at once.
constexpr size_t kMostSent = 64;

bool is_unsaved(OpenRequest* request) {
  return request != nullptr && request->trip().has<Submit>() && request->trip().is_under_way();
}

}  // namespace

// To refuse a list that has begun would waste its finished choices, which expire before a retry gets further.
bool FlexLine::has_waited_enough(OpenRequest& request) const {
  const ChoiceList* list = request.list();
  const int64_t deadlines = list != nullptr && list->has_begun() ? list->size() : 1;
  return (lane_.clock.now() - request.reading().submitted_at) / deadlines >= lane_.http_limits().deadline;
}

bool FlexLine::keeps(OpenRequest& request, const Refused& refused) {
  const ReaderId id = request.item().id();
  sent_.erase(id);
  auto earlier = waiters_.extract(id);
  const Submit* submit = request.trip().unopened();
  if (submit == nullptr || !submit->request.precedence.flex || !request.trip().lacked_room() ||
      refused.never_fits || has_waited_enough(request)) {
    return false;
  }
  const OwnerId owner = submit->request.owner;
  QueuePlaces::Place place =
      earlier ? std::move(earlier.mapped().place) : lane_.front.flex_places.take(owner);
  if (!place) return false;
  MOEHUB_PROBE("api.flex_waited");
  waiters_[id] = {std::move(place), refused};
  by_priority_[owner].emplace(submit->request.precedence.priority, id);
  request.trip().wait_in_line();
  return true;
}

void FlexLine::on_opened(ReaderId id) {
  waiters_.erase(id);
  if (sent_.erase(id) > 0) send_next();
}

void FlexLine::send_next() {
  while (sent_.size() < kMostSent && !by_priority_.empty()) {
    auto line = by_priority_.upper_bound(last_owner_);
    if (line == by_priority_.end()) line = by_priority_.begin();
    last_owner_ = line->first;
    const ReaderId id = line->second.extract(line->second.begin()).value().second;
    if (line->second.empty()) by_priority_.erase(line);
    OpenRequest* request = find_(id);
    if (!is_unsaved(request)) continue;
    sent_.insert(id);
    if (const ChoiceList* list = request->list()) list->limit_age(*request);
    request->trip().note_wait(lane_.clock.now() - request->reading().submitted_at, false);
    request->send();
  }
}

void FlexLine::look() {
  std::erase_if(waiters_, [this](const auto& entry) {
    const auto& [id, waiter] = entry;
    OpenRequest* request = find_(id);
    if (is_unsaved(request) && !sent_.contains(id) && has_waited_enough(*request)) {
      request->stop_waiting(waiter.refusal);
    }
    return !is_unsaved(request);
  });
  std::erase_if(sent_, [this](ReaderId id) { return !waiters_.contains(id); });
  for (auto& [owner, line] : by_priority_)
    std::erase_if(line, [this](const auto& one) { return !waiters_.contains(one.second); });
  std::erase_if(by_priority_, [](const auto& line) { return line.second.empty(); });
  send_next();
}

}  // namespace moehub
