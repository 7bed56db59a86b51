#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/front.h"
#include "api/pacer.h"
#include "api/shapes/wording.h"
#include "protocol/reading.h"

namespace moehub {

// What a client wants from a stream.
struct Reading {
  enum class Form : uint8_t {
    kEvents,    // server-sent events from `cursor`
    kWhole,     // one object, once the stream has ended
    kSnapshot,  // one object, now
    kEnding,    // only how it ended: the answer to a cancel
  };

  StreamId id;
  Form form = Form::kEvents;
  Cursor cursor;
  bool as_response = false;  // worded as /v1/responses, however it was asked for
  std::shared_ptr<HttpExchange> exchange;
  std::shared_ptr<Caller> caller;
  Caller::Slot slot;
  Micros submitted_at = 0;  // 0 unless this request made the stream
  // If set, the snapshot or the refusal goes here, not to the client.
  std::function<void(ApiResult<EarlierStream>)> take_snapshot;
  // If set, this answers the client, given how many streams are erased.
  std::function<void(uint32_t)> on_erased;
};

// One client's progress through one stream. It keeps the tokens, and words them only as fast as the client
// takes them.
class ClientReader {
 public:
  enum class Progress : uint8_t { kWaiting, kMoreToWrite, kHolding, kDone };

  ClientReader(Reading reading, Front& front);
  ~ClientReader();
  ClientReader(const ClientReader&) = delete;
  ClientReader& operator=(const ClientReader&) = delete;

  void on_opened(Opened opened, Micros now);
  // False if the tokens are not the next ones, which only a broken link can cause.
  [[nodiscard]] bool on_delivered(const Delivered& delivered, Micros now);
  void on_ended(const Ended& ended, Micros now);
  // The client still gets the tokens that came before.
  void fail(ApiError error);

  // Writes a bounded amount of what is due. `scratch` is only for its capacity.
  Progress advance(Micros now, std::string& scratch);
  void send_comment_if_quiet_since(Micros since, Micros now);

  // After kHolding: when to advance again.
  Micros due_at() const { return pacer_.due_at(); }

  Reading& reading() { return reading_; }
  bool opened() const { return wording_ != nullptr; }

 private:
  bool take_tokens(const Delivered& delivered, Micros now);
  Progress advance_events(Micros now, std::string& out);
  void send_comment(std::string_view comment, Micros now);
  void append_end(std::string& out);
  Progress refuse_request(const ApiError& error);
  Progress respond(std::string body);
  Progress respond_with_whole();
  Progress hand_over(ApiResult<EarlierStream> snapshot);
  std::optional<ApiError> cursor_past(size_t length) const;
  AnswerSoFar answer() const;

  Reading reading_;
  Front& front_;
  Request request_;
  MadeWith made_with_;
  std::unique_ptr<Logprobs> logprobs_;
  std::unique_ptr<Wording> wording_;
  std::optional<AnswerText> text_;
  bool worded_as_response_ = false;

  std::vector<Token> tokens_;
  Pacer pacer_;
  uint32_t saved_at_opening_ = 0;
  bool ended_at_opening_ = false;
  uint32_t worded_ = 0;
  Finish finish_ = Finish::kNone;
  bool ended_ = false;
  uint32_t ended_length_ = 0;
  std::optional<ApiError> error_;

  bool began_ = false;
  bool finish_sent_ = false;
  Micros last_token_at_ = 0;
  Micros last_write_at_ = 0;
};

}  // namespace moehub
