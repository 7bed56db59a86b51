#include "coordinator/erasing/erasure_questions.h"

#include <optional>

#include "protocol/erasure_watch.h"

namespace moehub {
namespace {

std::optional<FoundErased> answer_to(const AskWhichErased& question, Replica& replica, NodeId self) {
  if (replica.health().catching_up) return std::nullopt;
  FoundErased answer{.asked_at = question.asked_at, .speaker = self};
  for (const auto& [id, owner, created_wall, sources] : question.streams) {
    const Erased erased = replica.answer_lane_about(id, owner, created_wall, sources);
    if (erased == Erased::kOnDisk) answer.ids.push_back(id);
    if (erased == Erased::kNo) answer.kept.push_back(id);
    if (erased == Erased::kNo && !replica.holds(id)) answer.lacked.push_back(id);
  }
  return answer;
}

}  // namespace

void answer_about_erasures(const Envelope& envelope, const std::vector<NodeId>& members, Replica& replica,
                           Transport& transport) {
  const NodeId self = transport.self().node();
  envelope.handle<AskWhichErased>([&](const AskWhichErased& question) {
    if (const auto answer = answer_to(question, replica, self)) transport.send(envelope.from, *answer);
    if (!question.pass_on) return;
    const PassedQuestion passed{envelope.from, question};
    for (const NodeId peer : members) {
      if (peer != self && replica.is_alive(peer)) transport.send(Address::of(peer), passed);
    }
  });
  envelope.handle<PassedQuestion>([&](const PassedQuestion& passed) {
    if (const auto answer = answer_to(passed.question, replica, self))
      transport.send(envelope.from, PassedAnswer{passed.lane, *answer});
  });
  envelope.handle<PassedAnswer>(
      [&](const PassedAnswer& passed) { transport.send(passed.lane, passed.answer); });
}

}  // namespace moehub
