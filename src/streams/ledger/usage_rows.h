#pragma once

// How usage is kept in the ledger; journal/ledger.md lists the rows.

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/ledger.h"
#include "protocol/records.h"
#include "protocol/usage.h"
#include "streams/ledger/copy_notes.h"
#include "streams/records/record.h"

namespace moehub {

using OwnedId = std::pair<OwnerId, StreamId>;

// On the list that a stream is a choice of. Stored, and the higher one stands.
enum class ListVerdict : uint8_t { kNone, kRefused, kServed };

// An owner's usage in one era. Each restore begins a new era, so that two courses which a group took from one
// backup never share a total.
struct Account {
  OwnerId owner = 0;
  Micros era = 0;

  auto operator<=>(const Account&) const = default;
};

// So many of a stream's tokens are known to be saved, so they count whatever its ending is.
struct SavedTokens {
  uint64_t count = 0;
};

// Among the counts of a charge's row, which has more than the charge.
constexpr size_t kFirstPlaceOfRungs = 65;
constexpr size_t kFirstPlaceOfNotes = 67;

// The `folded_at` of a receipt that has moved from another era.
constexpr Micros kFoldedElsewhere = 1;

// What one member knows of one stream's cost. One with nothing but a verdict has no `created_wall`.
struct Charge {
  Account account;
  StreamId id;
  Micros fold_wall = 0;  // this copy of the stream lasts no longer
  bool ended = false;    // so its length is the agreed one
  Micros created_wall = 0;
  Micros expires_wall = 0;
  Micros refusable_until = 0;
  std::optional<uint64_t> tokens_counted_before;  // with the request, by an earlier release or a total
  ListVerdict verdict = ListVerdict::kNone;
  Micros spread = 0;     // another attempt's copy may have a `fold_wall` this much later
  Micros folded_at = 0;  // only in a receipt: the total took the stream with this `fold_wall`
  SavedTokens saved;
  UsageCounts counts{};        // without an ending, as many tokens as the notes allow
  bool needs_verdict = false;  // as in Request
  // Such an ending is not `ended`, since its row would replace the one that says that the prompt was begun.
  bool ended_empty = false;

  bool awaits_verdict() const { return refusable_until != 0 && verdict == ListVerdict::kNone; }
  uint64_t tokens() const { return std::max(saved.count, ended_empty ? 0 : counts[kCompletionTokens]); }
  // As a charge that cuts no other and that no other cuts, so that the greater stands.
  Charge standing_alone() const;
  // What it adds to its owner's usage at that time.
  UsageCounts cost_at(Micros wall) const;
  // Stays when the stream is folded, so that a copy with a later date or era does not count again.
  Charge receipt() const;
};

// A charge with no counts yet.
Charge terms_of(const StreamId& id, const RecordOrigin& origin, const RecordProgress& progress);
// For an answer of so many words. Empty if nobody has acted on it. Without words it costs nothing, since the
// record does not show whether its prompt was begun.
std::optional<Charge> charge_for(const StreamId& id, const RecordOrigin& origin,
                                 const RecordProgress& progress, size_t words);
// What a stream costs from the first row of its prompt on.
UsageCounts cost_of_beginning(const Request& request);

bool are_one_stream(const Charge& one, const Charge& other);
// Makes one charge for each stream out of several with one id and owner. Attempts with one key can differ in
// their times and eras, and a key that is used again makes a second stream.
std::vector<Charge> streams_among(std::vector<Charge> charges);

LedgerRow row_of(const Charge& charge);
Charge charge_in(const LedgerRow& row, AwaitedNotes awaited = {});
// Of a charge's row: some copy has gone without an ending.
bool needs_notes(const LedgerRow& row);
// Call when `row` takes the place of a lower version, of any kind. Returns whether it changed.
bool keep_saved_tokens(LedgerRow& row, const LedgerRow& replaced);

// When counting began, and for which group.
LedgerRow row_of_start(Micros wall, std::optional<GroupId> group = {});
Micros start_in(const LedgerRow& row);
std::optional<GroupId> group_in(const LedgerRow& start);

// Its version is the era that the last restore began.
LedgerRow row_of_restore(Micros era);

LedgerRow row_of(RowKey key, const UsageCounts& counts);
// An owner's row of that kind. Its name goes on with `rest`.
RowKey key_of(RowKind kind, OwnerId owner, std::string_view rest = {});
OwnerId owner_in(const RowKey& key);
// Of its total, whose parts are its charges.
RowKey key_of(const Account& account);
Account account_in(const RowKey& key);
// Counts merge by maximum, so that an absent one is the least.
uint64_t count_of(std::optional<uint64_t> number);
std::optional<uint64_t> number_in(uint64_t count);
uint64_t count_at(const LedgerRow& row, size_t place);
UsageCounts counts_in(std::span<const uint64_t> stored);

void add(UsageCounts& sum, const UsageCounts& counts);
void subtract(UsageCounts& sum, const UsageCounts& counts);
void raise(UsageCounts& counts, const UsageCounts& least);

}  // namespace moehub
