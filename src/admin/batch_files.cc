#include "admin/batch_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>
#include <set>
#include <sstream>

#include <fmt/ranges.h>
#include <xxhash.h>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "api/shapes/choices.h"
#include "api/shapes/wording.h"
#include "base/edit_lock.h"
#include "base/files.h"
#include "base/json_text.h"
#include "text/jinja/conversions.h"
#include "text/request_fields.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr std::array kUrls{"/v1/completions", "/v1/chat/completions", "/v1/responses"};
constexpr std::string_view kLineStart = R"({"id":"batch_req_)";
constexpr std::array kIgnoredFields{"stream", "stream_options", "background", "service_tier"};
// Up to 0.12.0, a line's `id` said nothing of its request.
constexpr size_t kUnmarkedIdBytes = 42;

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

// As the server reads it, with its long integers and the order of its fields: both can decide the answer.
std::string body_to_send(const jinja::Value& body) {
  jinja::Fields fields = body.as<jinja::Dictionary>()->fields;
  std::erase_if(fields,
                [](const auto& field) { return std::ranges::count(kIgnoredFields, field.first) > 0; });
  fields.emplace_back("service_tier", "flex");
  return jinja::to_json(fields, {.after_item = ",", .after_key = ":"});
}

// One if the cluster will refuse them.
size_t choices_in(json line) {
  const Shape shape = line["url"] == kUrls[0]   ? Shape::kCompletion
                      : line["url"] == kUrls[1] ? Shape::kChat
                                                : Shape::kResponse;
  line["body"].erase("background");
  const Parsed<Choices> choices = take_choices(line["body"], shape);
  return choices ? choices->per_prompt * std::max<size_t>(choices->prompts.size(), 1) : 1;
}

Result<BatchRequest> request_in(std::string_view text) {
  Result<json> parsed = parse_json_line(text);
  if (!parsed) return tl::unexpected(parsed.error());
  json& line = *parsed;
  if (!line["custom_id"].is_string()) return fail("needs a `custom_id` that is a string");
  if (!line["method"].is_null() && line["method"] != "POST") return fail("has a `method` other than POST");
  if (std::ranges::none_of(kUrls, [&](const char* url) { return line["url"] == url; }))
    return fail(fmt::format("needs a `url` that is one of {}", fmt::join(kUrls, ", ")));
  const jinja::Value body = jinja::from_json(text, /*free_levels=*/1).field("body");
  if (!body.is<jinja::Dictionary>()) return fail("needs a `body` that is an object");
  return BatchRequest{line["custom_id"], line["url"], body_to_send(body), line["body"]["store"] == false,
                      choices_in(line)};
}

// Ends a line's `id`.
std::string mark_of(const BatchRequest& request) {
  const std::string sent = request.url + request.body;
  return fmt::format("_{:016x}", XXH3_64bits(sent.data(), sent.size()));
}

// JSON stays as it came, but for whatever some reader takes for the end of a line.
std::string in_one_line(std::string text) {
  for (const auto& [line_break, stand_in] : {std::pair{"\n", " "},
                                             {"\r", " "},
                                             {"\xC2\x85", "\\u0085"},
                                             {"\xE2\x80\xA8", "\\u2028"},
                                             {"\xE2\x80\xA9", "\\u2029"}})
    boost::replace_all(text, line_break, stand_in);
  return text + '\n';
}

std::string as_json_string(std::string_view text) {
  return json(text).dump(-1, ' ', false, json::error_handler_t::replace);
}

// A power loss can leave zeros.
bool is_cut_short(std::string_view last_line) {
  const std::string_view start = last_line.substr(0, std::min(last_line.find('\0'), kLineStart.size()));
  return kLineStart.starts_with(start);
}

}  // namespace

std::optional<Finish> cut_ending_of(const json& answer) {
  if (!answer.is_object()) return {};
  const json status = answer.value("status", json());
  if (status == "cancelled") return Finish::kCancelled;
  if (status != "failed") return {};
  const json* reason = find_path(answer, "error.reason");
  return reason != nullptr && *reason == "deadline_exceeded" ? Finish::kDeadline : Finish::kDiverged;
}

Result<std::vector<BatchRequest>> read_batch(const fs::path& path) {
  std::vector<BatchRequest> requests;
  std::set<std::string> ids;
  const auto add = [&](BatchRequest request) -> Result<> {
    if (!ids.insert(request.custom_id).second)
      return fail(fmt::format("repeats the `custom_id` {:?}", request.custom_id));
    requests.push_back(std::move(request));
    return {};
  };
  return for_each_line(path, [&](std::string_view line, bool) { return request_in(line).and_then(add); })
      .map([&] { return std::move(requests); });
}

Result<BatchOutput> BatchOutput::open(const fs::path& path, const std::vector<BatchRequest>& requests) {
  Result<Descriptor> lock = lock_for_editing(path, IfMissing::kCreate);
  if (!lock) return tl::unexpected(lock.error());
  if (!fs::is_regular_file(path)) return fail(path.string() + " is not a regular file");
  BatchOutput output;
  output.path_ = fs::canonical(path);
  output.lock_ = std::move(*lock);
  std::map<std::string, std::string> marks;
  for (const BatchRequest& request : requests) marks[request.custom_id] = mark_of(request);
  size_t cut_bytes = 0;
  bool lacks_line_feed = false;
  const Result<> read = for_each_line(path, [&](std::string_view text, bool has_line_feed) -> Result<> {
    // The parser would take a NUL for the end of the text.
    const std::string_view before_zeros = has_line_feed ? text : text.substr(0, text.find('\0'));
    json line = json::parse(before_zeros, nullptr, false);
    if (!has_line_feed && line.is_discarded() && is_cut_short(text)) {
      cut_bytes = text.size();
      return {};
    }
    if (!line.is_object()) line = json::object();
    const json status = line["response"].is_object() ? line["response"]["status_code"] : json();
    if (!line["custom_id"].is_string() || !status.is_number_unsigned())
      return fail("is not an answer that `moehub batch` wrote; name another file with --out");
    const std::string id = line["id"].is_string() ? line["id"].get<std::string>() : "";
    if (id.size() > kUnmarkedIdBytes && !id.ends_with(marks[line["custom_id"]])) {
      return fail(fmt::format(
          "answers another request than the input's {}; delete that line, or name another file with --out",
          line["custom_id"].dump()));
    }
    cut_bytes = text.size() - before_zeros.size();
    lacks_line_feed = !has_line_feed;
    // 0.12.0 wrote these as 200.
    const std::optional<Finish> cut = cut_ending_of(line["response"]["body"]);
    output.statuses_[line["custom_id"]] = cut ? error_of(*cut, {}).status : status.get<int>();
    return {};
  });
  if (!read) return tl::unexpected(read.error());
  std::ifstream spent(output.spent_path());
  for (std::string note; std::getline(spent, note);) {
    std::string id;
    uint32_t streams = 0;
    if (std::istringstream(note) >> id >> streams) output.spent_[id] = std::max(output.spent_[id], streams);
  }
  output.file_ = Descriptor(::open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  output.bytes_ = fs::file_size(path) - cut_bytes;
  if (!output.file_ || ftruncate(output.file_.get(), static_cast<off_t>(output.bytes_)) != 0)
    return fail_to("write", path);
  return output.append(lacks_line_feed ? "\n" : "").map([&] { return std::move(output); });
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
  const std::string line = fmt::format(
      R"({{"id":"{}{}","custom_id":{},"response":{{"status_code":{},"request_id":{},"body":{}}},"error":null}})",
      id_of(request), mark_of(request), as_json_string(request.custom_id), status, as_json_string(stream_id),
      json::accept(body) ? std::string(body) : as_json_string(body));
  return append(in_one_line(line)).map([&] { statuses_[request.custom_id] = status; });
}

Result<> BatchOutput::append(std::string_view text) {
  if (Result<> unchanged = check_unchanged(); !unchanged) return unchanged;
  while (!text.empty()) {
    const ssize_t written = write(file_.get(), text.data(), text.size());
    if (written < 0) return fail_to("write", path_);
    text.remove_prefix(written);
    bytes_ += written;
  }
  return {};
}

// An editor saves what it read some time ago, so even a small edit can drop the lines that came since.
Result<> BatchOutput::check_unchanged() const {
  struct stat held{};
  struct stat named{};
  if (fstat(file_.get(), &held) == 0 && stat(path_.c_str(), &named) == 0 && held.st_ino == named.st_ino &&
      std::cmp_equal(named.st_size, bytes_))
    return {};
  return fail(fmt::format(
      "another program has changed {}, which may now lack answers\nThe same command goes on from here",
      path_.string()));
}

Result<> BatchOutput::sync() const {
  return fdatasync(file_.get()) == 0 ? check_unchanged() : fail_to("write", path_);
}

uint32_t BatchOutput::spent_streams(const BatchRequest& request) const {
  const auto found = spent_.find(id_of(request));
  return found == spent_.end() ? 0 : found->second;
}

Result<> BatchOutput::note_spent(const BatchRequest& request, uint32_t streams) const {
  // A crash may have cut the last note short.
  const std::string note = fmt::format("\n{} {}", id_of(request), streams);
  if (is_absent(spent_path())) return write_file_atomically(spent_path(), note);
  const Descriptor file(::open(spent_path().c_str(), O_WRONLY | O_APPEND | O_DSYNC | O_CLOEXEC));
  return file && write(file.get(), note.data(), note.size()) == std::ssize(note)
             ? Result<>()
             : fail_to("write", spent_path());
}

}  // namespace moehub
