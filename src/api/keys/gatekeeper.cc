#include "api/keys/gatekeeper.h"

#include "base/probe.h"
#include "protocol/key_limits.h"

namespace moehub {
namespace {

constexpr const char* kNotAllowed =
    "a coordinator does not accept this key for this request; its keys file differs from the gateway's";
constexpr const char* kKeysUnconfirmed = "a coordinator has yet to confirm its keys with a majority";

bool may_make(const Caller& caller, const Envelope& request) {
  bool allowed = false;
  const auto own = [&](OwnerId owner) { return owner == caller.owner(); };
  request.handle<Submit>([&](const Submit& submit) {
    const std::string& team = submit.request.team;
    allowed = own(submit.request.owner) && (team.empty() || team == caller.holder().team);
  });
  request.handle<FindKeyed>([&](const FindKeyed& find) { allowed = own(find.query.owner); });
  request.handle<Attach>([&](const Attach& attach) { allowed = own(attach.owner); });
  request.handle<Cancel>([&](const Cancel& cancel) { allowed = own(cancel.owner); });
  request.handle<ListBegan>([&](const ListBegan& began) { allowed = own(began.owner); });
  request.handle<KeyUse>([&](const KeyUse& use) { allowed = own(use.owner); });
  request.handle<Erase>(
      [&](const Erase& erase) { allowed = erase.all ? caller.holder().admin : own(erase.owner); });
  request.handle<AdminCommand>([&](const AdminCommand&) { allowed = caller.holder().admin; });
  return allowed;
}

}  // namespace

void Gatekeeper::on_message(const Envelope& envelope) {
  envelope.handle<OnBehalf>([&](const OnBehalf& wrapped) {
    const Envelope request{envelope.from, wrapped.kind, wrapped.body};
    // The gateway has been vouched for, but its word alone must not bring back a key that this disk has lost.
    const bool may_know = keyring_.keyless() || keyring_.facts().complete_at != 0;
    if (const auto caller = keyring_.find(wrapped.key); caller && may_know && may_make(*caller, request)) {
      for (Actor* actor : actors_) actor->on_message(request);
      return;
    }
    MOEHUB_PROBE("api.gateways_request_refused");
    const char* why = may_know ? kNotAllowed : kKeysUnconfirmed;
    if (KeyUse use; request.read(use)) {
      // Until it knows the keys it is silent, so that the lane asks another counter.
      if (may_know) transport_.send(envelope.from, UseCounted{use.owner, use.want ? use.want->number : 0});
    } else if (request.kind == AdminCommand::kKind) {
      transport_.send(envelope.from, AdminReply{reader_in(request.body), AdminOutcome::kUnavailable, why});
    } else {
      transport_.send(envelope.from, Refused{reader_in(request.body), Refusal::kUnavailable, why});
    }
  });
}

}  // namespace moehub
