#pragma once

// The two files of `moehub batch`, in OpenAI's formats. See docs/using/batch.md.

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/descriptor.h"
#include "base/request.h"
#include "base/result.h"

namespace moehub {

struct BatchRequest {
  std::string custom_id;
  std::string url;
  std::string body;          // flex and not streamed
  bool is_unstored = false;  // its stream is to be erased once its answer is safe
  size_t choices = 1;
};

// How a Response object says that it was cut short. Empty for any other answer.
std::optional<Finish> cut_ending_of(const nlohmann::json& answer);

// A mistake in any line fails it, with the line's number.
Result<std::vector<BatchRequest>> read_batch(const std::filesystem::path& path);

// A line for each request that is done, and so also the record of where the batch has got to.
class BatchOutput {
 public:
  // Waits while another process has it. Drops a last line that a crash has cut short. Fails if a line answers
  // another request than the one that now has its `custom_id`.
  static Result<BatchOutput> open(const std::filesystem::path& path,
                                  const std::vector<BatchRequest>& requests);

  // The same in every run with this file.
  std::string id_of(const BatchRequest& request) const;
  // 0 if it has no line yet.
  unsigned status_of(const BatchRequest& request) const;
  // These two fail once another program has changed the file.
  Result<> add(const BatchRequest& request, unsigned status, std::string_view stream_id,
               std::string_view body);
  Result<> sync() const;

  // How many of a request's streams have failed or been erased. A file beside this one keeps that, so that
  // every run goes on with the next.
  uint32_t spent_streams(const BatchRequest& request) const;
  Result<> note_spent(const BatchRequest& request, uint32_t streams) const;

 private:
  Result<> append(std::string_view text);
  Result<> check_unchanged() const;
  std::filesystem::path spent_path() const { return path_.string() + ".spent"; }

  std::filesystem::path path_;
  Descriptor lock_;
  Descriptor file_;
  uint64_t bytes_ = 0;
  std::map<std::string, unsigned> statuses_;
  std::map<std::string, uint32_t> spent_;  // by id_of(), before this run
};

}  // namespace moehub
