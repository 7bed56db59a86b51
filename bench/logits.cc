// Usage: model_logits MODEL_FOLDER < token ids > int32 logits, one row a token. bench/accuracy.py runs it.

#include <cstdio>
#include <iostream>
#include <iterator>

#include "model/model_folder.h"
#include "model/whole_model.h"

namespace moehub {
namespace {

void write_logits(const WholeModel& model) {
  const std::vector<Token> tokens(std::istream_iterator<Token>(std::cin), {});
  SpanCache cache(model.config, 0, model.config.layers, tokens.size());
  Batch batch(model.config, nullptr);
  Rows<int32_t> logits;
  for (size_t first = 0; first < tokens.size(); first += batch.rows()) {
    batch.clear();
    model.add_tokens(
        batch, cache, first,
        std::span(tokens).subspan(first, std::min<size_t>(cache.slack(), tokens.size() - first)));
    model.run_layers(batch);
    std::vector<ByteView> hidden(batch.rows());
    for (size_t row = 0; row < hidden.size(); ++row) hidden[row] = batch.hidden(row);
    model.head.logits(hidden, logits);
    for (size_t row = 0; row < hidden.size(); ++row)
      std::fwrite(logits[row], sizeof(int32_t), model.config.vocabulary, stdout);
  }
}

}  // namespace
}  // namespace moehub

int main(int argc, char** argv) {
  using namespace moehub;
  const Result<> outcome =
      open_model(argc == 2 ? argv[1] : "")
          .and_then([](const ModelFolder& folder) { return WholeModel::load(*folder.weights); })
          .map(write_logits);
  if (!outcome) std::cerr << outcome.error().message << '\n';
  return outcome ? 0 : 1;
}
