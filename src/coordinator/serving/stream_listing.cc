#include "coordinator/serving/stream_listing.h"

#include "base/answer_layout.h"

namespace moehub {
namespace {

// Parked streams pile up until their deadline, and the control lane must not pause for a long list.
constexpr size_t kMostRows = 10'000;

StreamRow row_of(const StreamId& id, const Request& request, Micros age) {
  return {.id = id,
          .owner = request.owner,
          .age = std::max<Micros>(0, age),
          .prompt_tokens = static_cast<uint32_t>(request.generation.prompt.size()),
          .max_tokens = request.generation.max_tokens,
          .background = request.background,
          .flex = request.precedence.flex};
}

}  // namespace

StreamList list_streams(const ListStreams& query, const Replica& replica, WatchedStreams& watched,
                        const StreamReaders& readers, const AwakeClock& clock) {
  StreamList list{query.query};
  const auto is_wanted = [&](const StreamId& id) { return query.only.value_or(id) == id; };
  replica.for_each_unfinished([&, wall = replica.wall()](const RecordView& record) {
    if (!is_wanted(record.id)) return;
    StreamRow row = row_of(record.id, record.request, wall - record.request.created_wall);
    row.tokens = AnswerLayout(record.request.generation).answer_tokens_in(record.saved.size());
    row.activity = StreamActivity::kParked;
    if (const Stream* stream = watched.find(record.id)) {
      row.readers = stream->reading;
      if (stream->drive.is_computing)
        row.activity = row.tokens == 0 ? StreamActivity::kPrefill : StreamActivity::kDecoding;
    }
    list.rows.push_back(row);
  });
  for (const auto& [key, reader] : readers.all()) {
    const bool waits = reader.stage == RequestStage::kQueued || reader.stage == RequestStage::kFindingRoom;
    if (!waits || !reader.unsaved || !is_wanted(reader.stream)) continue;
    const Submit& submit = reader.unsaved->submit;
    list.rows.push_back(row_of(reader.stream, submit.request, submit.age + clock.now() - reader.came_at));
    list.rows.back().readers = 1;
  }
  if (list.rows.size() > kMostRows) {
    std::ranges::partition(list.rows,
                           [](const auto& row) { return row.activity != StreamActivity::kParked; });
    list.left_out = list.rows.size() - kMostRows;
    list.rows.resize(kMostRows);
  }
  return list;
}

}  // namespace moehub
