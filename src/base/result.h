#pragma once

#include <string>
#include <utility>

#include <tl/expected.hpp>

namespace moehub {

// A failure of the world, worded for the user: it names the file, field or peer.
struct Error {
  std::string message;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

inline tl::unexpected<Error> fail(std::string message) { return tl::unexpected(Error{std::move(message)}); }

}  // namespace moehub
