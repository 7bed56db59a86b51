#pragma once

// The two files of `moehub batch`, in OpenAI's formats. See docs/batch.md.

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "base/result.h"

namespace moehub {

struct BatchRequest {
  std::string custom_id;
  std::string url;
  std::string body;  // flex, and not streamed
};

// A mistake in any line fails it, with the line's number.
Result<std::vector<BatchRequest>> read_batch(const std::filesystem::path& path);

// A line for each request that is done, and so also the record of where the batch has got to.
class BatchOutput {
 public:
  // Waits while another process has it. Drops a last line that a crash has cut short.
  static Result<BatchOutput> open(const std::filesystem::path& path);

  // The same in every run with this file.
  std::string id_of(const BatchRequest& request) const;
  // 0 if it has no line yet.
  unsigned status_of(const BatchRequest& request) const;
  Result<> add(const BatchRequest& request, unsigned status, std::string_view stream_id,
               std::string_view body);
  Result<> sync() const;

 private:
  std::filesystem::path path_;
  Descriptor lock_;
  Descriptor file_;
  std::map<std::string, unsigned> statuses_;
};

}  // namespace moehub
