#pragma once

// An ApiServer on simulated time, between fake clients and a control lane that the test plays.

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "api/keys/counter.h"
#include "api/server.h"
#include "model/presets.h"
#include "support/sim_network.h"

namespace moehub {

class FakeClient final : public HttpExchange {
 public:
  void respond(const HttpResponse& given) override {
    EXPECT_FALSE(complete);
    response = given;
    complete = true;
    if (on_complete) on_complete();
  }
  void begin_events(const HttpHeaders& headers) override { response = {.headers = headers}; }
  void write(std::string_view events, bool last) override {
    EXPECT_FALSE(complete);
    response.body += events;
    complete = last;
    if (last && on_complete) on_complete();
    ++writes;
  }
  void abort() override { gone = true; }
  std::shared_ptr<void> pause() override {
    if (!can_pause) return nullptr;
    const auto held = std::make_shared<bool>();
    paused = held;
    return held;
  }
  bool backed_up() const override { return stalled && !gone; }
  bool closed() const override { return gone; }
  bool may_have_left() const override { return gone || input_ended; }
  void watch_input(const std::function<void()>& callback) override { on_input_end = callback; }
  void watch(std::function<void()> callback) override { on_change = std::move(callback); }

  std::string header(const std::string& name) const {
    return std::string(HttpRequest{.headers = response.headers}.header(name));
  }
  nlohmann::json json() const { return nlohmann::json::parse(response.body); }
  // Every data line; [DONE] becomes a string.
  std::vector<nlohmann::json> events() const {
    std::vector<nlohmann::json> parsed;
    std::istringstream lines(response.body);
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with("data: "))
        parsed.push_back(line == "data: [DONE]" ? "[DONE]" : nlohmann::json::parse(line.substr(6)));
    }
    return parsed;
  }

  HttpResponse response{.status = 0};
  bool complete = false;
  bool stalled = false;
  bool gone = false;
  bool input_ended = false;
  bool can_pause = false;  // for tests that answer AskWhichErased
  std::weak_ptr<void> paused;
  int writes = 0;
  std::function<void()> on_change;
  std::function<void()> on_input_end;
  std::function<void()> on_complete;
};

using ClientPtr = std::shared_ptr<FakeClient>;

class ServerFixture : public testing::Test {
 protected:
  std::shared_ptr<const Catalogue> tiny_model() const {
    return Catalogue::of_one({*find_preset("tiny"), 0, tokenizer_});
  }

  void start(const std::filesystem::path& keys_file = {}, const HttpLimits& limits = {}) {
    front_ = std::make_shared<Front>(ApiOptions{.listen = {.limits = limits}}, tiny_model(),
                                     Keyring::open(keys_file).value());
    const auto in_place = [this](const OffloadedJob& job) {
      answers_worded_away_ += job.words_an_answer;
      job.work();
      job.finish();
      return true;
    };
    server_.emplace(front_, lane_, lane_, ApiServer::Surroundings{in_place, [] { return 0U; }});
    lane_.add(*server_);
    reply(ClockCorrection{.checked_offset = lane_.wall() - lane_.now()});
    if (!counter_) control_lane_.add(counter_.emplace(control_lane_, control_lane_));
  }

  void settle() { network_.run_for(10 * kMillisecond); }

  ClientPtr call(const std::string& method, const std::string& target, const nlohmann::json& body = {},
                 HttpHeaders headers = {}) {
    const size_t mark = target.find('?');
    auto client = std::make_shared<FakeClient>();
    server_->handle({method, target.substr(0, mark), mark == std::string::npos ? "" : target.substr(mark + 1),
                     std::move(headers), body.dump()},
                    client);
    settle();
    for (const FindKeyed& find : control_.all<FindKeyed>()) reply(KeyedFound{find.reader});
    return client;
  }

  template <typename Message>
  void reply(const Message& message) {
    control_lane_.send(lane_.self(), message);
    settle();
    const size_t charged_before = charged_.size();
    for (const ListBegan& began : control_.all<ListBegan>()) {
      if (charges_lists_ && charged_.insert(began.reader).second)
        control_lane_.send(lane_.self(), Ended{began.reader});
    }
    if (charged_.size() > charged_before) settle();
  }

  template <typename Message>
  Message last() {
    return control_.all<Message>().at(control_.count<Message>() - 1);
  }

  // Acknowledges the last Submit.
  Submit accept() {
    Submit submit = last<Submit>();
    reply(Opened{submit.reader, submit.id, submit.request, 0});
    return submit;
  }

  // Answers the last Attach with a stream that has ended.
  void replay(const Submit& submit, const std::vector<Token>& tokens, Finish finish) {
    const ReaderId reader = last<Attach>().reader;
    control_lane_.send(lane_.self(),
                       Opened{reader, submit.id, submit.request, static_cast<uint32_t>(tokens.size()), true});
    finish_with(reader, tokens, finish);
  }

  void finish_with(ReaderId reader, const std::vector<Token>& tokens, Finish finish) {
    control_lane_.send(lane_.self(),
                       Delivered{reader, 0, tokens, is_complete(finish) ? finish : Finish::kNone});
    reply(Ended{reader, finish, static_cast<uint32_t>(tokens.size())});
  }

  std::shared_ptr<const Tokenizer> tokenizer_ = Tokenizer::synthetic();
  SimNetwork network_;
  SimLane& lane_ = network_.lane(Address::of(1, kFirstApiLane));
  SimLane& control_lane_ = network_.lane(Address::of(1));
  Mailbox control_{control_lane_};
  std::shared_ptr<Front> front_;
  std::optional<UseCounter> counter_;
  std::optional<ApiServer> server_;
  int answers_worded_away_ = 0;
  bool charges_lists_ = true;
  std::set<ReaderId> charged_;
};

}  // namespace moehub
