#pragma once

#include <random>
#include <string>
#include <vector>

#include "load/history.h"
#include "load/http_client.h"
#include "load/load_run.h"
#include "load/meter.h"
#include "load/traffic.h"

namespace moehub {

// One job and everything that happened to it.
struct Transcript {
  ClientJob job;
  std::vector<Exchange> exchanges;
  std::vector<Token> answer;
  bool complete = false;
  std::optional<StreamId> stream;  // once acknowledged
};

// A client that takes one stream at a time to its end, moving to another coordinator when it must.
class StreamClient {
 public:
  StreamClient(ClientLoop& loop, const ClientOptions& options, RunState& state, Meter& meter, uint64_t user);

  // Fills in the transcript for its job.
  asio::awaitable<void> ask(Transcript& transcript);
  // Reads an acknowledged stream again from index 0 to its ending.
  asio::awaitable<void> audit(Transcript& transcript);
  // Ends early if the run stops.
  asio::awaitable<void> pause(Micros duration);

 private:
  bool stopping() const;
  asio::awaitable<void> exchange(Transcript& transcript, Verb verb);
  asio::awaitable<void> read_events(Transcript& transcript, Exchange& record);
  asio::awaitable<void> read_refusal(Exchange& record);
  asio::awaitable<void> cancel(Transcript& transcript);
  asio::awaitable<void> move_on();
  bool take_events(Transcript& transcript, Exchange& record);
  void take_token(Transcript& transcript, Exchange& record, uint32_t index, Token token);
  void note_failed_connection(Exchange& record);
  void note_progress(Micros at);
  void note_computing();
  void note_prompt_computed(const ClientJob& job);
  void note_answer_computed(const Transcript& transcript);
  void note_heard();

  ClientLoop& loop_;
  const ClientOptions& options_;
  RunState& state_;
  Meter& meter_;
  uint64_t user_;
  std::minstd_rand random_;
  ClientConnection connection_;
  bool heard_ = false;

  // Of the current job.
  AnswerTiming timing_;
  Mishap mishap_ = Mishap::kNone;  // still to come
  Micros progress_at_ = 0;
  Micros computing_at_ = 0;  // when the server last said that the prompt had got further
  Micros retry_after_ = 0;
  uint32_t fruitless_tries_ = 0;
  std::string problem_;  // the latest
  bool hopeless_ = false;
};

}  // namespace moehub
