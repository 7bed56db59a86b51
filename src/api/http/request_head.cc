#include "api/http/request_head.h"

#include <algorithm>

#include <boost/algorithm/string/predicate.hpp>

#include "base/percent_escapes.h"

namespace moehub {
namespace {

size_t count_headers(const HttpRequest& head, std::string_view name) {
  return std::ranges::count(head.headers, name, &HttpHeaders::value_type::first);
}

std::string normal_path(std::string_view raw) {
  std::string path;
  for (size_t i = 0; i < raw.size(); ++i) {
    if (raw[i] == '/' && (i + 1 == raw.size() || raw[i + 1] == '/')) continue;
    path += raw[i];
  }
  return path.empty() ? "/" : without_percent_escapes(path);
}

}  // namespace

void set_target(HttpRequest& request, std::string_view target) {
  if (boost::istarts_with(target, "http://") || boost::istarts_with(target, "https://")) {
    target.remove_prefix(target.find("//") + 2);
    const std::string_view authority = target.substr(0, target.find_first_of("/?"));
    target.remove_prefix(authority.size());
    std::erase_if(request.headers, [](const auto& header) { return header.first == "host"; });
    request.headers.emplace_back("host", authority);
  }
  const size_t mark = std::min(target.find('?'), target.size());
  request.path = normal_path(target.substr(0, mark));
  request.query = target.substr(std::min(mark + 1, target.size()));
}

ApiResult<> check_framing(const HttpRequest& head, bool has_chunks) {
  if (count_headers(head, "host") > 1) return refuse(400, "invalid_http", "the request has two Host headers");
  const size_t encodings = count_headers(head, "transfer-encoding");
  if (encodings == 0) return {};
  if (encodings == 1 && boost::iequals(head.header("transfer-encoding"), "chunked") && has_chunks &&
      count_headers(head, "content-length") == 0) {
    return {};
  }
  return refuse(400, "invalid_http",
                "Transfer-Encoding must be just `chunked`, in HTTP/1.1 and with no Content-Length");
}

ApiResult<> check_content_encoding(const HttpRequest& head) {
  for (const auto& [name, value] : head.headers) {
    if (name != "content-encoding" || value.empty() || boost::iequals(value, "identity")) continue;
    auto refusal = refuse(415, "unsupported_media_type",
                          "Content-Encoding is not supported; send the body uncompressed");
    refusal.value().headers = {{"Accept-Encoding", "identity"}};
    return refusal;
  }
  return {};
}

}  // namespace moehub
