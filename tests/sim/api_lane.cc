#include "sim/api_lane.h"

#include <nlohmann/json.hpp>

#include "api/erasing/erase_steps.h"
#include "api/keys/counter.h"
#include "base/probe.h"
#include "protocol/gateway.h"

namespace moehub {
namespace {

using nlohmann::json;
using Route = ApiCall::Route;

constexpr std::string_view kData = "data: ";
// Never reached, but a key with a limit is treated differently all the same.
constexpr uint32_t kMostStreams = 1000;

Finish finish_named(const json& name) {
  for (const Finish finish :
       {Finish::kStop, Finish::kLength, Finish::kCancelled, Finish::kDeadline, Finish::kDiverged}) {
    if (name == name_of(finish)) return finish;
  }
  return Finish::kNone;
}

}  // namespace

// Reads what is written to it as a client would.
class SimApiLane::Socket final : public HttpExchange, public std::enable_shared_from_this<Socket> {
 public:
  Socket(SimApiLane& api, const ApiCall& call)
      : api_(api),
        sent_at_(api.lane_.now()),
        shows_ids_(!call.as_response),
        stall_one_in_(api.cluster_.dice.pick({0, 0, 0, 3, 30})) {
    for (const ReaderId reader : call.readers) choices_.push_back({reader, call.from});
  }

  void respond(const HttpResponse& response) override {
    if (!take(response.body)) return;
    const json body = json::parse(response.body);
    if (response.status != 200) return refuse(body["error"]);
    if (body.contains("length")) {
      pass_on(Ended{choices_[0].reader, finish_named(body["finish_reason"]), body["length"]});
    } else if (shows_ids_) {
      for (const json& shown : body["choices"]) {
        const auto length = static_cast<uint32_t>(shown["token_ids"].size());
        const ReaderId reader = choices_.at(shown["index"]).reader;
        pass_on(Opened{.reader = reader, .saved_tokens = length, .ended = !shown["finish_reason"].is_null()});
        read_choice(body, shown);
      }
    }
    end();
  }

  void begin_events(const HttpHeaders& headers) override {
    if (!take(headers.at(0).second) || !shows_ids_) return;
    for (const Choice& choice : choices_) pass_on(Opened{choice.reader});
  }

  void write(std::string_view events, bool last) override {
    if (!take(events)) return;
    while (shows_ids_ && !events.empty()) {
      const std::string_view event = events.substr(0, events.find("\n\n") + 2);
      events.remove_prefix(event.size());
      read_event(event);
    }
    if (last) end();
  }

  void abort() override {
    end();
    stalled_ = false;
    notify();
  }
  std::shared_ptr<void> pause() override { return std::make_shared<bool>(); }
  bool backed_up() const override { return stalled_; }
  bool closed() const override { return closed_; }
  Micros waited() const override { return read_at - sent_at_; }
  void watch(std::function<void()> on_change) override { on_change_ = std::move(on_change); }

  template <typename Message>
  void pass_on(const Message& message) {
    Bytes body;
    encode_message(message, body);
    api_.client_.on_message({api_.lane_.self(), Message::kKind, body});
  }

  // Whoever has had no ending by now gets none.
  void end(Refusal why = Refusal::kUnavailable, const std::string& message = "the answer is over") {
    if (std::exchange(closed_, true)) return;
    for (const Choice& choice : choices_) pass_on(Refused{choice.reader, why, message});
  }

  Micros read_at = 0;

 private:
  struct Choice {
    ReaderId reader = 0;
    uint32_t length = 0;
  };

  bool take(std::string_view bytes) {
    if (closed_) return false;
    api_.cluster_.note_answer(bytes);
    Dice& dice = api_.cluster_.dice;
    if (stalled_ || stall_one_in_ == 0 || !dice.one_in(stall_one_in_)) return true;
    MOEHUB_PROBE("sim.client_stalled");
    set_stalled(true);
    api_.post(dice.duration(kMillisecond, 3 * kSecond), [self = shared_from_this()] {
      self->set_stalled(false);
      self->notify();
    });
    return true;
  }

  void set_stalled(bool stalled) {
    stalled_ = stalled;
    for (const Choice& choice : choices_) api_.client_.on_client_stalled(choice.reader, stalled);
  }

  void notify() {
    if (on_change_) api_.post(0, on_change_);
  }

  void read_event(std::string_view event) {
    if (event.starts_with(": computing")) {
      for (const Choice& choice : choices_) pass_on(Delivered{choice.reader, choice.length});
    }
    if (!event.starts_with(kData) || event == kDoneEvent) return;
    const json chunk = json::parse(event.substr(kData.size()));
    if (!chunk.contains("error")) return read_choice(chunk, chunk["choices"][0]);
    const Finish ending = finish_named(chunk["error"]["code"]);
    // A list's error does not say whose it is.
    if (ending != Finish::kNone && choices_.size() == 1)
      pass_on(Ended{choices_[0].reader, ending, choices_[0].length});
    refuse(chunk["error"]);
  }

  void read_choice(const json& object, const json& shown) {
    Choice& choice = choices_.at(shown["index"]);
    if (choices_.size() == 1) api_.client_.on_created(choice.reader, object["created"]);
    const Delivered delivered{choice.reader, object.value("token_index", choice.length), shown["token_ids"]};
    if (delivered.first_index != choice.length)
      api_.cluster_.violation("order: an answer repeated or left out tokens");
    choice.length += delivered.tokens.size();
    if (!delivered.tokens.empty()) pass_on(delivered);
    if (const Finish finish = finish_named(shown["finish_reason"]); finish != Finish::kNone)
      pass_on(Ended{choice.reader, finish, choice.length});
  }

  void refuse(const json& error) {
    const bool unknown = error["code"] == "stream_not_found" && choices_.size() == 1;
    const Refusal otherwise = error["code"] == "stalled" ? Refusal::kStalled : Refusal::kUnavailable;
    end(unknown ? Refusal::kNotFound : otherwise, error["message"]);
  }

  SimApiLane& api_;
  const Micros sent_at_;
  const bool shows_ids_;
  const uint32_t stall_one_in_;
  std::vector<Choice> choices_;
  bool stalled_ = false;
  bool closed_ = false;
  std::function<void()> on_change_;
};

SimApiLane::SimApiLane(SimCluster& cluster, SimLane& lane, ApiOptions options, ApiClient& client)
    : cluster_(cluster),
      lane_(lane),
      client_(client),
      front_(std::move(options), Catalogue::of_one({cluster.workload.model(), 1, Tokenizer::synthetic()}),
             Keyring::open({}).value()),
      readers_(front_, lane, lane, [this](OffloadedJob job) {
        MOEHUB_PROBE("sim.answer_worded_off_the_lane");
        post(cluster_.dice.duration(10, 100 * kMillisecond), [job = std::move(job)] {
          job.work();
          job.finish();
        });
        return true;
      }) {
  lane.add(own_group_only_);
}

void SimApiLane::post(Micros delay, std::function<void()> work) {
  posted_.emplace(lane_.now() + delay, std::move(work));
  lane_.wake();
}

Micros SimApiLane::poll() {
  while (!posted_.empty() && posted_.begin()->first <= lane_.now())
    posted_.extract(posted_.begin()).mapped()();
  const Micros due = readers_.poll();
  return posted_.empty() ? due : std::min(due, posted_.begin()->first);
}

void SimApiLane::call(ApiCall call) {
  const auto socket = std::make_shared<Socket>(*this, call);
  for (const ReaderId reader : call.readers) sockets_[reader] = socket;
  post(0, [this, socket, call = std::move(call)]() mutable { handle(std::move(call), socket); });
}

void SimApiLane::hang_up(ReaderId reader) {
  post(0, [this, reader] {
    if (const std::shared_ptr<Socket> socket = sockets_.at(reader).lock()) socket->abort();
  });
}

bool SimApiLane::idle() const {
  return std::ranges::all_of(sockets_, [](const auto& entry) { return entry.second.expired(); }) &&
         std::ranges::all_of(slots_, &std::weak_ptr<void>::expired);
}

Reading SimApiLane::reading_of(const ApiCall& call, const std::shared_ptr<Socket>& socket) {
  std::shared_ptr<Caller>& caller = callers_[call.owner];
  if (!caller) {
    const uint32_t limit = call.owner % 2 == 0 ? kMostStreams : 0;
    caller = std::make_shared<Caller>(KeyHolder{.max_streams = limit}, call.owner);
  }
  return {.id = call.id,
          .form = call.form,
          .cursor = {.token = call.as_response ? 0 : call.from},
          .as_response = call.as_response,
          .exchange = socket,
          .caller = caller,
          .key = std::to_string(call.owner)};
}

void SimApiLane::with_slots(const Reading& reading, std::vector<StreamId> ids, uint32_t prompts,
                            std::function<void(std::vector<Reading>)> then) {
  readers_.limits().take(reading.caller, reading.key, std::move(ids), prompts,
                         [this, reading, then = std::move(then)](auto slots) {
                           if (!slots) return front_.send_error(*reading.exchange, slots.error());
                           std::vector<Reading> readings;
                           for (KeyLimits::Slot& slot : *slots) {
                             slots_.emplace_back(slot);
                             readings.emplace_back(reading).slot = std::move(slot);
                           }
                           then(std::move(readings));
                         });
}

// What the routes do once they have parsed a request.
void SimApiLane::handle(ApiCall call, const std::shared_ptr<Socket>& socket) {
  socket->read_at = lane_.now();
  Reading reading = reading_of(call, socket);
  if (call.route == Route::kCancel) return readers_.cancel(std::move(reading));
  if (call.route == Route::kDelete) {
    return delete_for(std::move(reading), call.follow_ups, readers_,
                      [socket, reader = call.readers[0]](const auto& in_the_way) {
                        if (in_the_way)
                          socket->pass_on(EraseAnswer{.reader = reader, .follow_ups = *in_the_way});
                        const bool not_found = !in_the_way && in_the_way.error().status == 404;
                        socket->end(not_found ? Refusal::kNotFound : Refusal::kUnavailable);
                      });
  }
  if (call.route == Route::kRead) {
    if (call.form != Reading::Form::kEvents) return readers_.attach(std::move(reading));
    return with_slots(reading, {call.id}, 0,
                      [this](auto readings) { readers_.attach(std::move(readings[0])); });
  }
  reading.form = Reading::Form::kEvents;
  reading.submitted_at = lane_.now();
  readers_.with_time(reading, [this, reading, call = std::move(call)](Micros /*wall*/) {
    std::vector<StreamId> ids;
    ids.reserve(call.order.choices.size());
    for (const Submission& choice : call.order.choices) ids.push_back(choice.id);
    const Shape shape = call.form == Reading::Form::kSnapshot ? Shape::kResponse : Shape::kCompletion;
    with_slots(reading, ids, ids.size(), [this, shape, order = call.order](auto readings) {
      readers_.submit(shape, std::move(readings), order);
    });
  });
}

SimGatekeeper::SimGatekeeper(SimLane& lane, std::vector<Actor*> actors)
    : counter_(std::make_unique<UseCounter>(lane, lane)), actors_(std::move(actors)) {
  actors_.push_back(counter_.get());
  lane.add(*counter_);
  lane.add(*this);
}

void SimGatekeeper::on_message(const Envelope& envelope) {
  envelope.handle<OnBehalf>([&](const OnBehalf& wrapped) {
    MOEHUB_CHECK(!wrapped.key.empty());
    for (Actor* actor : actors_) actor->on_message({envelope.from, wrapped.kind, wrapped.body});
  });
}

}  // namespace moehub
