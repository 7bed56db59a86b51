#include "kernels/latent_rows.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/wiping.h"
#include "kernels/cloned.h"

namespace moehub::latent {
namespace {

// With more, their sums and ranks would leave the processor's caches.
constexpr size_t kMostNeighbours = 8;
constexpr size_t kChunksForAThread = 8;

struct RowChunk {
  uint32_t row = 0;
  Chunk chunk;
};

struct RowsScratch {
  std::vector<RowChunk> chunks;
  std::vector<size_t> starts;  // of each row's ranks
  Rows<int64_t> ranks;
  Rows<ChunkTotal> totals;  // by chunk, as the sums are
  Rows<int32_t> sums;
  std::vector<std::optional<whole_row::ChunkFolder>>
      folders;  // by row and head, from its first chunk to its last
};

struct Candidates {
  Rows<uint32_t> positions;
  Rows<int64_t> ranks;
};

// The least of the `count` largest, and how many of those equal it. It overwrites the ranks. Unlike
// std::nth_element it has no branch that depends on a rank, and so takes a fifth of the time.
MOEHUB_CLONED std::pair<int64_t, size_t> find_least(std::span<int64_t> ranks, size_t count) {
  for (uint64_t round = 0;; ++round) {
    const int64_t pivot = ranks[random_at(0, round) % ranks.size()];
    size_t above = 0;
    size_t from_it = 0;
    for (const int64_t rank : ranks) {
      above += rank > pivot;
      from_it += rank >= pivot;
    }
    if (above < count && count <= from_it) return {pivot, count - above};
    size_t kept = 0;
    const int64_t sign = count <= above ? 0 : -1;
    for (const int64_t rank : ranks) {
      ranks[kept] = rank;
      kept += (rank ^ sign) > (pivot ^ sign);
    }
    ranks = ranks.first(kept);
    count -= count <= above ? 0 : from_it;
  }
}

// A rank that about twice `count` reach, by a sample. `room` takes as many as there are.
int64_t guess_least(std::span<const int64_t> ranks, size_t count, int64_t* room) {
  // So many of the sample are likely among the selected, and more than kKeptSamples next to never.
  constexpr size_t kSelectedSamples = 32;
  constexpr size_t kKeptSamples = 56;
  if (count < kSelectedSamples || ranks.size() < 3 * count) return INT64_MIN;
  size_t samples = 0;
  for (size_t t = 0; t < ranks.size(); t += count / kSelectedSamples) room[samples++] = ranks[t];
  return find_least({room, samples}, kKeptSamples).first;
}

// Lists the chunks of the row at `first` and of its neighbours, and returns the next row. `whole_of(row)` is
// one chunk with all that the row reads.
size_t add_chunks(std::span<const Row> rows, size_t first, const auto& whole_of,
                  std::vector<RowChunk>& chunks) {
  size_t end = first + 1;
  while (end < std::min(rows.size(), first + kMostNeighbours) &&
         rows[end].cache.pages == rows[first].cache.pages && !whole_of(rows[end]).selection)
    ++end;
  for (uint32_t start = 0, are_left = true; std::exchange(are_left, false); start += kChunkRows) {
    for (uint32_t row = first; row < end; ++row) {
      const Chunk whole = whole_of(rows[row]);
      if (start >= whole.count) continue;
      chunks.push_back(
          {row, {whole.cache, whole.selection, start, std::min(whole.count - start, kChunkRows)}});
      are_left = true;
    }
  }
  return end;
}

// Calls `task(index, the chunk to fetch meanwhile)` for the first `count`, in long runs.
void each_chunk(Chain& chain, std::span<const RowChunk> chunks, size_t count, const auto& task) {
  const auto run = [&](size_t first, size_t end, size_t last_fetched) {
    for (size_t index = first; index < end; ++index)
      task(index, chunks[std::min(index + 1, last_fetched)].chunk);
  };
  if (!chain.pool() || count == 1) return run(0, count, chunks.size() - 1);
  const size_t runs = std::min(count, 2 * chain.threads());
  chain.each_task(runs, [&](size_t index) {
    const size_t end = count * (index + 1) / runs;
    run(count * index / runs, end, end - 1);
  });
  chain.finish();
}

// `work` is about how many values a task goes over.
void each(Chain& chain, size_t count, size_t work, const auto& task) {
  chain.each_row(count, work, [&](size_t first, size_t end) {
    for (size_t index = first; index < end; ++index) task(index);
  });
  chain.finish();
}

}  // namespace

void select_among_many(std::span<const int64_t> ranks, size_t count, Selection& selection) {
  thread_local ThreadScratch<Candidates> scratch;
  scratch.positions.reshape(1, ranks.size());
  scratch.ranks.reshape(1, ranks.size());
  uint32_t* const positions = scratch.positions[0];
  int64_t* const room = scratch.ranks[0];
  size_t kept = 0;
  for (int64_t least = guess_least(ranks, count, room); kept < count; least = INT64_MIN) {
    kept = 0;
    for (size_t t = 0; t < ranks.size(); ++t) {
      positions[kept] = t;
      kept += ranks[t] >= least;
    }
  }
  std::transform(positions, positions + kept, room, [&](uint32_t t) { return ranks[t]; });
  auto [least, ties] = find_least({room, kept}, count);
  size_t selected = 0;
  for (const uint32_t t : std::span(positions, kept)) {
    const size_t takes_tie = size_t{ranks[t] == least} & size_t{ties > 0};
    positions[selected] = t;
    selected += size_t{ranks[t] > least} | takes_tie;
    ties -= takes_tie;
  }
  selection.assign(positions, positions + selected);
}

void select(Chain& chain, std::span<const Row> rows, uint32_t count) {
  const auto whole_of = [](const Row& row) {
    return Chunk{.cache = &row.cache, .count = row.selection ? row.position + 1 : 0};
  };
  RowsScratch& scratch = chain.scratch<RowsScratch>();
  for (size_t first = 0, end = 0; first < rows.size(); first = end) {
    scratch.chunks.clear();
    // One thread selects for a row, so each should have one.
    while (end < rows.size() && end - first < chain.threads())
      end = add_chunks(rows, end, whole_of, scratch.chunks);
    if (scratch.chunks.empty()) continue;
    scratch.starts.assign(1, 0);
    for (const Row& row : rows.subspan(first, end - first))
      scratch.starts.push_back(scratch.starts.back() + round_up(whole_of(row).count, kChunkRows));
    scratch.ranks.reshape(scratch.starts.back(), 1);
    each_chunk(chain, scratch.chunks, scratch.chunks.size(), [&](size_t index, const Chunk& next) {
      const auto& [row, chunk] = scratch.chunks[index];
      chunk_kernels().rank(*rows[row].queries, chunk, next,
                           scratch.ranks[scratch.starts[row - first] + chunk.first]);
    });
    each(chain, end - first, 8 * size_t{count}, [&](size_t index) {
      if (const Row& row = rows[first + index]; row.selection)
        select_among_many({scratch.ranks[scratch.starts[index]], row.position + 1}, count, *row.selection);
    });
  }
}

void attend(Chain& chain, std::span<const Row> rows, size_t out_stride) {
  const auto whole_of = [](const Row& row) {
    if (!row.selection) return Chunk{.cache = &row.cache, .count = row.position + 1};
    return Chunk{&row.cache, row.selection->data(), 0, static_cast<uint32_t>(row.selection->size())};
  };
  const size_t heads = rows.front().queries->folded.heads();
  const size_t size = rows.front().cache.shape.latent;
  RowsScratch& scratch = chain.scratch<RowsScratch>();
  scratch.chunks.clear();
  for (size_t row = 0; row < rows.size();) row = add_chunks(rows, row, whole_of, scratch.chunks);
  scratch.folders.resize(rows.size() * heads);
  for (std::span<const RowChunk> left = scratch.chunks; !left.empty();) {
    const auto wave =
        left.first(std::min(left.size(), chain.pool() ? kChunksForAThread * chain.threads() : 1));
    scratch.totals.reshape(wave.size(), heads);
    scratch.sums.reshape(wave.size(), heads * size);
    each_chunk(chain, left, wave.size(), [&](size_t index, const Chunk& next) {
      chunk_kernels().attend(*rows[wave[index].row].queries, wave[index].chunk, next, scratch.totals[index],
                             scratch.sums[index]);
    });
    const auto [least, most] = std::ranges::minmax(wave, {}, &RowChunk::row);
    const size_t count = most.row + 1 - least.row;
    each(chain, count * heads, size * (wave.size() / count + 1), [&, first = least.row](size_t index) {
      const size_t row = first + index / heads;
      const size_t head = index % heads;
      std::optional<whole_row::ChunkFolder>& folder = scratch.folders[row * heads + head];
      for (size_t i = 0; i < wave.size(); ++i) {
        if (wave[i].row != row) continue;
        const Chunk& chunk = wave[i].chunk;
        if (chunk.first == 0) folder.emplace(size);
        folder->add(scratch.totals[i][head], scratch.sums[i] + head * size);
        if (chunk.first + chunk.count < whole_of(rows[row]).count) continue;
        folder->write(rows[row].out + head * out_stride);
        folder.reset();
      }
    });
    left = left.subspan(wave.size());
  }
}

}  // namespace moehub::latent
