// The part of Readers that gets all the choices of one request saved, or takes them all back.

#include <algorithm>

#include <fmt/core.h>

#include "api/merged_choices.h"
#include "api/readers.h"
#include "base/probe.h"
#include "protocol/time_limits.h"

namespace moehub {
namespace {

// For an order that this lane gives by itself.
class NoClient final : public HttpExchange {
 public:
  void respond(const HttpResponse& /*response*/) override {}
  void begin_events(const HttpHeaders& /*headers*/) override {}
  void write(std::string_view /*events*/, bool /*last*/) override {}
  void abort() override {}
  bool backed_up() const override { return false; }
  bool closed() const override { return false; }
  void watch(std::function<void()> /*on_change*/) override {}
};

Reading errand_about(const StreamId& stream, const Reading& clients) {
  return {.id = stream,
          .form = Reading::Form::kEnding,
          .exchange = std::make_shared<NoClient>(),
          .caller = clients.caller,
          .key = clients.key,
          .take_erasure = [](const ApiResult<EraseAnswer>&) {}};
}

}  // namespace

void Readers::submit(Shape shape, std::vector<Reading> readings, Order order) {
  for (size_t i = 0; i < readings.size(); ++i) {
    const Submission& choice = order.choices[i];
    readings[i].retry_runs_twice = choice.request.background && !choice.idempotent;
    readings[i].id = choice.id;
    const bool at_once = shape == Shape::kResponse && choice.request.background;
    if (!choice.streamed) readings[i].form = at_once ? Reading::Form::kSnapshot : Reading::Form::kWhole;
  }
  if (readings.size() > 1) {
    const auto exchanges = merge_choices(readings[0].exchange, readings.size(), order.choices_per_prompt);
    const auto whole =
        order.choices[0].streamed ? nullptr : std::make_shared<WholeChoices>(WholeChoices{readings.size()});
    for (size_t i = 0; i < readings.size(); ++i) {
      readings[i].exchange = exchanges[i];
      readings[i].whole_choices = whole;
      readings[i].is_one_of_several = true;
      // A streamed list begins or is refused within one stall timeout and the last attempt's waits.
      const HttpLimits& limits = front_.options.listen.limits;
      if (Submission& choice = order.choices[i]; !choice.idempotent)
        choice.request.refusable_for =
            choice.streamed ? 2 * limits.stall_timeout + 3 * kHoldTime : limits.deadline;
    }
  }
  const auto line = readings.size() > 1
                        ? std::make_shared<ChoiceLine>(order.choices[0].streamed, order.choices[0].idempotent)
                        : nullptr;
  for (size_t i = 0; i < readings.size(); ++i)
    submit(std::move(readings[i]), std::move(order.choices[i]), line);
}

void Readers::ask_for_choice(std::optional<ReaderId> id, bool again) {
  if (!id) return;
  update(*id, [&](Entry& entry) {
    if (!entry.choice) return;
    entry.is_asked_again = again;
    entry.steps_when_asked = entry.line->on_asked();
    send_submission(*id, entry, *entry.choice);
  });
}

void Readers::on_choice_opened(Entry& entry) {
  const Reading& reading = entry.reader.reading();
  ChoiceLine& line = *entry.line;
  ask_for_choice(line.on_opened(reading.id));
  if (line.keyed() || line.opened().size() < line.all().size()) return;
  for (const StreamId& stream : line.opened())
    relay_.begin(ListBegan{add(errand_about(stream, reading)).first, stream, reading.caller->owner()});
}

bool Readers::waits_in_line(Entry& entry, const Refused& refused) {
  // A choice that left a silent coordinator for a full one has an unknown outcome.
  const bool may_lack_room = refused.why == Refusal::kOverloaded || refused.why == Refusal::kOutcomeUnknown;
  if (!may_lack_room || refused.never_fits) return false;
  // A streamed answer begins only once all its choices have, so its client waits in silence.
  const Micros waited = clock_.now() - entry.reader.reading().submitted_at;
  if (entry.line->streamed() && waited >= front_.options.listen.limits.stall_timeout) return false;
  if (entry.line->streamed() && refused.why == Refusal::kOutcomeUnknown && !entry.line->any_running())
    return false;
  const ChoiceLine::Next next = entry.line->on_overloaded(refused.reader, entry.steps_when_asked);
  if (next == ChoiceLine::Next::kAskAgain) ask_for_choice(refused.reader);
  return next != ChoiceLine::Next::kGiveUp;
}

void Readers::look_after_lists() {
  std::vector<ChoiceLine*> lines;
  for (const auto& [id, entry] : entries_) {
    if (entry->choice && entry->line->streamed() && std::ranges::count(lines, entry->line.get()) == 0)
      lines.push_back(entry->line.get());
  }
  for (ChoiceLine* line : lines) ask_for_choice(line->on_look(streams_in_cluster_));
  if (!lines.empty() && !relay_.table().gateway)
    transport_.send(Address::of(transport_.self().node()), AskForNews{});
}

void Readers::note_cluster(const GroupTable& table) {
  streams_in_cluster_ = 0;
  for (const GroupNews& group : table.groups) streams_in_cluster_ += group.streams();
  if (!std::ranges::all_of(table.groups, &GroupNews::fresh)) streams_in_cluster_ = kUncounted;
}

// For lack of room. It stays a 429: others' streams or a passing fault may be what made the choices slow.
ApiError Readers::refusal_of_list(const ChoiceLine& line, ApiError error) const {
  if (!line.streamed() || !line.any_running()) return error;
  error.message = fmt::format(
      "a streamed answer needs all its {} choices to begin within {:g} s, but only {} ran at once, because "
      "{}; "
      "ask for fewer choices or tokens, or do not stream",
      line.all().size(), static_cast<double>(front_.options.listen.limits.stall_timeout) / kSecond,
      line.most_running(), error.message);
  return error;
}

// True if a choice was not yet acknowledged, so that the answer had not begun and now never will. Its client
// learns no id, so only a retry with its key could read what is saved.
bool Readers::refuse_list(const Entry& failed, const ApiError& error) {
  if (!failed.line) return false;
  std::vector<std::pair<ReaderId, Entry*>> choices;
  for (const ReaderId id : failed.line->all())
    update(id, [&](Entry& entry) { choices.emplace_back(id, &entry); });
  if (std::ranges::none_of(choices, [](const auto& one) { return one.second->choice != nullptr; }))
    return false;
  const ApiError refusal = error.code == "overloaded" ? refusal_of_list(*failed.line, error) : error;
  // All leave first, or the room of those that are erased would go to those that still wait.
  for (const auto& [id, entry] : choices) {
    if (std::exchange(entry->attached, false)) relay_.detach(id, /*with_grace=*/false);
    entry->may_go_stale = entry->resumes = false;
    if (std::exchange(entry->choice, nullptr)) entry->reader.fail(refusal);
    entry->reader.reading().slot.reset();
    limits_.give_back(entry->reader.reading().caller, entry->reader.reading().key, 1);
  }
  for (const auto& [id, entry] : choices) {
    if (failed.line->keyed() || !entry->may_be_saved) continue;
    MOEHUB_PROBE("api.refused_choice_erased");
    const Reading& reading = entry->reader.reading();
    erase(errand_about(reading.id, reading),
          {.id = reading.id, .owner = reading.caller->owner(), .refused = true});
  }
  return true;
}

}  // namespace moehub
