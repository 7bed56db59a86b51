#include "api/deletion.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <set>

#include <fmt/core.h>

#include "base/probe.h"

namespace moehub {
namespace {

using Step = Erase::Step;
using Ids = std::vector<StreamId>;

// Each step's callback keeps it alive.
class Deletion : public std::enable_shared_from_this<Deletion> {
 public:
  Deletion(DeleteOrder order, SendErase send, DeleteDone done)
      : order_(std::move(order)), send_(std::move(send)), done_(std::move(done)) {}

  void begin() {
    if (order_.follow_ups == FollowUps::kKeep) return erase_stream(&Deletion::finish);
    if (order_.follow_ups == FollowUps::kErase) return erase_stream(&Deletion::find_all_to_erase);
    // A bar would hold up new follow-ups in other groups, although the stream is to stay.
    unless_followed(Step::kFindFollowUps, &Deletion::bar);
  }

 private:
  using Next = void (Deletion::*)();

  void bar() { unless_followed(Step::kBarFollowUps, &Deletion::erase_while_barred); }
  void erase_while_barred() { erase_stream(&Deletion::bar_again); }
  // The first bar may have lapsed, and a follow-up that was acknowledged then must not be erased unasked.
  void bar_again() { unless_followed(Step::kBarAgain, &Deletion::erase_follow_ups); }
  void find_all_to_erase() { find(&Deletion::erase_follow_ups); }

  void unless_followed(Step step, Next next) {
    ask_every_group(step, {order_.id}, [this, next](const Ids& ids) {
      if (ids.empty()) return (this->*next)();
      MOEHUB_PROBE("api.delete_met_follow_ups");
      add_generation(ids);
      find(&Deletion::report_follow_ups);
    });
  }

  // A follow-up lists all its sources, but one that 0.9.0 or earlier saved only the last. So this goes on
  // until it finds no more.
  void find(Next next) {
    ask_every_group(Step::kFindFollowUps, generations_.back(),
                    [this, next](const Ids& ids) { add_generation(ids) ? find(next) : (this->*next)(); });
  }

  bool add_generation(const Ids& ids) {
    Ids added;
    std::ranges::copy_if(ids, std::back_inserter(added),
                         [this](const StreamId& id) { return id != order_.id && found_.insert(id).second; });
    if (!added.empty()) generations_.push_back(added);
    return !added.empty();
  }

  void erase_stream(Next next) {
    has_begun_erasing_ = true;
    send_({.id = order_.id, .owner = order_.owner}, [this, next,
                                                     self = shared_from_this()](const auto& answer) {
      if (!answer) not_found_ = answer.error();
      // What has expired can live on in its follow-ups.
      const bool goes_on = answer || (answer.error().status == 404 && order_.follow_ups == FollowUps::kErase);
      goes_on ? (this->*next)() : done_(tl::unexpected(answer.error()));
    });
  }

  // From the last generation back, so that a DELETE which is sent again still finds the way to what is left.
  // For the same reason a source's own group, where this erases it too, comes after the others.
  void erase_follow_ups() {
    if (not_found_ && found_.empty()) return done_(tl::unexpected(*not_found_));
    if (generations_.size() > 1) generations_.pop_back();  // it has none
    erase_last_generation();
  }

  void erase_last_generation() {
    const Ids sources = std::move(generations_.back());
    generations_.pop_back();
    const auto in_every_group = [this, sources] {
      ask_every_group(Step::kEraseFollowUps, sources,
                      [this](const Ids&) { generations_.empty() ? finish() : erase_last_generation(); });
    };
    if (generations_.empty()) return in_every_group();
    std::vector<Erase> orders = orders_for(Step::kEraseFollowUps, sources);
    for (Erase& order : orders)
      std::erase_if(order.sources,
                    [&](const StreamId& source) { return source.group() == order.id.group(); });
    ask(orders, [in_every_group](const Ids&) { in_every_group(); });
  }

  void report_follow_ups() { done_(Ids(found_.begin(), found_.end())); }
  void finish() { done_(Ids()); }

  std::vector<Erase> orders_for(Step step, const Ids& sources) const {
    std::vector<Erase> orders;
    orders.reserve(order_.groups.size());
    for (const GroupId group : order_.groups)
      orders.push_back(
          {.id = StreamId{}.in_group(group), .owner = order_.owner, .step = step, .sources = sources});
    return orders;
  }

  void ask_every_group(Step step, const Ids& sources, std::function<void(const Ids&)> then) {
    ask(orders_for(step, sources), std::move(then));
  }

  void ask(const std::vector<Erase>& orders, std::function<void(const Ids&)> then) {
    send_all(orders, send_, [this, then = std::move(then), self = shared_from_this()](const auto& answer) {
      answer ? then(answer->follow_ups) : done_(tl::unexpected(failure(answer.error())));
    });
  }

  ApiError failure(ApiError error) const {
    if (error.status != 503) return error;
    error.code = has_begun_erasing_ ? "outcome_unknown" : "unavailable";
    error.message =
        has_begun_erasing_
            ? fmt::format("follow-up turns may still hold a copy, so send this again: {}", error.message)
            : fmt::format(
                  "cannot tell whether follow-up turns hold a copy, so nothing was erased "
                  "(`follow_ups=keep` does not ask): {}",
                  error.message);
    return error;
  }

  const DeleteOrder order_;
  const SendErase send_;
  const DeleteDone done_;
  std::vector<Ids> generations_{{order_.id}};  // the stream, then what each search added
  std::set<StreamId> found_;
  bool has_begun_erasing_ = false;
  std::optional<ApiError> not_found_;
};

}  // namespace

void send_all(const std::vector<Erase>& orders, const SendErase& send, TakeErasure done) {
  struct Gathering {
    size_t left = 0;
    TakeErasure done;
    ApiResult<EraseAnswer> sum;
  };
  const auto gathering = std::make_shared<Gathering>(Gathering{orders.size(), std::move(done)});
  for (const Erase& order : orders) {
    send(order, [gathering](const ApiResult<EraseAnswer>& answer) {
      ApiResult<EraseAnswer>& sum = gathering->sum;
      if (!answer) sum = answer;
      if (sum) {
        sum->erased += answer->erased;
        std::ranges::copy(answer->follow_ups, std::back_inserter(sum->follow_ups));
      }
      if (--gathering->left == 0) gathering->done(std::move(sum));
    });
  }
}

void delete_stream(DeleteOrder order, SendErase send, DeleteDone done) {
  std::make_shared<Deletion>(std::move(order), std::move(send), std::move(done))->begin();
}

}  // namespace moehub
