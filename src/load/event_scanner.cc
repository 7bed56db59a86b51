#include "load/event_scanner.h"

#include <charconv>
#include <cstring>

namespace moehub {
namespace {

// What follows `key`, past any spaces and an opening bracket; empty if the key is absent.
std::string_view value_after(std::string_view json, std::string_view key) {
  const auto* found = static_cast<const char*>(memmem(json.data(), json.size(), key.data(), key.size()));
  if (found == nullptr) return {};
  json.remove_prefix(found - json.data() + key.size());
  while (json.starts_with(' ') || json.starts_with('[')) json.remove_prefix(1);
  return json;
}

std::optional<uint32_t> number_after(std::string_view json, std::string_view key) {
  const std::string_view value = value_after(json, key);
  uint32_t number = 0;
  if (std::from_chars(value.begin(), value.end(), number).ec != std::errc()) return std::nullopt;
  return number;
}

Finish ending_in_error(std::string_view json) {
  if (!value_after(json, "\"resumable\":").starts_with("false")) return Finish::kNone;
  const std::string_view code = value_after(json, "\"code\":");
  if (code.starts_with("\"cancelled\"")) return Finish::kCancelled;
  return code.starts_with("\"deadline_exceeded\"") ? Finish::kDeadline : Finish::kDiverged;
}

StreamEvent parse_data(std::string_view data) {
  StreamEvent event{.data = data};
  if (data.starts_with("[DONE]")) {
    event.kind = StreamEvent::Kind::kDone;
  } else if (data.starts_with("{\"error\"")) {
    event.kind = StreamEvent::Kind::kError;
    event.finish = ending_in_error(data);
  } else {
    event.index = number_after(data, "\"token_index\":");
    event.token = number_after(data, "\"token_ids\":").value_or(0);
    const std::string_view reason = value_after(data, "\"finish_reason\":");
    if (reason.starts_with("\"stop\"")) event.finish = Finish::kStop;
    if (reason.starts_with("\"length\"")) event.finish = Finish::kLength;
  }
  return event;
}

}  // namespace

std::optional<StreamEvent> scan_event(std::string_view& text) {
  constexpr std::string_view kPrefix = "data: ";
  for (size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
    const std::string_view line = text.substr(0, end);
    text.remove_prefix(end + 1);
    if (line.starts_with(kPrefix)) return parse_data(line.substr(kPrefix.size()));
    if (line.starts_with(": computing")) return StreamEvent{.kind = StreamEvent::Kind::kComputing};
  }
  return std::nullopt;
}

}  // namespace moehub
