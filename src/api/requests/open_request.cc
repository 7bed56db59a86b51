#include "api/requests/open_request.h"

#include "api/requests/choice_list.h"
#include "api/requests/refusals.h"
#include "base/probe.h"
#include "protocol/time_limits.h"

namespace moehub {
namespace {

// Each is held for a few seconds.
constexpr uint32_t kMostRoundsInDoubt = 4;

}  // namespace

OpenRequest::OpenRequest(RequestLane& lane, Agenda::Item item, Reading reading, Trip trip, Micros now)
    : lane_(lane),
      item_(item),
      trip_(std::move(trip)),
      reply_(std::move(reading), lane.front),
      lease_(lane, trip_, reply_, item_, now) {
  const Reading& given = reply_.reading();
  held_up_ = given.exchange->waited() + (given.submitted_at == 0 ? 0 : now - given.submitted_at);
  slept_ = lane.sleep.total_before(now - held_up_);
}

OpenRequest::~OpenRequest() {
  if (list_) list_->forget(*this);
}

void OpenRequest::join(std::shared_ptr<ChoiceList> list) {
  list_ = std::move(list);
  list_->add(*this);
}

KeyLimits::Slot OpenRequest::withdraw() {
  lane_.relay.detach(trip_, /*with_grace=*/false);
  is_withdrawn_ = true;
  item_.wake();
  reading().paid_room = nullptr;
  return std::move(reading().slot);
}

void OpenRequest::order_again() {
  reading().origin->order_again(list_ ? list_->withdraw() : std::vector{withdraw()});
}

bool OpenRequest::orders_again_if_outdated() {
  const std::shared_ptr<Origin>& origin = reading().origin;
  if ((list_ && list_->has_begun()) || trip_.may_be_saved() || !origin || !origin->is_outdated())
    return false;
  order_again();
  return true;
}

void OpenRequest::send() {
  if (trip_.rounds() > 0 && orders_again_if_outdated()) return;
  lane_.relay.begin_round(trip_);
  if (trip_.has<Submit>()) reading().id = trip_.id();
}

// Its client may have tried again elsewhere, and that stream may since have ended and been forgotten. One
// that began meanwhile is remembered until after its deadline.
bool OpenRequest::refuse_if_stale(Micros held_up) {
  held_up_ += held_up;
  if (!trip_.may_go_stale() || held_up_ <= kLongestHoldUp) return false;
  const bool is_wanted = reading().submitted_at == 0 || !reading().exchange->may_have_left();
  if (is_wanted && held_up_ <= lane_.http_limits().deadline + kLongestHoldUp) return false;
  MOEHUB_PROBE("api.held_up_for_too_long");
  lane_.relay.detach(trip_);
  reply_.fail(interruption(reply_.opened(), "this node was frozen or too busy while it held the request"));
  item_.wake();
  return true;
}

void OpenRequest::count_sleep(Micros total) {
  const Micros slept = total - std::exchange(slept_, total);
  held_up_ += slept;
  trip_.count_sleep(slept);
}

void OpenRequest::on_moved(const StreamId& id) {
  reading().id = id;
  slot_.on_moved(id);
}

void OpenRequest::on_opened(Opened opened, Micros as_of) {
  if (reading().origin) {
    const ApiResult<Origin::Next> next = reading().origin->on_opened(opened.request);
    if (next == Origin::Next::kOrderAgain) return order_again();
    reading().origin = nullptr;
    if (!next) {
      lane_.relay.detach(trip_, /*with_grace=*/false);
      return fail(next.error());
    }
  }
  const Micros now = lane_.clock.now();
  lease_.renew(as_of, now);
  lease_.note_created(opened.request.created_wall, opened.request.sources);
  slot_.on_opened(opened);
  reply_.on_opened(std::move(opened), now);
  if (list_) list_->on_opened(*this);
}

void OpenRequest::on_ended(const Ended& ended, Micros as_of) {
  const Micros now = lane_.clock.now();
  lease_.renew(as_of, now);
  if (list_) list_->on_ended(*this, ended.finish);
  reply_.on_ended(ended, now);
}

void OpenRequest::on_refused(const Refused& refused) {
  if (list_ && refused.last_token_can_wait > 0 && trip_.has<Attach>())
    return list_->on_held_back(*this, refused.last_token_can_wait);
  // A client's retry would make a second stream, and leave the first running unread.
  if (refused.why == Refusal::kOutcomeUnknown && trip_.would_run_unread() &&
      trip_.rounds() < kMostRoundsInDoubt && !reading().exchange->closed() &&
      lane_.clock.now() - reading().submitted_at <
          std::max(lane_.http_limits().stall_timeout, kLongestHoldUp + kHoldTime)) {
    MOEHUB_PROBE("api.asked_again");
    return send();
  }
  const bool found_no_place = refused.why == Refusal::kOverloaded || refused.why == Refusal::kUnavailable;
  if (found_no_place && orders_again_if_outdated()) return;
  const bool is_submitted = reading().submitted_at != 0;
  ApiError error = error_of(refused, /*is_new=*/is_submitted && !reply_.opened());
  const bool has_own_id = trip_.has<Submit>() && trip_.unopened()->id == trip_.id();
  if (refused.why == Refusal::kNotFound && has_own_id && reading().origin)
    error = reading().origin->why_it_cannot_begin().value_or(error);
  if (list_ && list_->on_refused(*this, refused, error)) return;
  if (found_no_place && is_submitted && !trip_.may_be_saved())
    lane_.key_limits.give_back(reading().caller, reading().key, 1);
  refused.why == Refusal::kNotFound&& reply_.opened() ? lease_.end(std::move(error)) : fail(std::move(error));
}

void OpenRequest::stop_waiting(const Refused& refused) {
  item_.wake();
  const ApiError error = error_of(refused, /*is_new=*/true);
  if (list_ && list_->refuse(error)) return;
  lane_.relay.detach(trip_);
  lane_.key_limits.give_back(reading().caller, reading().key, 1);
  fail(error);
}

void OpenRequest::give_up(const std::string& cause) {
  fail(interruption(reply_.opened(), cause));
  if (lease_.awaits_word() && !reply_.answered()) lease_.end(interruption(reply_.opened(), cause));
  item_.wake();
}

void OpenRequest::fail(ApiError error) {
  if (follows_cancel_)
    error.message = "the cancel is saved, but the response cannot be shown: " + error.message;
  if (trip_.would_run_unread() && trip_.may_be_saved() && error.code != "outcome_unknown")
    error = interruption(/*acknowledged=*/false, error.message);
  reply_.fail(std::move(error));
}

std::optional<HeldStream> OpenRequest::look(Micros now, Micros quiet_since) {
  reply_.send_comment_if_quiet_since(quiet_since, now);
  // Only the last reader of an exchange hears when that has been sent.
  if (reply_.answered()) item_.wake();
  slot_.look();
  if (list_) list_->release_if_due(*this);
  const std::optional<HeldStream> held = lease_.look(now);
  if (reading().caller->revoked()) {
    lease_.end({.status = 401,
                .code = "invalid_api_key",
                .message = "the API key has been revoked",
                .resumable = true});
  }
  return held;
}

bool OpenRequest::advance(Micros now, std::string& scratch, const Offload& offload) {
  using Progress = Reply::Progress;
  // A choice whose client has left may have asked for a grace before a sibling withdrew it.
  if (is_withdrawn_) return reply_.answered() && slot_.outlasts_answer(now);
  const bool has_words_to_come = reply_.opened() && !reply_.answered() && !reading().exchange->closed();
  if (has_words_to_come && lease_.awaits_word()) return true;
  if (has_words_to_come && list_ && list_->awaits_charges() && !reply_.is_cut_off()) return true;
  const Progress progress = reply_.advance(now, scratch);
  if (progress == Progress::kMoreToWrite) item_.wake();
  if (progress == Progress::kHolding) item_.wake_at(reply_.due_at());
  if (progress == Progress::kToBeWorded) {
    offload({.owner = reading().caller->owner(),
             .words_an_answer = true,
             .work = [this] { reply_.word_away(); },
             .finish =
                 [this] {
                   item_.wake();
                   reply_.come_back();
                 }});
  }
  if (progress != Progress::kDone) return true;
  lease_.on_answered();
  return slot_.outlasts_answer(now) || reading().exchange->backed_up();
}

}  // namespace moehub
