#pragma once

#include <functional>

#include "api/http/exchange.h"

namespace moehub {

// For an order that a lane sees through by itself.
class NoClient final : public HttpExchange {
 public:
  // `waited` is that of the request which gave rise to the order.
  explicit NoClient(
      std::function<void(bool)> done = [](bool) {}, Micros waited = 0)
      : done_(std::move(done)), waited_(waited) {}

  void respond(const HttpResponse& response) override { done_(response.status == 200); }
  void begin_events(const HttpHeaders& /*headers*/) override {}
  void write(std::string_view /*events*/, bool /*last*/) override {}
  void abort() override {}
  bool backed_up() const override { return false; }
  bool closed() const override { return false; }
  Micros waited() const override { return waited_; }
  void watch(std::function<void()> /*on_change*/) override {}

 private:
  std::function<void(bool)> done_;
  Micros waited_;
};

}  // namespace moehub
