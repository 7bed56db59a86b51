#include "api/requests/refusals.h"

namespace moehub {

ApiError resumable_error(std::string code, std::string message) {
  return {.status = 503, .code = std::move(code), .message = std::move(message), .resumable = true};
}

ApiError interruption(bool acknowledged, const std::string& cause) {
  if (acknowledged)
    return resumable_error("unavailable", cause + "; resume the stream on another coordinator");
  return resumable_error("outcome_unknown", cause + "; the outcome of this request is unknown");
}

// OpenAI's SDKs would send it again, as they do after any 409.
ApiError reused_key(std::string message) {
  return {.status = 409,
          .code = "idempotency_key_reused",
          .message = std::move(message),
          .headers = {{"X-Should-Retry", "false"}}};
}

ApiError error_of(const Refused& refused, bool is_new) {
  ApiError error = resumable_error("unavailable", refused.message);
  error.retry_after_s = refused.retry_after_s;
  switch (refused.why) {
    case Refusal::kNotFound:
      return unknown_stream();
    case Refusal::kWrongModel:
      return {409, "wrong_model", refused.message};
    case Refusal::kKeyReused:
      return reused_key(refused.message);
    case Refusal::kOverloaded:
      if (refused.never_fits) return {400, "context_length_exceeded", refused.message, "max_tokens"};
      error.status = 429;
      error.code = "overloaded";
      [[fallthrough]];
    case Refusal::kUnavailable:
      error.resumable = !is_new;
      break;
    case Refusal::kOutcomeUnknown:
      error.code = "outcome_unknown";
      break;
    case Refusal::kStalled:
      error.code = "stalled";
      break;
  }
  return error;
}

}  // namespace moehub
