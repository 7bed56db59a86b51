#include "protocol/encoding.h"

#include <random>

#include <gtest/gtest.h>

#include "every_message.h"

namespace moehub {
namespace {

template <typename T>
void fill(T& value, std::mt19937_64& random) {
  if constexpr (std::is_same_v<T, bool> || std::is_enum_v<T>) {
    value = static_cast<T>(random() % 2);
  } else if constexpr (wire::Scalar<T>) {
    value = static_cast<T>(random() >> random() % 64);
  } else if constexpr (std::is_same_v<T, ByteView>) {
    static constexpr std::array<uint8_t, 3> kBytes{1, 2, 3};
    value = ByteView(kBytes).first(random() % 4);
  } else if constexpr (wire::Sequence<T>) {
    if constexpr (requires { value.resize(0); }) value.resize(random() % 3);
    for (auto& element : value) fill(element, random);
  } else if constexpr (wire::Optional<T>) {
    value.reset();
    if (random() % 2 == 0) fill(value.emplace(), random);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { fill(field, random); });
  }
}

Bytes every_bit_of(const auto& value) {
  Bytes bytes;
  wire::visit_bytes(value, [&](const void* data, size_t size) {
    std::copy_n(static_cast<const uint8_t*>(data), size, std::back_inserter(bytes));
  });
  return bytes;
}

template <typename Message>
void expect_to_arrive_whole() {
  std::mt19937_64 random(Message::kKind);
  Message received;
  for (int trial = 0; trial < 100; ++trial) {
    Message sent;
    fill(sent, random);
    const Bytes body = encoded_message(sent);
    ASSERT_TRUE(decode_message(body, received) && every_bit_of(received) == every_bit_of(sent))
        << typeid(Message).name();
  }
}

TEST(Encoding, EveryMessageArrivesWhole) {
  []<typename... Messages> { (expect_to_arrive_whole<Messages>(), ...); }.operator()<MOEHUB_EVERY_MESSAGE>();
}

struct Inner {
  uint32_t number = 0;
};
struct Earlier {
  std::vector<Inner> inners;
};

TEST(Encoding, ATaggedMessageMayGainFieldsAtAnyDepth) {
  struct LaterInner {
    uint32_t number = 0;
    float added = 7;
  };
  struct Later {
    std::vector<LaterInner> inners;
    std::string added;
  };
  Earlier earlier;
  Later later{{{1, 2}, {3, 4}}, "text"};
  ASSERT_TRUE(decode_message(encoded_message(later), earlier));
  ASSERT_TRUE(decode_message(encoded_message(earlier), later));
  EXPECT_EQ(every_bit_of(later), every_bit_of(Later{{{1, 7}, {3, 7}}, ""}));
}

TEST(Encoding, AFlatMessageMayGainColumns) {
  struct Later {
    std::vector<Inner> inners;
    std::vector<uint32_t> column;
    uint8_t added = 7;
  };
  Earlier earlier;
  Later later{{{1}, {3}}, {2, 4}, 5};
  ASSERT_TRUE(wire::decode_common_fields(every_bit_of(later), earlier));
  ASSERT_TRUE(wire::decode_common_fields(every_bit_of(earlier), later));
  EXPECT_EQ(every_bit_of(later), every_bit_of(Later{{{1}, {3}}, {}, 7}));
}

TEST(Encoding, EmptyElementsCannotFillTheMemory) {
  Bytes body;
  for (size_t count = 0; count <= tagged::kMostElements; ++count) body.insert(body.end(), {0x0a, 0});
  AskWhichErased question;
  EXPECT_FALSE(decode_message(body, question));
  EXPECT_TRUE(decode_message(ByteView(body).subspan(2), question));
}

TEST(Encoding, AMessageThatEndsInsideAFieldIsMalformed) {
  const auto is_read_when_cut = [](auto message) {
    const Bytes body = encoded_message(message);
    return decode_message(ByteView(body).first(body.size() - 1), message);
  };
  EXPECT_FALSE(is_read_when_cut(TokensSaved{{{}}}));
  EXPECT_FALSE(is_read_when_cut(StopStream{}));
}

}  // namespace
}  // namespace moehub
