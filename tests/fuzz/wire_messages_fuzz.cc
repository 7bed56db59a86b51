// Any bytes, read as any message, are refused or give a value that reads back.

#include <array>

#include "base/check.h"
#include "every_message.h"

namespace moehub {
namespace {

template <typename Message>
void check_message(ByteView input) {
  Message message;
  if (!decode_message(input, message)) return;
  const Bytes encoded = encoded_message(message);
  Message again;
  MOEHUB_CHECK(decode_message(encoded, again));
  MOEHUB_CHECK(encoded_message(again) == encoded);
}

// The first byte chooses the type.
template <typename... Messages>
void check_one_of(ByteView input) {
  constexpr std::array kChecks = {&check_message<Messages>...};
  if (!input.empty()) kChecks[input[0] % kChecks.size()](input.subspan(1));
}

void check_any_message(ByteView input) { check_one_of<MOEHUB_EVERY_MESSAGE>(input); }

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  moehub::check_any_message({data, size});
  return 0;
}
