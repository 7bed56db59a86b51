#pragma once

// The steps of a DELETE, as in journal/replication-without-a-leader.md. Follow-ups can be in any group.

#include <functional>
#include <vector>

#include "api/http/error.h"
#include "protocol/reading.h"

namespace moehub {

using TakeErasure = std::function<void(ApiResult<EraseAnswer>)>;
// Takes an order to the group of its id. The answer comes later.
using SendErase = std::function<void(Erase, TakeErasure)>;

// All at once, so that a group that is down holds up no other. `done` waits for them all, and gets a refusal
// or else the sum of the answers.
void send_all(const std::vector<Erase>& orders, const SendErase& send, TakeErasure done);

enum class FollowUps : uint8_t { kRefuse, kErase, kKeep };

struct DeleteOrder {
  StreamId id;
  OwnerId owner = 0;
  FollowUps follow_ups = FollowUps::kRefuse;
  std::vector<GroupId> groups;  // all of the cluster's
};

// Given the follow-ups that stand in the way, which are none once the stream is erased.
using DeleteDone = std::function<void(ApiResult<std::vector<StreamId>>)>;

// For when the client has left. A deletion that has ordered its erasure goes on to its end. Any other lifts
// its bars and stops, without calling `done`.
using AbandonDelete = std::function<void()>;

AbandonDelete delete_stream(DeleteOrder order, SendErase send, DeleteDone done);

}  // namespace moehub
