#include "streams/erasure/erasure_drafter.h"

#include <algorithm>

namespace moehub {
namespace {

using Cause = Erasure::Cause;

// Clocks that were once ahead may have dated one past the time for which an erasure would last.
Micros date_of_latest_follow_up(const RecordTable& table, OwnerId owner, const StreamId& source) {
  Micros wall = 0;
  for (const StreamId& id : table.follow_ups_of(owner, {&source, 1})) {
    if (const std::optional<EndedEntry> held = table.entry_held(id))
      wall = std::max(wall, held->created_wall);
  }
  return wall;
}

}  // namespace

Erasable ErasureDrafter::list(const AskErasable& ask) {
  // A disk that only seems intact may be an old copy, and a record that it left out would never be erased.
  Erasable listed{.job = ask.job,
                  .after = ask.after,
                  .trusted = group_.current(),
                  .cut_off_wall = table_.pledges().cut_off_now(ask.owner),
                  .last_expiry_wall = group_.last_expiry_wall()};
  if (ask.aim == EraseAim::kStream) list_stream(ask, listed);
  if (ask.aim == EraseAim::kDenial) promise_denial(ask, listed);
  if (ask.aim == EraseAim::kCutOff) listed.trusted &= table_.pledges().can_date();
  if (ask.aim == EraseAim::kOwner) listed.erasures = for_page_of(ask.owner, ask.before_wall, ask.after);
  // Each member finds what those erasures cover, so nothing can be left out.
  if (ask.aim == EraseAim::kFollowUps) {
    listed.trusted = true;
    listed.last_expiry_wall =
        std::max(listed.last_expiry_wall, date_of_latest_follow_up(table_, ask.owner, ask.id));
    listed.latest_date_wall = date_of_misdated_follow_up(ask.owner, ask.id);
  }
  return listed;
}

Micros ErasureDrafter::date_of_misdated_follow_up(OwnerId owner, const StreamId& source) const {
  const Micros wall = date_of_latest_follow_up(table_, owner, source);
  return wall > later_by(group_.wall(), margin_) ? wall : 0;
}

void ErasureDrafter::list_stream(const AskErasable& ask, Erasable& listed) {
  listed.key = table_.attempt_marks().mark_of(ask.id, ask.owner);
  listed.may_lack_key = table_.attempt_marks().may_lack_some_of(ask.owner, table_.time().wall());
  const std::optional<Erasure> erasure = for_record(ask.id);
  // What is left of an earlier attempt says nothing of a later one.
  if (!erasure || !erasure->is_about_every_attempt() ||
      !(table_.holds(ask.id) || group_.wall() < erasure->lapses_wall))
    return;
  if (const std::optional<EndedEntry> held = table_.entry_held(ask.id))
    listed.created_wall = held->created_wall;
  if (erasure->owner == ask.owner) listed.erasures.push_back(*erasure);
  // Whoever holds another owner's record knows that there is nothing to erase.
  listed.trusted = true;
}

void ErasureDrafter::promise_denial(const AskErasable& ask, Erasable& listed) {
  Pledges& pledges = table_.pledges();
  listed.trusted &= !table_.holds(ask.id) && pledges.can_date();
  if (listed.trusted)
    listed.cut_off_wall =
        pledges.promise_denial(ask.id, ask.owner, ask.latest_date_wall, outlasting_every_copy(0));
  listed.latest_date_wall = pledges.latest_date_of(ask.id);
  listed.key = table_.attempt_marks().mark_of(ask.id, ask.owner);
}

std::optional<Erasure> ErasureDrafter::for_record(const StreamId& id) const {
  if (std::optional<Erasure> erasure = table_.erasure_of(id)) {
    // The user wants it gone, even if it has expired only here.
    erasure->make_final();
    erasure->made_wall = std::max(erasure->made_wall, made_now(erasure->owner));
    return erasure;
  }
  const std::optional<EndedEntry> held = table_.entry_held(id);
  if (!held || table_.time().has_passed(held->expires_wall)) return std::nullopt;
  Erasure erasure = erasure_from(id, *held, Cause::kErased, margin_);
  erasure.made_wall = made_now(held->owner);
  // Its key is refused for a while, however soon it would have expired.
  erasure.lapses_wall = std::max(erasure.lapses_wall, group_.majority_wall() + retention_ + margin_);
  // A member that is away may hold a later attempt with that key.
  if (held->key.digest != 0) erasure.lapses_wall = std::max(erasure.lapses_wall, outlasting_every_copy(0));
  return erasure;
}

std::vector<Erasure> ErasureDrafter::for_page_of(OwnerId owner, Micros before_wall, const StreamId& after) {
  std::vector<Erasure> erasures;
  const StreamIndex& index = table_.index();
  for (auto id = index.first_of(owner, after); id && erasures.size() < kPerPage;
       id = index.first_of(owner, *id)) {
    const std::optional<EndedEntry> held = table_.entry_held(*id);
    if (held && held->created_wall >= before_wall) continue;
    // Those erased before are listed too, since an earlier attempt may have got them onto too few disks.
    std::optional<Erasure> erasure = for_record(*id);
    if (!erasure || erasure->cause != Cause::kErased) continue;
    // Its retry may have begun elsewhere since the cut-off.
    const Record* record = table_.find(*id);
    if (held && record != nullptr && record->may_be_stray()) erasure->before_wall = before_wall;
    erasures.push_back(*erasure);
  }
  return erasures;
}

Erasure ErasureDrafter::for_unseen(const StreamId& id, OwnerId owner, Cause cause,
                                   Micros last_expiry_wall) const {
  if (cause == Cause::kErasedUnseen)
    last_expiry_wall = std::max(last_expiry_wall, date_of_latest_follow_up(table_, owner, id));
  Erasure erasure{id, owner, outlasting_every_copy(last_expiry_wall), cause};
  if (cause == Cause::kErasedUnseen) erasure.made_wall = made_now(owner);
  return erasure;
}

Erasure ErasureDrafter::notice_of_cut_off(OwnerId owner, Micros wall) const {
  return {
      .owner = owner, .lapses_wall = later_by(wall, margin_), .cause = Cause::kCutOff, .before_wall = wall};
}

Erasure ErasureDrafter::notice_of(const Erasure& erasure) {
  return {.id = erasure.id,
          .owner = erasure.owner,
          .lapses_wall = std::min(erasure.lapses_wall, erasure.before_wall),
          .cause = Cause::kCutOff,
          .before_wall = 0};
}

Micros ErasureDrafter::made_now(OwnerId owner) const {
  return group_.time().is_known() ? table_.pledges().cut_off_now(owner) : kNever;
}

Micros ErasureDrafter::outlasting_every_copy(Micros last_expiry_wall) const {
  return lapse_after(std::max(last_expiry_wall, group_.last_expiry_wall()));
}

}  // namespace moehub
