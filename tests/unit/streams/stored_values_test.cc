// The bytes of format 5, as released. They must read as these values for good: add cases, and change none.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <boost/algorithm/hex.hpp>

#include "protocol/deletion.h"
#include "protocol/ledger.h"
#include "streams/store/disk_format.h"

namespace moehub {
namespace {

Bytes from_hex(const std::string& hex) {
  Bytes bytes;
  boost::algorithm::unhex(hex, std::back_inserter(bytes));
  return bytes;
}

std::string hex_of(const auto& value) { return fmt::format("{:02x}", fmt::join(tagged::encode(value), "")); }

// A field that has been appended since has its default in both.
template <typename Value>
void expect_stored_as(const Value& value, const std::string& released) {
  Value read;
  ASSERT_TRUE(tagged::decode(from_hex(released), read));
  EXPECT_EQ(hex_of(read), hex_of(value));
}

constexpr StreamId kId{.high = 101, .low = 102};
constexpr KeyMark kMark{.digest = 103, .epoch = 104, .old_key = 105};

TEST(StoredValues, Origin) {
  Generation generation{.prompt = {1, 2},
                        .sampling = {.seed = 3, .temperature = 4, .top_p = 5, .top_k = 6},
                        .max_tokens = 7,
                        .ignore_eos = true,
                        .stop = {"a", ""}};
  generation.extras = Extras{.presence_penalty = -8,
                             .frequency_penalty = 9,
                             .repetition_penalty = 10,
                             .min_p = 11,
                             .biases = {{.token = 12, .amount = 13}},
                             .top_logprobs = 0,
                             .echo = true,
                             .prompt_only = false,
                             .grammar = {27}};
  const Request request{.generation = generation,
                        .owner = 14,
                        .model_fingerprint = 15,
                        .background = true,
                        .presentation = "b",
                        .created_wall = 16,
                        .deadline_wall = 17,
                        .retention = 18,
                        .cache_salt = "c",
                        .cached_tokens = 22,
                        .sources = {kId},
                        .prompt_is_dated = true,
                        .refusable_for = 23,
                        .precedence = {true, 28},
                        .team = "d",
                        .callers_id = "e",
                        .queued_for = 29};
  expect_stored_as(
      RecordOrigin{.request = request,
                   .boots = {19},
                   .keyed = true,
                   .retention = 20,
                   .key = kMark,
                   .boots_came_first = true,
                   .cancelled_at = 21,
                   .restore = 24,
                   .counted_before = 25,
                   .usage_folded_before = 26,
                   .usage_era = 27},
      "0a6f0a3f0a08010000000200000012080803100418052006180720012a2008f8ffffffffffffffff011009"
      "180a200b2a04080c100d3000380140004a011b3201613200100e180f20012a01623010381140124a016350165a04"
      "086510666001681772040801101c7a01648201016588011d"
      "12081300000000000000180120142a060867106818693001381540184819501a581b");
}

TEST(StoredValues, Framing) {
  const Framing framing{.begins_in_body = true, .marks = {{.token = 5, .role = Framing::Role::kAfterBody}}};
  expect_stored_as(Extras{.repetition_penalty = 1, .framing = framing},
                   "08001000180120003800400052080801120408051003");
}

TEST(StoredValues, Progress) {
  expect_stored_as(RecordProgress{.tokens = {1, 2},
                                  .complete = Finish::kStop,
                                  .saved = 3,
                                  .driver = 4,
                                  .stand = {.promised = 5, .accepted = 6},
                                  .wanted = Finish::kCancelled,
                                  .value = {.reason = Finish::kDeadline, .length = 7},
                                  .ending = Finish::kDiverged,
                                  .expires_wall = 8},
                   "0a0801000000020000001001180320042a040805100630033a040804100740054808");
}

TEST(StoredValues, ChoiceThatNeedsAVerdict) { expect_stored_as(Request{.needs_verdict = true}, "900101"); }

TEST(StoredValues, Ending) {
  expect_stored_as(EndedEntry{.created_wall = 1,
                              .expires_wall = 3,
                              .last_expiry_wall = 4,
                              .length = 5,
                              .reason = Finish::kLength,
                              .owner = 6,
                              .key = kMark,
                              .retention_to_time = 7,
                              .sources = {kId}},
                   "0801100318042005280230063a0608671068186940074a0408651066");
}

TEST(StoredValues, Erasure) {
  expect_stored_as(Erasure{.id = kId,
                           .owner = 2,
                           .lapses_wall = 3,
                           .cause = Erasure::Cause::kCutOff,
                           .key = kMark,
                           .before_wall = 4,
                           .expired_wall = 6,
                           .had_ended = false,
                           .with_follow_ups = true},
                   "0a04086510661002180320052a060867106818693004380640004801");
}

TEST(StoredValues, MarkThatNamesItsKey) {
  expect_stored_as(KeyMark{.key_hash = 1, .unsalted_digest = 2}, "20012802");
}

TEST(StoredValues, ErasureOfAnUnknownId) {
  expect_stored_as(Erasure{.id = kId, .of_unknown_id = true}, "0a04086510665001");
}

TEST(StoredValues, ErasureThatOutlastsItsFollowUps) {
  expect_stored_as(Erasure{.id = kId, .follow_ups_before_wall = 2}, "0a04086510665802");
}

TEST(StoredValues, DatedErasure) { expect_stored_as(Erasure{.id = kId, .made_wall = 2}, "0a04086510666002"); }

TEST(StoredValues, Pledge) { expect_stored_as(SavedPledge{kId, 2, 3}, "0a040865106610021803"); }

TEST(StoredValues, Bar) { expect_stored_as(DeleteTicket{kId, 2, 3, 4, 5}, "0a04086510661002180320042805"); }

TEST(StoredValues, Header) {
  const Provenance provenance{
      .place = 7,
      .former = FormerGroup{.members = {8}, .self = 9, .intact = true, .awaited = false},
      .takeover = 10,
      .longest_life = {.life = 11, .former_end_wall = 12},
      .restored = true,
      .logged_wall = 15,
      .recovered_wall = 16};
  expect_stored_as(StoredHeader{.standing = {.members = {1},
                                             .self = 3,
                                             .write_counters = {4},
                                             .lost_versions = {5},
                                             .disk = DiskState::kBehind,
                                             .provenance = provenance,
                                             .boots = {13}},
                                .log_position = 14},
                   "0a440a040100000010031a0804000000000000002204050000002802321e0807120c0a0408000000100918"
                   "012000180a2204080b100c2801300f38103a080d00000000000000100e");
}

TEST(StoredValues, ProvedHeader) {
  expect_stored_as(Provenance{.proved = true, .date_bound_wall = 2}, "40014802");
}

TEST(StoredValues, WitnessedHeader) {
  expect_stored_as(Provenance{.date_bound_wall = 2, .witnesses = {3}, .unmet = {{4, 5}}},
                   "48025204030000005a0408041005");
}

TEST(StoredValues, OldRetention) {
  expect_stored_as(OldRetention{.retention = 2, .agreed = true, .guessed = false}, "080210011800");
}

TEST(StoredValues, LogEntry) {
  const TokenRun run{
      .id = kId, .first = 5, .count = 6, .prefix_hash = 7, .complete = Finish::kStop, .driver = 8};
  expect_stored_as(LogEntry{.position = 2,
                            .saved = {{.id = kId, .count = 3, .hash = 4}},
                            .runs = {.runs = {run}, .tokens = {9}}},
                   "0802120a0a0408651066100318041a31010000006500000000000000660000000000000005000000060000"
                   "00070000000108000000000000000100000009000000");
  expect_stored_as(LogEntry{.position = 2, .rewritten = {kId}}, "08021a080000000000000000220408651066");
}

TEST(StoredValues, LedgerRow) {
  expect_stored_as(LedgerRow{.key = {.kind = RowKind::kKeyFact, .name = "a", .serial = 2, .id = kId},
                             .version = 3,
                             .value = {4},
                             .counts = {5}},
                   "0a0d0810120161180222040865106610031a010422080500000000000000");
}

template <typename... Structs>
std::vector<size_t> field_counts() {
  return {boost::pfr::tuple_size_v<Structs>...};
}

// After appending a field, add a case above that sets it, and then raise its struct's count.
TEST(StoredValues, EveryFieldHasACase) {
  using testing::ElementsAre;
  EXPECT_THAT((field_counts<Request, Generation, Sampling, Extras, LogitBias, Precedence>()),
              ElementsAre(18, 6, 4, 10, 2, 2));
  EXPECT_THAT((field_counts<Framing, Framing::Mark>()), ElementsAre(2, 2));
  EXPECT_THAT((field_counts<RecordOrigin, RecordProgress, Stand, RecordEnding>()), ElementsAre(11, 9, 2, 2));
  EXPECT_THAT((field_counts<EndedEntry, Erasure, KeyMark, OldRetention>()), ElementsAre(9, 12, 5, 3));
  EXPECT_THAT((field_counts<SavedPledge, DeleteTicket>()), ElementsAre(3, 5));
  EXPECT_THAT((field_counts<StoredHeader, Standing, Provenance, FormerGroup, LongestLife, UnmetNode>()),
              ElementsAre(2, 7, 11, 4, 2, 2));
  EXPECT_THAT((field_counts<LogEntry, SavedPrefix, LedgerRow, RowKey>()), ElementsAre(4, 3, 4, 4));
}

struct Earlier {
  uint32_t count = 0;
  std::vector<LogitBias> biases;
};

struct Later {
  uint32_t count = 0;
  std::vector<LogitBias> biases;
  Micros wall = kNever;
  std::optional<uint32_t> absent;
  std::vector<StreamId> ids;
};

TEST(Tagged, AFieldThatWasNotStoredHasItsDefault) {
  Later read{.wall = 1, .absent = 2, .ids = {kId}};
  ASSERT_TRUE(tagged::decode(tagged::encode(Earlier{3, {{4, -5}}}), read));
  EXPECT_EQ(hex_of(read), hex_of(Later{3, {{4, -5}}}));
}

TEST(Tagged, AnUnknownFieldIsSkipped) {
  Earlier read;
  ASSERT_TRUE(tagged::decode(tagged::encode(Later{3, {{4, -5}}, 6, 7, {kId}}), read));
  EXPECT_EQ(hex_of(read), hex_of(Earlier{3, {{4, -5}}}));
}

TEST(Tagged, BytesOfAnotherShapeAreRefused) {
  Earlier earlier;
  for (const char* hex : {"08", "0a00", "1001", "1205", "00", "1f"})
    EXPECT_FALSE(tagged::decode(from_hex(hex), earlier)) << hex;
  RecordProgress progress;
  EXPECT_FALSE(tagged::decode(from_hex("0a03010203"), progress));
}

}  // namespace
}  // namespace moehub
