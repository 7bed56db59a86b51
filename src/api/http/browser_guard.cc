#include "api/http/browser_guard.h"

#include <arpa/inet.h>

#include <boost/algorithm/string/predicate.hpp>

#include "api/http/cors.h"

namespace moehub {
namespace {

// Any other name could be one that a stranger's DNS server points at this machine.
bool names_this_machine(std::string_view host) {
  if (host.empty() || host.starts_with("[::1]")) return true;
  const std::string name(host.substr(0, host.find(':')));
  in_addr address{};
  if (inet_pton(AF_INET, name.c_str(), &address) == 1) return ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET;
  return boost::iequals(name, "localhost");
}

bool is_foreign(const HttpRequest& request) {
  const std::string host(request.header("host"));
  const std::string_view origin = request.header("origin");
  if (!origin.empty()) return origin != "http://" + host && origin != "https://" + host;
  // Images and scripts are fetched with no Origin. A link to the page itself does no harm.
  const std::string_view site = request.header("sec-fetch-site");
  return (site == "cross-site" || site == "same-site") && request.path != "/";
}

}  // namespace

ApiResult<> refuse_foreign_pages(const HttpRequest& request, std::span<const std::string> allowed_origins) {
  if (!names_this_machine(request.header("host"))) {
    return refuse(403, "forbidden_host",
                  "a cluster without keys answers only to localhost or a loopback address");
  }
  if (is_listed_origin(request.header("origin"), allowed_origins)) return {};
  if (is_foreign(request)) {
    return refuse(403, "forbidden_origin", "a cluster without keys does not answer other sites' pages");
  }
  // The two encodings in which a form can carry JSON. The third is curl's default, and escapes every brace.
  const std::string_view type = request.header("content-type");
  if (boost::istarts_with(type, "text/plain") || boost::istarts_with(type, "multipart/")) {
    return refuse(415, "unsupported_media_type", "send the body with Content-Type: application/json");
  }
  return {};
}

}  // namespace moehub
