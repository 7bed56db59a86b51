#include "net/frames.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "net/delay_line.h"
#include "net/transit.h"
#include "support/feed_frames.h"

namespace moehub {
namespace {

using Messages = std::vector<std::pair<MessageKind, Bytes>>;

RC_GTEST_PROP(FrameReader, ReturnsTheSameFramesHoweverTheStreamIsCut, (const Messages& sent)) {
  Bytes stream;
  for (const auto& [kind, body] : sent) append_frame(stream, kind, body);
  FrameReader reader;
  Messages received;
  for (ByteView rest = stream; !rest.empty();) {
    const size_t piece = *rc::gen::inRange<size_t>(1, rest.size() + 1);
    feed(reader, rest.first(piece));
    rest = rest.subspan(piece);
    while (const auto frame = reader.next())
      received.emplace_back(frame->kind, Bytes(frame->body.begin(), frame->body.end()));
  }
  RC_ASSERT(received == sent);
}

TEST(FrameReader, RefusesAnOversizedFrameFromItsHeaderAlone) {
  for (const size_t limit : {kMaxMessageBytes, kMaxFrameBytes}) {
    Bytes stream;
    wire::encode(static_cast<uint32_t>(limit + 1), stream);
    wire::encode(MessageKind{0x0101}, stream);
    append_frame(stream, 0x0101, {});
    FrameReader reader;
    feed(reader, stream);
    EXPECT_FALSE(reader.next(limit));
    EXPECT_TRUE(reader.broken());
    EXPECT_FALSE(reader.next(limit));
  }
}

TEST(DelayLine, ReleasesByTimeAndThenByArrival) {
  struct Log : Actor {
    void on_message(const Envelope& envelope) override { kinds.push_back(envelope.kind); }
    void on_link_down(Address) override { kinds.push_back(-1); }
    Micros poll() override { return kNever; }
    std::vector<int> kinds;
  } log;
  DelayLine line;
  line.hold(20, Address{16}, {301});
  line.hold(20, Address{16}, {302});
  line.hold_link_down(20, Address{16});
  line.hold(10, Address{32}, {303});
  line.hold(21, Address{32}, {304});
  line.release(20, log);
  EXPECT_EQ(log.kinds, (std::vector{303, 301, 302, -1}));
  EXPECT_EQ(line.next_due(), 21);
}

TEST(DelayLine, KeepsEachBodyWholeWhileOthersComeAndGo) {
  struct Checker : Actor {
    void on_message(const Envelope& envelope) override {
      EXPECT_TRUE(
          std::ranges::equal(envelope.body, Bytes(envelope.kind, static_cast<uint8_t>(envelope.kind))));
      ++count;
    }
    Micros poll() override { return kNever; }
    int count = 0;
  } checker;
  DelayLine line;
  FrameReader reader;
  for (MessageKind now = 300; now < 1300; ++now) {
    Bytes stream;
    append_frame(stream, now, Bytes(now, static_cast<uint8_t>(now)));
    feed(reader, stream);
    if (now % 97 == 0) reader.drop_buffer();
    line.hold(now + now * 7 % 11, Address{16}, reader.next().value());
    line.release(now, checker);
  }
  line.release(2000, checker);
  EXPECT_EQ(checker.count, 1000);
}

RC_GTEST_PROP(Transits, LeaveOutTheClocksDifferenceAndThePeersWait,
              (uint32_t start, uint32_t ahead, uint16_t out, uint16_t wait, uint16_t back)) {
  Transits here;
  Transits there;
  const Micros arrived = Micros{start} + out;
  there.note(here.stamp(start), arrived + ahead);
  RC_ASSERT(!there.round_trip());
  here.note(there.stamp(arrived + ahead + wait), arrived + wait + back);
  RC_ASSERT(here.round_trip().value() == out + back);
}

}  // namespace
}  // namespace moehub
