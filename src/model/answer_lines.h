#pragma once

#include <iosfwd>

#include "base/result.h"
#include "model/model_folder.h"
#include "model/reference.h"

namespace moehub {

struct AnswerLinesOptions {
  unsigned threads = 1;
  bool checksums = false;  // add each token's hidden-state checksum
  bool allows_outdated_model = false;
  size_t memory_limit = ReferenceModel::kDefaultMemoryLimit;
};

// What a new request must keep within, here and in a cluster. Saved streams go on under the model's own
// limits.
TokenLimits limits_for_new_requests(const ModelConfig& model, bool allows_outdated);

// Reads one /v1/completions body a line, skipping blank lines, and writes the reference's answers as JSON
// lines in the same order, each as soon as it can. At a bad line it finishes those before it, and names the
// line.
Result<> answer_lines(const ModelFolder& model, std::istream& in, std::ostream& out,
                      const AnswerLinesOptions& options);

}  // namespace moehub
