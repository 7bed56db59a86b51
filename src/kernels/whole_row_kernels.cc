#include "kernels/whole_row_kernels.h"

#include <algorithm>

#include "kernels/whole_row.h"

namespace moehub {
namespace {

using whole_row::Values;
using whole_row::ValueView;

void quantize_into(ValueView values, QuantizedRow out) {
  whole_row::write_quantized(whole_row::quantize(values, out.outliers), out.outliers, out.values);
}

void compact(const int32_t* residual, uint32_t count, uint8_t* hidden) {
  whole_row::compact({residual, count}, hidden);
}

void expand(const uint8_t* hidden, uint32_t count, int32_t* residual) {
  std::ranges::copy(whole_row::expand({hidden, compact_bytes(Arithmetic::kWholeRow, count)}), residual);
}

void quantize_attended(RowsView values, uint32_t width, const QuantizedRow* out) {
  for (size_t row = 0; row < values.count; ++row) quantize_into({values[row], width}, out[row]);
}

void normalize(RowsView residuals, Norm norm, uint32_t width, const QuantizedRow* out) {
  for (size_t row = 0; row < residuals.count; ++row)
    quantize_into(whole_row::normalize({residuals[row], width}, norm), out[row]);
}

void swiglu(RowsView gate_up, uint32_t width, const Gating& gating, const QuantizedRow* out) {
  for (size_t row = 0; row < gate_up.count; ++row)
    quantize_into(whole_row::swiglu({gate_up[row], 2 * size_t{width}}, gating), out[row]);
}

void multiply(const Product& product, const uint8_t* /*upcoming*/) {
  const PackedMatrix& matrix = product.matrix;
  std::vector<whole_row::Quantized> inputs;
  for (const QuantizedRow& row : std::span(product.rows, product.row_count))
    inputs.push_back(whole_row::read_quantized(row.values, matrix.inputs, row.outliers));
  for (uint32_t first = 0; first < matrix.outputs; first += PackedMatrix::kPanelOutputs)
    whole_row::multiply(matrix.panel(first), inputs, product.output, product.out + first, product.out_stride);
}

void normalize_heads(int32_t* values, uint32_t heads, uint32_t head_size, Norm norm) {
  for (uint32_t head = 0; head < heads; ++head, values += head_size)
    std::ranges::copy(whole_row::normalize({values, head_size}, norm), values);
}

void make_cache_row(const int32_t* key, const int32_t* value, const Rotation& rotation, HeadShape shape,
                    uint8_t* row) {
  whole_row::make_cache_row(whole_row::rotate({key, shape.size}, rotation), {value, shape.size}, shape, row);
}

void attend(std::span<const Attention> attentions, int32_t* /*scratch*/) {
  Bytes rows;
  for (const Attention& attention : attentions) {
    const HeadShape shape = attention.cache.shape;
    Values queries(size_t{attention.heads} * shape.size);
    for (size_t start = 0; start < queries.size(); start += shape.size) {
      std::ranges::copy(whole_row::rotate({attention.queries + start, shape.size}, *attention.rotation),
                        &queries[start]);
    }
    const auto gather = [&](uint32_t from, uint32_t to) -> ByteView {
      rows.resize((to - from) * shape.row_bytes());
      for (uint32_t position = from; position < to; ++position)
        attention.cache.read(position, &rows[(position - from) * shape.row_bytes()]);
      return rows;
    };
    std::ranges::copy(whole_row::attend(queries, {attention.sinks, attention.heads}, shape, attention.first,
                                        attention.last, gather),
                      attention.out);
  }
}

void route(RowsView logits, const Router& router, Choice* choices) {
  const ValueView preferences(router.preferences, router.preferences ? router.experts : 0);
  for (size_t row = 0; row < logits.count; ++row) {
    choices =
        std::ranges::copy(plain::route({logits[row], router.experts}, router.wanted, preferences), choices)
            .out;
  }
}

}  // namespace

Kernels whole_row_kernels(const Kernels& wide) {
  Kernels kernels = wide;
  kernels.compact = compact;
  kernels.expand = expand;
  kernels.quantize_attended = quantize_attended;
  kernels.normalize = normalize;
  kernels.swiglu = swiglu;
  kernels.restore_scales = [](uint32_t, QuantizedRow) {};
  kernels.multiply = multiply;
  kernels.normalize_heads = normalize_heads;
  kernels.make_cache_row = make_cache_row;
  kernels.attend = attend;
  kernels.route = route;
  return kernels;
}

}  // namespace moehub
