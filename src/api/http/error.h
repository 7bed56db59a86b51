#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include <nlohmann/json_fwd.hpp>
#include <tl/expected.hpp>

#include "api/http/exchange.h"
#include "base/ids.h"

namespace moehub {

// A failure in OpenAI's shape, sent as a response or as a stream's last event.
struct ApiError {
  int status = 400;
  std::string code;
  std::string message;
  std::string field;
  bool resumable = false;  // this node cannot go on, but the stream may be alive
  uint32_t retry_after_s = 1;
  std::optional<StreamId> stream;
  HttpHeaders headers;    // beyond those that follow from the rest
  std::string held_text;  // with a saved ending: the end of the answer's text, which no token's event had

  // What goes under "error".
  nlohmann::json to_json() const;
  HttpResponse to_response() const;
};

template <typename T = void>
using ApiResult = tl::expected<T, ApiError>;

inline tl::unexpected<ApiError> refuse(int status, std::string code, std::string message,
                                       std::string field = "") {
  return tl::unexpected(ApiError{status, std::move(code), std::move(message), std::move(field)});
}

// As ASCII. Bytes that are not UTF-8, which a client can put in a path, become U+FFFD.
std::string json_text(const nlohmann::json& value);

}  // namespace moehub
