#include "net/tls.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

TEST(TlsSession, ChangesItsKeyBeforeThatWearsOutAndIsStillUnderstood) {
  const TlsContext context("a secret of some length");
  Bytes to_acceptor;
  Bytes to_dialler;
  TlsSession dialler(context, TlsSession::Role::kDialler, to_acceptor);
  TlsSession acceptor(context, TlsSession::Role::kAcceptor, to_dialler);
  FrameReader frames;
  while (!acceptor.established()) {
    ASSERT_TRUE(acceptor.decrypt(std::exchange(to_acceptor, {}), frames));
    ASSERT_TRUE(dialler.decrypt(std::exchange(to_dialler, {}), frames));
  }
  Bytes frame;
  append_frame(frame, 0x0101, {});
  const auto bytes_for_a_frame = [&] {
    to_acceptor.clear();
    dialler.encrypt(frame);
    EXPECT_TRUE(acceptor.decrypt(to_acceptor, frames) && frames.next());
    return to_acceptor.size();
  };
  const size_t usual = bytes_for_a_frame();
  size_t key_updates = 0;
  for (uint64_t i = 0; i < TlsSession::kRecordsPerKey + 10; ++i) key_updates += bytes_for_a_frame() > usual;
  EXPECT_EQ(key_updates, 1);
}

}  // namespace
}  // namespace moehub
