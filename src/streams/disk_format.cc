#include "streams/disk_format.h"

namespace moehub {
namespace {

// Where format 1 has the length of a prompt, which is never this.
constexpr uint32_t kOriginMark = UINT32_MAX;

struct OriginOfFormat1 {
  std::vector<Token> prompt;
  uint64_t seed = 0;
  uint32_t temperature = 0;
  uint32_t top_p = 0;
  uint32_t top_k = 0;
  uint32_t max_tokens = 0;
  bool ignore_eos = false;
  std::vector<std::string> stop;
  OwnerId owner = 0;
  uint64_t model_fingerprint = 0;
  bool background = false;
  std::string presentation;
  Micros created_wall = 0;
  Micros deadline_wall = 0;
  std::vector<uint64_t> boots;
  bool keyed = false;
};

RecordOrigin upgraded(OriginOfFormat1 old) {
  const Sampling sampling{
      .seed = old.seed, .temperature = old.temperature, .top_p = old.top_p, .top_k = old.top_k};
  return {.request = {.generation = {.prompt = std::move(old.prompt),
                                     .sampling = sampling,
                                     .max_tokens = old.max_tokens,
                                     .ignore_eos = old.ignore_eos,
                                     .stop = std::move(old.stop)},
                      .owner = old.owner,
                      .model_fingerprint = old.model_fingerprint,
                      .background = old.background,
                      .presentation = std::move(old.presentation),
                      .created_wall = old.created_wall,
                      .deadline_wall = old.deadline_wall},
          .boots = std::move(old.boots),
          .keyed = old.keyed};
}

}  // namespace

Store::Entry entry_of(std::string key, const RecordOrigin& origin) {
  Store::Entry entry{std::move(key), Bytes{}};
  wire::encode(kOriginMark, *entry.value);
  wire::encode(origin, *entry.value);
  return entry;
}

bool decode_entry(const Store::Entry& entry, RecordOrigin& origin) {
  if (!entry.value) return false;
  ByteView rest = *entry.value;
  if (uint32_t mark = 0; wire::decode_prefix(rest, mark) && mark == kOriginMark)
    return wire::decode(rest, origin);
  OriginOfFormat1 old;
  if (!wire::decode(*entry.value, old)) return false;
  origin = upgraded(std::move(old));
  return true;
}

bool decode_entry(const Store::Entry& entry, EndedEntry& ended) {
  if (!entry.value) return false;
  if (wire::decode(*entry.value, ended)) return true;
  Bytes with_owner = *entry.value;
  wire::encode(OwnerId{0}, with_owner);
  return wire::decode(with_owner, ended);
}

}  // namespace moehub
