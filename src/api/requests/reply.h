#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "api/requests/draft.h"
#include "api/requests/pacer.h"

namespace moehub {

// Roughly the most that a reader of this request holds, apart from a large piece of its answer.
size_t bytes_to_read(const Request& request);

// What one client is sent of one stream. It has the tokens worded only as fast as the client takes them. A
// large piece, such as a whole answer, first waits for room and is then worded off the lane.
class Reply {
 public:
  enum class Progress : uint8_t { kWaiting, kMoreToWrite, kHolding, kToBeWorded, kDone };

  Reply(Reading reading, Front& front);
  ~Reply();
  Reply(const Reply&) = delete;
  Reply& operator=(const Reply&) = delete;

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
  Micros due_at() const { return piece_.wanted_at == kNever ? pacer_.due_at() : piece_.ask_at; }
  // After kToBeWorded: call the first on any thread, then the second on the lane, and advance again. The
  // reply must live until then.
  void word_away() { word(piece_.text.emplace()); }
  void come_back();

  Reading& reading() { return reading_; }
  bool opened() const { return phase_ != Phase::kUnopened && phase_ != Phase::kAnsweredUnopened; }
  bool answered() const { return phase_ >= Phase::kAnsweredUnopened; }
  bool is_cut_off() const { return cut_by_.has_value(); }
  // Less than that is sent even to a client that is cut off.
  bool has_large_piece_unsent() const { return unsent_bytes_ > kLargePieceBytes; }
  // It was unfinished, and is computed only while somebody reads it.
  bool needs_a_reader() const { return needs_a_reader_; }

 private:
  // There is a draft in kOpened and kStreaming.
  enum class Phase : uint8_t {
    kUnopened,
    kOpened,
    kStreaming,  // the head of its events is sent
    kAnsweredUnopened,
    kAnsweredWhole,
    kAnsweredInEvents,
  };
  // What the next piece of events is to have.
  struct EventsDue {
    size_t tokens = 0;
    bool end = false;
  };
  struct LargePiece {
    std::shared_ptr<RoomShare> room;  // from asking for it until the piece has been sent
    Micros wanted_at = kNever;        // while it waits for that room
    Micros ask_at = 0;
    // While another thread words it from what has come so far, whatever else comes waits here.
    std::optional<std::vector<std::function<void()>>> came_meanwhile;
    std::optional<std::string> text;
  };

  template <typename Last>
  const Last* last() const {
    return std::get_if<Last>(&last_);
  }
  bool has_last() const { return !last<std::monostate>(); }
  void note_new_tokens(size_t had, Micros now);
  Progress advance_unanswered(Micros now, std::string& scratch);
  Progress advance_whole(Micros now, std::string& scratch);
  Progress advance_events(Micros now, std::string& scratch);
  Progress word_and_send(size_t bytes, Micros now, std::string& scratch);
  bool take_room_for_piece(size_t bytes, Micros now);
  Progress wait_for_room(Micros now);
  Progress send_piece(std::string& piece, Micros now);
  void word(std::string& out);
  Progress send(std::string& text, Micros now);
  Progress end_at_once(const ApiError& error);
  void let_go();
  void free_slot();
  void count_unsent(size_t bytes);
  void send_comment(std::string_view comment, Micros now);
  Progress refuse_request(const ApiError& error);
  Progress respond(std::string body);
  Progress hand_over(ApiResult<EarlierStream> snapshot);

  Reading reading_;
  Front& front_;
  ModelMetrics* metrics_;  // the default model's, until the stream is opened
  Phase phase_ = Phase::kUnopened;
  std::unique_ptr<Draft> draft_;
  bool needs_a_reader_ = false;
  // Whichever came first of the request's last message and a failure.
  std::variant<std::monostate, Ended, EraseAnswer, ApiError> last_;
  std::optional<ApiError> cut_by_;

  Pacer pacer_;
  EventsDue due_;
  uint32_t sent_ = 0;
  Micros last_token_at_ = 0;
  Micros last_write_at_ = 0;

  RoomShare room_;
  size_t own_bytes_ = 0;     // of the room, without a large piece
  size_t unsent_bytes_ = 0;  // of the room, until the exchange has sent them
  LargePiece piece_;
};

}  // namespace moehub
