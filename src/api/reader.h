#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/front.h"
#include "api/keys/limits.h"
#include "api/pacer.h"
#include "api/shapes/wording.h"
#include "protocol/reading.h"

namespace moehub {

// Choices that go out as one object. They take their room together once all have ended, since one that held
// room while another waited for some could do so for ever.
struct WholeChoices {
  size_t unfinished = 0;
  size_t bytes = 0;
  std::weak_ptr<RoomShare> room;
};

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
  std::string key;  // the caller's, which a gateway must show
  KeyLimits::Slot slot;
  std::shared_ptr<RoomShare> paid_room;  // for a submitted request, until it is acknowledged
  std::shared_ptr<WholeChoices> whole_choices;
  bool is_one_of_several = false;
  Micros submitted_at = 0;        // 0 unless this request made the stream
  bool retry_runs_twice = false;  // it has no key, and its stream goes on unread
  // If set, the snapshot or the refusal goes here, not to the client.
  std::function<void(ApiResult<EarlierStream>)> take_snapshot;
  // Likewise for the answer to an erasure.
  std::function<void(ApiResult<EraseAnswer>)> take_erasure;
};

// Roughly the most that a reader of this request holds, apart from a large piece of its answer.
size_t bytes_to_read(const Request& request);

// One client's progress through one stream. It keeps the tokens, and words them only as fast as the client
// takes them. A large piece, such as a whole answer, first waits for room and is then worded off the lane.
class ClientReader {
 public:
  enum class Progress : uint8_t { kWaiting, kMoreToWrite, kHolding, kToBeWorded, kDone };

  ClientReader(Reading reading, Front& front);
  ~ClientReader();
  ClientReader(const ClientReader&) = delete;
  ClientReader& operator=(const ClientReader&) = delete;

  void on_opened(Opened opened, Micros now);
  void on_delivered(const Delivered& delivered, Micros now);
  void on_ended(const Ended& ended, Micros now);
  void on_erased(const EraseAnswer& answer);
  // The client still gets the tokens that came before.
  void fail(ApiError error);
  // The client gets no more of the answer, even if all of it has come.
  void cut_off(ApiError error);

  // Instead of reading a stream: sends an answer that is ready, if its key has the room.
  void give(const HttpResponse& response);

  // Writes a bounded amount of what is due. `scratch` is only for its capacity.
  Progress advance(Micros now, std::string& scratch);
  void send_comment_if_quiet_since(Micros since, Micros now);

  // After kHolding: when to advance again.
  Micros due_at() const { return room_wanted_at_ == kNever ? pacer_.due_at() : ask_for_room_at_; }
  // After kToBeWorded: call the first on any thread, then the second on the lane, and advance again. The
  // reader must live until then.
  void word_away();
  void come_back();

  Reading& reading() { return reading_; }
  bool opened() const { return opened_; }
  bool is_cut_off() const { return cut_by_.has_value(); }
  bool answered() const { return answered_; }
  // It was unfinished, and is computed only while somebody reads it.
  bool needs_a_reader() const { return needs_a_reader_; }

 private:
  // What the next piece of events is to have.
  struct EventsDue {
    size_t tokens = 0;
    bool end = false;
  };

  void put_off(std::function<void()> call) { came_meanwhile_.push_back(std::move(call)); }
  bool can_word(std::span<const Token> tokens) const;
  bool take_words(const Delivered& delivered, Micros now);
  void measure_scores(const Delivered& delivered);
  bool take_tokens(const Delivered& delivered, Micros now);
  Progress advance_unanswered(Micros now, std::string& scratch);
  Progress advance_events(Micros now, std::string& scratch);
  Progress word_and_send(size_t bytes, Micros now, std::string& scratch);
  bool take_room_for_piece(size_t bytes, Micros now);
  Progress wait_for_room(Micros now);
  void word(std::string& out);
  Progress send(std::string& text, Micros now);
  Progress end_at_once(const ApiError& error);
  void let_go();
  void free_slot();
  void count_unsent(size_t bytes);
  size_t bytes_of_whole() const;
  size_t bytes_of_start() const;
  void send_comment(std::string_view comment, Micros now);
  void append_end(std::string& out);
  Progress refuse_request(const ApiError& error);
  Progress respond(std::string body);
  Progress hand_over(ApiResult<EarlierStream> snapshot);
  std::optional<ApiError> cursor_past(size_t length) const;
  enum class Held : uint8_t { kShownAtTheEnd, kLeftOut };
  AnswerSoFar answer(Held held = Held::kShownAtTheEnd) const;

  Reading reading_;
  Front& front_;
  RoomShare room_;
  size_t own_bytes_ = 0;  // of the room, without a large piece
  bool opened_ = false;
  bool needs_a_reader_ = false;
  Request request_;
  MadeWith made_with_;
  bool other_controls_ = false;  // its model had, so some tokens cannot be worded
  std::unique_ptr<Logprobs> logprobs_;
  std::unique_ptr<Wording> wording_;
  std::optional<AnswerText> text_;
  bool worded_as_response_ = false;
  // The most that these take in an answer. The scores' bytes include those of the prompt's.
  size_t prompt_bytes_ = 0;
  size_t tokens_bytes_ = 0;
  size_t scores_bytes_ = 0;
  size_t prompt_scores_bytes_ = 0;

  std::vector<Token> tokens_;
  Pacer pacer_;
  uint32_t saved_at_opening_ = 0;
  bool ended_at_opening_ = false;
  uint32_t worded_ = 0;
  uint32_t sent_ = 0;
  Finish finish_ = Finish::kNone;
  bool ended_ = false;
  uint32_t ended_length_ = 0;
  std::optional<EraseAnswer> erased_;
  std::optional<ApiError> error_;
  std::optional<ApiError> cut_by_;

  EventsDue due_;
  Micros room_wanted_at_ = kNever;
  Micros ask_for_room_at_ = 0;
  // While it is away, another thread uses what has come so far, and whatever comes meanwhile waits.
  bool away_ = false;
  std::vector<std::function<void()>> came_meanwhile_;
  std::shared_ptr<RoomShare> piece_room_;  // from asking for it until the piece has been sent
  std::optional<std::string> large_piece_;
  size_t unsent_bytes_ = 0;  // of the room, until the exchange has sent them

  bool began_ = false;
  bool answered_ = false;
  bool finish_sent_ = false;
  Micros last_token_at_ = 0;
  Micros last_write_at_ = 0;
};

}  // namespace moehub
