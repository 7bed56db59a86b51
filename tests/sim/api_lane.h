#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "api/erasing/deletion.h"
#include "api/lane/readers.h"
#include "sim/cluster.h"
#include "sim/own_group_only.h"

namespace moehub {

// One HTTP request, as it is after parsing.
struct ApiCall {
  enum class Route : uint8_t { kSubmit, kRead, kCancel, kDelete };

  Route route = Route::kRead;
  std::vector<ReaderId> readers;  // the client's own numbers, one for each choice
  OwnerId owner = 0;
  StreamId id;
  Reading::Form form = Reading::Form::kEvents;
  uint32_t from = 0;
  bool as_response = false;  // which shows no token ids, so the client learns only of a 404
  Order order;
  FollowUps follow_ups = FollowUps::kKeep;
};

// Gets what a client reads from the bytes of its answers, by its own numbers.
class ApiClient {
 public:
  virtual ~ApiClient() = default;
  // Those of protocol/reading.h. An Opened has no request, and tells of tokens only for a snapshot. An
  // EraseAnswer has the follow-ups that stand in the way.
  virtual void on_message(const Envelope& envelope) = 0;
  virtual void on_created(ReaderId reader, int64_t created) = 0;
  // It stops taking bytes, or goes on.
  virtual void on_client_stalled(ReaderId reader, bool stalled) = 0;
};

// The real Readers of one API lane, with clients that now and then stop taking their answers.
class SimApiLane final : public Actor {
 public:
  SimApiLane(SimCluster& cluster, SimLane& lane, ApiOptions options, ApiClient& client);

  SimLane& lane() { return lane_; }
  // These two reach the lane in its next turn.
  void call(ApiCall call);
  void hang_up(ReaderId reader);
  // It holds nothing of any request.
  bool idle() const;

  void on_message(const Envelope& envelope) override { readers_.on_message(envelope); }
  void on_link_down(Address peer) override { readers_.on_link_down(peer); }
  Micros poll() override;

 private:
  class Socket;

  void post(Micros delay, std::function<void()> work);
  Reading reading_of(const ApiCall& call, const std::shared_ptr<Socket>& socket);
  void handle(ApiCall call, const std::shared_ptr<Socket>& socket);
  void with_slots(const Reading& reading, std::vector<StreamId> ids, uint32_t prompts,
                  std::function<void(std::vector<Reading>)> then);

  SimCluster& cluster_;
  SimLane& lane_;
  ApiClient& client_;
  Front front_;
  OwnGroupOnly own_group_only_{*this};
  std::map<OwnerId, std::shared_ptr<Caller>> callers_;
  std::map<ReaderId, std::weak_ptr<Socket>> sockets_;
  std::vector<std::weak_ptr<void>> slots_;
  Readers readers_;
  std::multimap<Micros, std::function<void()>> posted_;
};

// Stands for the Gatekeeper on a coordinator's control lane, where an owner's key is its number.
class SimGatekeeper final : public Actor {
 public:
  SimGatekeeper(SimLane& lane, std::vector<Actor*> actors);

  void on_message(const Envelope& envelope) override;
  Micros poll() override { return kNever; }

 private:
  std::unique_ptr<Actor> counter_;
  std::vector<Actor*> actors_;
};

}  // namespace moehub
