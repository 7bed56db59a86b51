#include "admin/batch_files.h"

#include <fcntl.h>

#include <fstream>
#include <set>

#include <fmt/ranges.h>
#include <xxhash.h>
#include <nlohmann/json.hpp>

#include "base/edit_lock.h"
#include "base/files.h"
#include "base/json_text.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
// The order of a schema's or a tool's fields decides the answer.
using Json = nlohmann::ordered_json;

constexpr std::array kUrls{"/v1/completions", "/v1/chat/completions", "/v1/responses"};
constexpr std::string_view kLineStart = R"({"id":"batch_req_)";

// `handle` gets each line that is not blank, and whether a line feed follows it.
Result<> for_each_line(const fs::path& path, const auto& handle) {
  std::ifstream file(path);
  std::string line;
  for (size_t number = 1; std::getline(file, line); ++number) {
    if (without_bom(line).find_first_not_of(" \t\r") == std::string::npos) continue;
    if (const Result<> handled = handle(without_bom(line), !file.eof()); !handled)
      return fail(fmt::format("{}, line {}: it {}", path.string(), number, handled.error().message));
  }
  return file.eof() ? Result<>() : fail_to("read", path);
}

Result<Json> parse_line(std::string_view line) {
  return parse_json_line(line).map([&](const auto&) { return Json::parse(line); });
}

Result<BatchRequest> request_in(Json line) {
  if (!line["custom_id"].is_string()) return fail("needs a `custom_id` that is a string");
  if (!line["method"].is_null() && line["method"] != "POST") return fail("has a `method` other than POST");
  if (std::ranges::none_of(kUrls, [&](const char* url) { return line["url"] == url; }))
    return fail(fmt::format("needs a `url` that is one of {}", fmt::join(kUrls, ", ")));
  Json body = std::move(line["body"]);
  if (!body.is_object()) return fail("needs a `body` that is an object");
  for (const char* field : {"stream", "stream_options", "background"}) body.erase(field);
  body["service_tier"] = "flex";
  return BatchRequest{line["custom_id"], line["url"], body.dump()};
}

// A power loss can leave zeros.
bool is_cut_short(std::string_view last_line) {
  const std::string_view start = last_line.substr(0, std::min(last_line.find('\0'), kLineStart.size()));
  return kLineStart.starts_with(start);
}

}  // namespace

Result<std::vector<BatchRequest>> read_batch(const fs::path& path) {
  std::vector<BatchRequest> requests;
  std::set<std::string> ids;
  const auto add = [&](BatchRequest request) -> Result<> {
    if (!ids.insert(request.custom_id).second)
      return fail(fmt::format("repeats the `custom_id` {:?}", request.custom_id));
    requests.push_back(std::move(request));
    return {};
  };
  return for_each_line(path, [&](std::string_view line,
                                 bool) { return parse_line(line).and_then(request_in).and_then(add); })
      .map([&] { return std::move(requests); });
}

Result<BatchOutput> BatchOutput::open(const fs::path& path) {
  Result<Descriptor> lock = lock_for_editing(path, IfMissing::kCreate);
  if (!lock) return tl::unexpected(lock.error());
  if (!fs::is_regular_file(path)) return fail(path.string() + " is not a regular file");
  BatchOutput output;
  output.path_ = fs::canonical(path);
  output.lock_ = std::move(*lock);
  size_t cut_bytes = 0;
  const Result<> read = for_each_line(path, [&](std::string_view text, bool is_whole) -> Result<> {
    if (!is_whole && is_cut_short(text)) {
      cut_bytes = text.size();
      return {};
    }
    Json line = Json::parse(text, nullptr, false);
    if (!line.is_object()) line = Json::object();
    const Json status = line["response"].is_object() ? line["response"]["status_code"] : Json();
    if (!is_whole || !line["custom_id"].is_string() || !status.is_number_unsigned())
      return fail("is not an answer that `moehub batch` wrote; name another file with --out");
    output.statuses_[line["custom_id"]] = status;
    return {};
  });
  if (!read) return tl::unexpected(read.error());
  output.file_ = Descriptor(::open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!output.file_ ||
      ftruncate(output.file_.get(), static_cast<off_t>(fs::file_size(path) - cut_bytes)) != 0)
    return fail_to("write", path);
  return output;
}

std::string BatchOutput::id_of(const BatchRequest& request) const {
  const std::string name = path_.string() + '\0' + request.custom_id;
  const XXH128_hash_t hash = XXH3_128bits(name.data(), name.size());
  return fmt::format("batch_req_{:016x}{:016x}", hash.high64, hash.low64);
}

unsigned BatchOutput::status_of(const BatchRequest& request) const {
  const auto found = statuses_.find(request.custom_id);
  return found == statuses_.end() ? 0 : found->second;
}

Result<> BatchOutput::add(const BatchRequest& request, unsigned status, std::string_view stream_id,
                          std::string_view body) {
  const Json line{{"id", id_of(request)},
                  {"custom_id", request.custom_id},
                  {"response",
                   {{"status_code", status},
                    {"request_id", stream_id},
                    {"body", Json::accept(body) ? Json::parse(body) : Json(body)}}},
                  {"error", nullptr}};
  const std::string text = line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  for (std::string_view rest = text; !rest.empty();) {
    const ssize_t written = write(file_.get(), rest.data(), rest.size());
    if (written < 0) return fail_to("write", path_);
    rest.remove_prefix(written);
  }
  statuses_[request.custom_id] = status;
  return {};
}

Result<> BatchOutput::sync() const {
  return fdatasync(file_.get()) == 0 ? Result<>() : fail_to("write", path_);
}

}  // namespace moehub
