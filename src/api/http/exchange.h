#pragma once

// HTTP as the routes see it, with no sockets or parser in sight.

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace moehub {

struct ApiError;

using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

struct HttpRequest {
  std::string method;
  std::string path;  // percent-decoded
  std::string query;
  HttpHeaders headers;  // names in lower case
  std::string body;
  std::shared_ptr<void> body_room;  // counts the body against the listener's bound for as long as it is kept

  // Empty if absent.
  std::string_view header(std::string_view name) const;
  // Not percent-decoded: every parameter that we read is a number or a word.
  std::optional<std::string_view> parameter(std::string_view name) const;
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  HttpHeaders headers;
};

// One request's way back to its client: respond(), or begin_events(), write()s and a last write().
// Only the connection's thread may call it. No call blocks or calls back, and none fails: what is sent to a
// client that has gone, or after the answer's end, is dropped.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;

  virtual void respond(const HttpResponse& response) = 0;
  // The head of a 200 with server-sent events. It goes out with the first write().
  virtual void begin_events(const HttpHeaders& headers) = 0;
  virtual void write(std::string_view events, bool last) = 0;
  // Breaks the connection, and drops what the kernel has not yet taken.
  virtual void abort() = 0;
  // The kernel is given no more for as long as the result is kept. Null if the answer cannot be paused now.
  virtual std::shared_ptr<void> pause() { return nullptr; }

  // Earlier bytes are still waiting for the client, so more would only pile up.
  virtual bool backed_up() const = 0;
  // The client has gone, or has had its answer.
  virtual bool closed() const = 0;
  // Or it has closed its sending half, as one that gives up does, even if that has not been read yet.
  virtual bool may_have_left() const { return closed(); }
  // Called once if the client closes its sending half before it has had its answer.
  virtual void watch_input(const std::function<void()>& /*on_end*/) {}
  // How long the request lay in the socket before it was read, as it does while this process is frozen.
  virtual Micros waited() const { return 0; }
  // Called when backed_up() clears or the client goes, until the whole response has been sent.
  virtual void watch(std::function<void()> on_change) = 0;
};

class HttpHandler {
 public:
  virtual ~HttpHandler() = default;
  // Sees the head alone, so that a stranger cannot make us hold a body. Returns the refusal, if any.
  virtual std::optional<HttpResponse> screen(const HttpRequest& head) = 0;
  // Whose room the body takes. With nobody's, the request is handled without it.
  virtual std::optional<OwnerId> owner_of(const HttpRequest& /*head*/) { return 0; }
  // Words a refusal that the connection has decided on.
  virtual HttpResponse turn_away(const HttpRequest& head, const ApiError& error);
  virtual void handle(HttpRequest request, std::shared_ptr<HttpExchange> exchange) = 0;
};

}  // namespace moehub
