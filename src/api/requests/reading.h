#pragma once

#include <functional>
#include <memory>
#include <string>

#include "api/keys/limits.h"
#include "api/lane/shared_room.h"
#include "api/requests/origin.h"
#include "api/shapes/conversation.h"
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
  std::shared_ptr<Origin> origin;        // likewise
  std::shared_ptr<WholeChoices> whole_choices;
  bool is_one_of_several = false;
  bool ends_with_its_list = false;  // see LastToken
  Micros submitted_at = 0;          // 0 unless this request made the stream
  bool retry_runs_twice = false;    // it has no key, and its stream goes on unread
  // If set, the snapshot or the refusal goes here, not to the client.
  std::function<void(ApiResult<EarlierStream>)> take_snapshot;
  // Likewise for the answer to an erasure.
  std::function<void(ApiResult<EraseAnswer>)> take_erasure;
};

}  // namespace moehub
