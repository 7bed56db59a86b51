#pragma once

#include <vector>

#include "streams/records/record_table.h"
#include "streams/replication/ending_charger.h"
#include "streams/replication/group.h"
#include "streams/replication/repair.h"

namespace moehub {

// Saving and voting. Drivers send tokens to everyone, everyone reports each commit to those that may be
// waiting, and each member works out from the reports what is saved and chosen. Records that stop moving are
// asked about again.
class ReportExchange {
 public:
  ReportExchange(ReplicaGroup& group, RecordTable& table, LedgerExchange& ledger, Repair& repair,
                 const Clock& clock, Micros save_period);

  void append(Record& record, uint32_t index, Token token, Finish finish);
  uint64_t claim(Record& record, uint64_t above);
  // Begins the vote between attempts, on a record that has just been made and is still to be pushed.
  void nominate(Record& record);
  // Sends the whole record to every peer now.
  void push(const Record& record);
  // Asks every peer for its report, or with a number also whether it lacks the record.
  void ask(const RecordQuestion& question) { asks_.questions.push_back(question); }
  // Forgets the peers' answers, so that the next ones show everything saved by now.
  void reread(Record& record);
  // Returns the question's number, which is above all earlier ones.
  uint64_t ask_if_running(Record& record);

  // Acts on any change to the record or its answers.
  void review(Record& record);
  void on_durable(Record& record, const DiskReport& report);
  void on_message(Seat from, const Envelope& envelope);
  // Fills `ids` with the watched records that may have something to tell their watcher.
  void take_news(std::vector<StreamId>& ids);
  void announce(Record& record);
  bool has_news() const { return !news_.empty(); }

  EndingCharger& charger() { return charger_; }

  void retry();
  Micros retry_at() const { return attended_.empty() ? kNever : retry_at_; }
  Micros flush();

 private:
  void on_run(Seat from, const TokenRun& run, std::span<const Token> tokens,
              const std::optional<Lifetime>& lifetime, Micros now);
  void on_report(Seat from, const DiskReport& report);
  bool passes_over(Seat from, const Record& record, const std::optional<Lifetime>& lifetime);
  void on_question(Seat from, const RecordQuestion& question);
  void note_growth(Record& record, Growth growth, Micros now);
  void take_answer(Record& record, Seat from, const DiskReport& report);
  // Empty while a commit is pending, since that will report to everyone who has asked.
  std::optional<DiskReport> report_of_clean(Record& record);
  void queue_run(Record& record, uint32_t first);
  void send_runs();
  void queue_report(Record& record, MemberSet to, const DiskReport& report);
  void vote(Record& record);
  void call_ballot(Record& record, uint64_t round);
  bool is_time_for_a_ballot(Record& record, Micros now) const;
  void send_ballot(Record& record);
  void on_ballot(Seat from, Ballot& ballot);
  void retry(Record& record, Micros now);

  ReplicaGroup& group_;
  RecordTable& table_;
  Repair& repair_;
  const Clock& clock_;
  const Micros runs_gap_;
  EndingCharger charger_;

  std::vector<StreamId> news_;
  std::vector<StreamId> attended_;
  Micros retry_at_ = 0;
  uint64_t running_questions_ = 0;

  std::vector<StreamId> unsent_;
  Micros runs_at_ = 0;
  TokenRuns runs_;
  std::array<DiskReports, kMaxMembers> reports_;  // by receiver
  Ballots ballots_;
  AskRecords asks_;
  DiskReports replies_;
};

}  // namespace moehub
