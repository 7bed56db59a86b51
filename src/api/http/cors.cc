#include "api/http/cors.h"

#include <algorithm>

#include <boost/algorithm/string/predicate.hpp>

#include "api/http/error.h"

namespace moehub {

bool is_listed_origin(std::string_view origin, std::span<const std::string> allowed) {
  return std::ranges::any_of(allowed,
                             [&](const std::string& listed) { return boost::iequals(listed, origin); });
}

HttpHeaders cors_headers(std::string_view origin, std::span<const std::string> allowed) {
  if (!is_listed_origin(origin, allowed)) return {};
  return {{"Access-Control-Allow-Origin", std::string(origin)},
          {"Access-Control-Expose-Headers", "X-Stream-Id, Retry-After, X-Should-Retry"},
          {"Vary", "Origin"}};
}

std::optional<HttpResponse> answer_preflight(const HttpRequest& head, std::span<const std::string> allowed) {
  if (head.method != "OPTIONS" || head.header("access-control-request-method").empty()) return std::nullopt;
  if (!is_listed_origin(head.header("origin"), allowed)) {
    return ApiError{403, "forbidden_origin", "this origin is not in the cluster file's allowed_origins"}
        .to_response();
  }
  // SDKs add headers of their own, so whichever are asked for are allowed.
  return HttpResponse{.status = 204,
                      .headers = {{"Access-Control-Allow-Methods", "GET, POST, DELETE"},
                                  {"Access-Control-Allow-Headers",
                                   std::string(head.header("access-control-request-headers"))},
                                  {"Access-Control-Max-Age", "600"}}};
}

}  // namespace moehub
