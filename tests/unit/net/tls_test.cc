#include "net/tls.h"

#include <random>

#include <gtest/gtest.h>

namespace moehub {
namespace {

constexpr std::string_view kSecret = "a secret of some length";
constexpr CipherLibrary kPlainOpenSsl;

struct Connection {
  Connection(const TlsContext& diallers, const TlsContext& acceptors)
      : dialler(diallers, TlsSession::Role::kDialler, to_acceptor),
        acceptor(acceptors, TlsSession::Role::kAcceptor, to_dialler) {
    for (int flight = 0; flight < 2; ++flight) {
      EXPECT_TRUE(acceptor.decrypt(std::exchange(to_acceptor, {}), frames));
      EXPECT_TRUE(dialler.decrypt(std::exchange(to_dialler, {}), frames));
    }
    EXPECT_TRUE(acceptor.established());
  }

  Bytes sealed(ByteView body) {
    Bytes frame;
    append_frame(frame, 0x0101, body);
    dialler.encrypt(frame);
    return std::exchange(to_acceptor, {});
  }

  Bytes to_acceptor;
  Bytes to_dialler;
  TlsSession dialler;
  TlsSession acceptor;
  FrameReader frames;
};

TEST(TlsSession, TheQuickestCipherAndOpenSslsOwnUnderstandEachOther) {
  const TlsContext quickest(kSecret);
  const TlsContext plain(kSecret, false, kPlainOpenSsl);
  std::mt19937 random(1);
  for (const auto& [from, to] : {std::pair(&quickest, &plain), std::pair(&plain, &quickest)}) {
    Connection link(*from, *to);
    for (size_t size = 0; size < 70'000; size += size < 1700 ? 1 : random() % 1000) {
      Bytes body(size);
      std::ranges::generate(body, std::ref(random));
      ASSERT_TRUE(link.acceptor.decrypt(link.sealed(body), link.frames));
      ASSERT_TRUE(std::ranges::equal(link.frames.next().value().body, body));
    }
  }
}

#ifdef __x86_64__
// What __builtin_cpu_supports() reads. Unlike CPUID, it leaves out what the system has switched off.
extern "C" uint32_t processor_model[4] asm("__cpu_model");

TEST(CipherLibraryDeathTest, IsOpenSslsOwnIfTheSystemHasSwitchedAvx512Off) {
  // A new process, since the choice is made once.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto choose_without_avx512 = [] {
    constexpr size_t kFeatures = 3;
    constexpr uint32_t kAvx512 = 1 << 15;
    processor_model[kFeatures] &= ~kAvx512;
    std::_Exit(quickest_cipher_library().context != nullptr);
  };
  EXPECT_EXIT(choose_without_avx512(), testing::ExitedWithCode(0), "");
}
#endif

TEST(TlsSession, DeliversNoRecordThatWasChangedOrRepeated) {
  const TlsContext context(kSecret);
  const Bytes body(70, 7);
  for (size_t place = 0, size = 1; place < size; ++place) {
    Connection link(context, context);
    Bytes record = link.sealed(body);
    size = record.size();
    record[place] ^= 1 << place % 8;
    std::ignore = link.acceptor.decrypt(record, link.frames);
    EXPECT_FALSE(link.frames.next()) << place;
  }
  Connection link(context, context);
  const Bytes record = link.sealed(body);
  EXPECT_TRUE(link.acceptor.decrypt(record, link.frames) && link.frames.next());
  EXPECT_FALSE(link.acceptor.decrypt(record, link.frames) || link.frames.next());
}

TEST(TlsSession, ChangesItsKeyBeforeThatWearsOutAndIsStillUnderstood) {
  const TlsContext context(kSecret);
  const TlsContext plain(kSecret, false, kPlainOpenSsl);
  for (const TlsContext* acceptors : {&context, &plain}) {
    Connection link(context, *acceptors);
    const auto bytes_for_a_frame = [&] {
      const Bytes records = link.sealed({});
      EXPECT_TRUE(link.acceptor.decrypt(records, link.frames) && link.frames.next());
      return records.size();
    };
    const size_t usual = bytes_for_a_frame();
    size_t key_updates = 0;
    for (uint64_t i = 0; i < TlsSession::kRecordsPerKey + 10; ++i) key_updates += bytes_for_a_frame() > usual;
    EXPECT_EQ(key_updates, 1);
  }
}

}  // namespace
}  // namespace moehub
