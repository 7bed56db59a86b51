#include "api/monitoring/monitor.h"

#include "api/http/browser_guard.h"
#include "api/http/listener.h"
#include "api/monitoring/metrics.h"

namespace moehub {
namespace {

constexpr uint32_t kMonitorConnections = 64;

class HttpMonitor final : public Monitor, HttpHandler {
 public:
  HttpMonitor(std::unique_ptr<Listener> listener, std::function<MonitorReport()> report)
      : report_(std::move(report)), listener_(std::move(listener)) {
    listener_->add_handler(*this, nullptr);
    listener_->start();
  }
  ~HttpMonitor() override { listener_->stop(); }

  uint16_t port() const override { return listener_->port(); }

 private:
  std::optional<HttpResponse> screen(const HttpRequest& head) override {
    if (listener_->is_loopback()) {
      if (const auto allowed = refuse_foreign_pages(head); !allowed) return allowed.error().to_response();
    }
    if (head.path == "/health" || head.path == "/metrics") return std::nullopt;
    return ApiError{404, "not_found", "a worker serves only /health and /metrics"}.to_response();
  }

  void handle(HttpRequest request, std::shared_ptr<HttpExchange> exchange) override {
    MonitorReport report = report_();
    if (request.path == "/health") return exchange->respond(health_response(report.problem));
    report.samples.push_back(serving_sample(report.problem));
    exchange->respond(metrics_response(render_node_metrics(std::move(report.samples))));
  }

  std::function<MonitorReport()> report_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<Monitor>> Monitor::open(const ListenOptions& options,
                                               std::function<MonitorReport()> report) {
  ListenOptions small = options;
  small.limits.body_bytes = 0;
  small.limits.connections = kMonitorConnections;
  return Listener::open(small).map([&](std::unique_ptr<Listener> listener) -> std::unique_ptr<Monitor> {
    return std::make_unique<HttpMonitor>(std::move(listener), std::move(report));
  });
}

}  // namespace moehub
