#include "api/erasing/deletion.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <set>

#include <fmt/core.h>

#include "api/requests/refusals.h"
#include "base/probe.h"

namespace moehub {
namespace {

using Step = Erase::Step;
using Ids = std::vector<StreamId>;

// The orders that are under way keep it alive.
class Deletion : public std::enable_shared_from_this<Deletion> {
 public:
  Deletion(DeleteOrder order, SendErase send, DeleteDone done)
      : order_(std::move(order)), send_(std::move(send)), done_(std::move(done)) {}

  void begin() {
    if (order_.follow_ups == FollowUps::kRefuse) return look_around();
    sender()({.id = order_.id, .owner = order_.owner, .step = Step::kTakeDate}, [this](const auto& answer) {
      if (!answer) return done_(tl::unexpected(answer.error()));
      valid_until_wall_ = answer->valid_until_wall;
      erase_stream(order_.follow_ups == FollowUps::kKeep ? &Deletion::finish : &Deletion::look_around);
    });
  }

  void abandon() {
    if (has_begun_erasing_ || std::exchange(is_abandoned_, true)) return;
    if (has_barred_) send_all(orders_for(Step::kLiftBar, {}), sender(), [](const auto&) {});
  }

 private:
  using Next = void (Deletion::*)();

  SendErase sender() {
    return [self = shared_from_this()](Erase order, TakeErasure take) {
      self->send_(std::move(order), [self, take = std::move(take)](const ApiResult<EraseAnswer>& answer) {
        if (!self->is_abandoned_) take(answer);
      });
    };
  }

  // It bars nothing, which would hold up new follow-ups in other groups although the stream is to stay.
  void look_around() {
    const SendErase noting_silence = [this](Erase order, TakeErasure take) {
      const GroupId group = order.id.group();
      sender()(std::move(order), [this, group, take = std::move(take)](const ApiResult<EraseAnswer>& answer) {
        if (answer || answer.error().status != 503) return take(answer);
        std::erase(groups_, group);
        silence_ = answer.error();
        take(EraseAnswer{});
      });
    };
    send_all(orders_for(Step::kFindFollowUps, {order_.id}), noting_silence,
             [this](const auto& sum) { on_looked_around(sum); });
  }

  void on_looked_around(const ApiResult<EraseAnswer>& sum) {
    if (!sum) return done_(tl::unexpected(sum.error()));
    created_wall_ = std::max(created_wall_, sum->created_wall);
    valid_until_wall_ = std::min(valid_until_wall_, sum->valid_until_wall);
    const bool any = add_generation(sum->follow_ups);
    if (order_.follow_ups == FollowUps::kErase && !silence_) return find_all_to_erase();
    if (order_.follow_ups == FollowUps::kErase || !any) return excuse_the_silent(&Deletion::take_ticket);
    MOEHUB_PROBE("api.delete_met_follow_ups");
    excuse_the_silent(&Deletion::find_all_in_the_way);
  }

  // Every copy descends from the stream's own group, and each group marks what others copy from it.
  void excuse_the_silent(Next next) {
    if (!silence_) return (this->*next)();
    const auto give_up = [this, why = *silence_] { fail(why); };
    if (std::ranges::count(groups_, order_.id.group()) == 0) return give_up();
    ask(orders_for(Step::kExcuse, {}), [this, next, give_up](const EraseAnswer& sum) {
      if (sum.excusing < groups_.size()) return give_up();
      MOEHUB_PROBE("api.delete_did_without_a_group");
      (this->*next)();
    });
  }

  void take_ticket() {
    ask({{.id = order_.id,
          .owner = order_.owner,
          .step = Step::kTakeTicket,
          .valid_until_wall = valid_until_wall_}},
        [this](const EraseAnswer& answer) {
          ticket_ = answer.ticket;
          has_barred_ = true;
          search(Step::kBarFollowUps, &Deletion::on_barred,
                 order_.follow_ups == FollowUps::kErase ? &Deletion::on_barred : &Deletion::lift_bars);
        });
  }

  void on_barred() { excuse_the_silent(&Deletion::erase_while_barred); }

  // A bar that this does not reach is lifted by its own group.
  void lift_bars() {
    send_all(orders_for(Step::kLiftBar, {}), sender(), [this](const auto&) { find_all_in_the_way(); });
  }

  void erase_while_barred() {
    erase_stream(order_.follow_ups == FollowUps::kErase ? &Deletion::find_all_to_erase
                                                        : &Deletion::erase_follow_ups);
  }
  void find_all_in_the_way() { find(&Deletion::report_follow_ups); }
  void find_all_to_erase() { found_.empty() ? erase_follow_ups() : find(&Deletion::erase_follow_ups); }

  void search(Step step, Next if_none, Next if_any) {
    ask_every_group(step, {order_.id}, [this, if_none, if_any](const Ids& ids) {
      if (ids.empty()) return (this->*if_none)();
      MOEHUB_PROBE("api.delete_met_follow_ups");
      add_generation(ids);
      (this->*if_any)();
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
    const bool was_erased = std::exchange(has_begun_erasing_, true);
    sender()(
        {.id = order_.id, .owner = order_.owner, .ticket = ticket_, .valid_until_wall = valid_until_wall_},
        [this, next, was_erased](const auto& answer) {
          if (!answer && answer.error().status != 404)
            return done_(tl::unexpected(was_erased ? failure(answer.error()) : answer.error()));
          if (!answer) not_found_ = answer.error();
          if (answer) on_stream_erased(*answer);
          // What has expired can live on in its follow-ups, also in those that are not saved yet.
          (this->*next)();
        });
  }

  void on_stream_erased(const EraseAnswer& answer) {
    if (answer.covers_before_wall) covers_before_wall_ = *answer.covers_before_wall;
    if (answer.covers_before_wall && answer.erased == 0) {
      not_found_ = unknown_stream();
    } else {
      created_wall_ = answer.created_wall;
    }
  }

  // From the last generation back, so that a DELETE which is sent again still finds the way to what is left.
  // For the same reason a source's own group, where this erases it too, comes after the others.
  void erase_follow_ups() {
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
    ask(orders, [in_every_group](const EraseAnswer&) { in_every_group(); });
  }

  void report_follow_ups() { done_(Ids(found_.begin(), found_.end())); }
  void finish() {
    if (not_found_ && found_.empty()) return done_(tl::unexpected(*not_found_));
    done_(Ids());
  }

  std::vector<Erase> orders_for(Step step, const Ids& sources) const {
    std::vector<Erase> orders;
    orders.reserve(groups_.size());
    for (const GroupId group : groups_)
      orders.push_back({.id = StreamId{}.in_group(group),
                        .owner = order_.owner,
                        .step = step,
                        .sources = sources,
                        .ticket = step == Step::kFindFollowUps ? std::nullopt : ticket_,
                        .excuse = ExcuseQuery{order_.id, created_wall_, groups_, has_barred_},
                        .covers_before_wall = covers_before_wall_});
    return orders;
  }

  void ask_every_group(Step step, const Ids& sources, std::function<void(const Ids&)> then) {
    ask(orders_for(step, sources),
        [then = std::move(then)](const EraseAnswer& sum) { then(sum.follow_ups); });
  }

  void ask(const std::vector<Erase>& orders, std::function<void(const EraseAnswer&)> then) {
    send_all(orders, sender(), [this, then = std::move(then)](const auto& answer) {
      answer ? then(*answer) : fail(answer.error());
    });
  }

  // Once the erasure has been ordered, only its verdict may lift the bars.
  void fail(const ApiError& error) {
    const auto report = [this, why = failure(error)] { done_(tl::unexpected(why)); };
    if (!has_barred_ || has_begun_erasing_) return report();
    send_all(orders_for(Step::kLiftBar, {}), sender(), [report](const auto&) { report(); });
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
  std::vector<GroupId> groups_ = order_.groups;  // less those that did not answer the first search
  std::optional<ApiError> silence_;              // of one of those
  Micros created_wall_ = 0;
  Micros valid_until_wall_ = kNever;  // these two are as in EraseAnswer
  Micros covers_before_wall_ = kNever;
  std::optional<DeleteTicket> ticket_;
  bool has_barred_ = false;
  bool has_begun_erasing_ = false;
  bool is_abandoned_ = false;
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
        sum->excusing += answer->excusing;
        sum->created_wall = std::max(sum->created_wall, answer->created_wall);
        sum->valid_until_wall = std::min(sum->valid_until_wall, answer->valid_until_wall);
        if (answer->ticket) sum->ticket = answer->ticket;
        std::ranges::copy(answer->follow_ups, std::back_inserter(sum->follow_ups));
      }
      if (--gathering->left == 0) gathering->done(std::move(sum));
    });
  }
}

AbandonDelete delete_stream(DeleteOrder order, SendErase send, DeleteDone done) {
  const auto deletion = std::make_shared<Deletion>(std::move(order), std::move(send), std::move(done));
  deletion->begin();
  return [weak = std::weak_ptr(deletion)] {
    if (const std::shared_ptr<Deletion> under_way = weak.lock()) under_way->abandon();
  };
}

}  // namespace moehub
