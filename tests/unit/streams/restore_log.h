#pragma once

#include <sstream>

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "streams/erasure/log_reader.h"

namespace moehub {

// The tests' process has this mark, since it has logged no other.
inline Result<ClusterLogs> read_own_logs(const std::string& text) {
  std::istringstream lines(text);
  return read_logs(lines, {0});
}

// What is logged while it exists, as a restore would be given it.
class CapturedLog {
 public:
  CapturedLog() {
    auto logger =
        std::make_shared<spdlog::logger>("c", std::make_shared<spdlog::sinks::ostream_sink_mt>(text_));
    logger->set_pattern("%Y-%m-%d %H:%M:%S.%e %n %l: %v");
    spdlog::set_default_logger(std::move(logger));
  }
  ~CapturedLog() { spdlog::set_default_logger(usual_); }

  std::string text() const { return text_.str(); }
  Logged read() const { return read_own_logs(text()).value(); }

 private:
  const std::shared_ptr<spdlog::logger> usual_ = spdlog::default_logger();
  std::ostringstream text_;
};

}  // namespace moehub
