#include "api/http/error.h"

#include <nlohmann/json.hpp>

namespace moehub {
namespace {

const char* type_of(int status) {
  switch (status) {
    case 401:
      return "authentication_error";
    case 403:
      return "permission_error";
    case 404:
      return "not_found_error";
    case 429:
      return "rate_limit_error";
    default:
      return status < 500 ? "invalid_request_error" : "server_error";
  }
}

}  // namespace

nlohmann::json ApiError::to_json() const {
  nlohmann::json error{{"message", message},
                       {"type", type_of(status)},
                       {"code", code},
                       {"param", field.empty() ? nlohmann::json() : nlohmann::json(field)},
                       {"resumable", resumable}};
  // LangChain, which summarises a chat that is too long, looks for the code in the message.
  if (code == "context_length_exceeded") error["message"] = message + " (" + code + ")";
  if (!held_text.empty()) error["held_text"] = held_text;
  return error;
}

HttpResponse ApiError::to_response() const {
  HttpResponse response{.status = status, .body = json_text({{"error", to_json()}}), .headers = headers};
  if (status == 429 || status == 503)
    response.headers.emplace_back("Retry-After", std::to_string(retry_after_s));
  if (status == 401) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  if (stream) response.headers.emplace_back("X-Stream-Id", stream->to_string());
  // OpenAI's SDKs would otherwise answer a saved ending by asking again, and so undo a cancel.
  if (stream && !resumable) response.headers.emplace_back("X-Should-Retry", "false");
  return response;
}

HttpResponse HttpHandler::turn_away(const HttpRequest& /*head*/, const ApiError& error) {
  return error.to_response();
}

std::string json_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

}  // namespace moehub
