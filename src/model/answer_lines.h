#pragma once

#include <iosfwd>

#include "base/result.h"
#include "model/model_folder.h"

namespace moehub {

struct AnswerLinesOptions {
  unsigned threads = 1;
  bool checksums = false;  // add each token's hidden-state checksum
};

// Reads one /v1/completions body a line, skipping blank lines, and writes the reference's answers as JSON
// lines in the same order, each as soon as it can. At a bad line it finishes those before it, and names the
// line.
Result<> answer_lines(const ModelFolder& model, std::istream& in, std::ostream& out,
                      const AnswerLinesOptions& options);

}  // namespace moehub
