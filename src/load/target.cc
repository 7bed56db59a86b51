#include "load/target.h"

#include <regex>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "load/http_client.h"
#include "load/run_clock.h"

namespace moehub {
namespace {

asio::awaitable<void> get_json(ClientLoop& loop, ClientRequest request, Result<nlohmann::json>& result) {
  ClientConnection connection(loop);
  const std::string url = loop.target().endpoints[request.endpoint].url + request.path;
  const bool answered = co_await connection.fetch(request);
  if (!answered) {
    result = fail(fmt::format("{}: {}", url, connection.problem()));
  } else if (connection.status() != 200) {
    result = fail(fmt::format("{}: {} {:.300}", url, connection.status(), connection.body()));
  } else {
    result = nlohmann::json::parse(connection.body(), nullptr, false);
    if (!result->is_object()) result = fail(url + ": the answer is not a JSON object");
  }
}

}  // namespace

Result<ApiEndpoint> resolve_endpoint(const std::string& url) {
  static const std::regex shape(R"((http(s?)://(?:\[([^\]]+)\]|([^:/]+))(?::(\d{1,5}))?)(?:/v1)?/?)");
  std::smatch parts;
  if (url.size() > 512 || !std::regex_match(url, parts, shape) ||
      (parts[5].matched && std::stoi(parts[5]) > UINT16_MAX)) {
    return fail(fmt::format("'{}' is not an address like http://host:8000", url));
  }
  ApiEndpoint endpoint{
      .url = parts[1], .tls = parts[2].length() > 0, .host = parts[3].str() + parts[4].str()};
  endpoint.port = parts[5].matched ? std::stoi(parts[5]) : endpoint.tls ? 443 : 80;

  asio::io_context io;
  boost::system::error_code error;
  const auto found = asio::ip::tcp::resolver(io).resolve(endpoint.host, "", error);
  if (error) return fail(fmt::format("{}: {}", url, error.message()));
  for (const auto& entry : found) endpoint.addresses.push_back(entry.endpoint().address().to_string());
  // IPv4 first, because a local cluster listens on 127.0.0.1 and "localhost" is also ::1.
  std::ranges::stable_partition(
      endpoint.addresses, [](const std::string& address) { return address.find(':') == std::string::npos; });
  return endpoint;
}

Result<nlohmann::json> fetch_json(const Target& target, size_t endpoint, std::string_view path,
                                  ClientMethod method, Micros timeout, std::string_view body) {
  Result<nlohmann::json> result;
  ClientLoop loop(target);
  const ClientRequest request{.endpoint = endpoint,
                              .method = method,
                              .path = std::string(path),
                              .body = body,
                              .key = target.key(),
                              .deadline = run_time() + timeout};
  loop.spawn(get_json(loop, request, result));
  loop.run();
  return result;
}

}  // namespace moehub
