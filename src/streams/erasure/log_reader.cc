#include "streams/erasure/log_reader.h"

#include <bit>
#include <istream>
#include <regex>
#include <set>
#include <sstream>

#include <fmt/format.h>
#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "base/tagged.h"
#include "streams/ledger/census_rows.h"

namespace moehub {
namespace {

using Cause = Erasure::Cause;
using Entries = std::vector<std::string>;

// Any time since 2001.
constexpr size_t kDigitsOfATime = 16;

// Whether a message opens a quotation before that place and closes it afterwards. A quotation mark's
// backslashes show how often it has been escaped, by the message or by a collector.
bool is_quoted(std::string_view message, size_t place) {
  std::optional<int> own_depth;
  bool is_open = false;
  for (size_t next = 0, backslashes = 0; next < message.size(); ++next) {
    const int depth =
        std::countr_one(std::exchange(backslashes, message[next] == '\\' ? backslashes + 1 : 0));
    if (message[next] != '"' || depth > own_depth.value_or(depth)) continue;
    if (depth < own_depth) return false;
    if (next > place) return is_open;
    own_depth = depth;
    is_open = !is_open;
  }
  return false;
}

// std::regex recurses for each character that it matches, so every repetition has a bound.
class LogReader {
 public:
  // False if it cannot be read.
  bool take_line(const std::string& line, bool has_line_end) {
    const auto has = [&](const char* text) { return line.find(text) != std::string::npos; };
    if (!has("erased stream") && !has("ledger row") && !has("cluster marks") && !has("erasure made") &&
        !has("\\u00"))
      return true;
    const Entries entries = entries_in(line);
    may_be_torn_ = !has_line_end && entries == Entries{line} && !line.ends_with('"');
    // A collector may have made a field of what a message quotes.
    std::set<std::string> quoted;
    for (const std::string& entry : entries) {
      std::sregex_iterator next(entry.begin(), entry.end(), head_);
      if (next == std::sregex_iterator()) continue;
      while (++next != std::sregex_iterator()) quoted.insert(next->str());
    }
    return std::ranges::all_of(entries, [&](const std::string& entry) { return take_entry(entry, quoted); });
  }

  ClusterLogs logs_of(std::set<ClusterMark> marks) {
    for (size_t known = 0; std::exchange(known, marks.size()) < marks.size();) {
      for (const auto& [mark, part] : by_mark_) {
        if (marks.contains(mark)) marks.insert(part.marks.begin(), part.marks.end());
      }
    }
    ClusterLogs logs;
    logs.unmarked_lines = unmarked_.lines;
    for (auto& [mark, part] : by_mark_) {
      if (!marks.contains(mark)) {
        logs.other_clusters_lines[mark] = part.lines;
        if (std::ranges::any_of(part.marks, [&](ClusterMark one) { return marks.contains(one); }))
          logs.later_marks.insert(mark);
        continue;
      }
      std::ranges::move(part.erasures, std::back_inserter(logs.erasures));
      std::ranges::move(part.rows, std::back_inserter(logs.rows));
      logs.own_rows.merge(part.own_rows);
    }
    for (Erasure& erasure : logs.erasures) {
      if (const auto made = made_walls_.find({erasure.id, erasure.lapses_wall}); made != made_walls_.end())
        erasure.made_wall = erasure.made_wall == kNever ? made->second : erasure.made_wall;
    }
    logs.marks = std::move(marks);
    return logs;
  }

 private:
  using Place = std::string::const_iterator;

  struct Part : ClusterLogs {
    size_t lines = 0;
  };

  // The lines in the strings of a collector's JSON, or else the line itself.
  Entries entries_in(const std::string& line) const {
    const size_t start = line.starts_with('[') || line.starts_with('"') ? 0 : line.find('{');
    if (start == std::string::npos || std::regex_search(line.substr(0, start), head_)) return {line};
    Entries entries;
    const auto take_strings = [&](int, nlohmann::json::parse_event_t event, const nlohmann::json& value) {
      if (event != nlohmann::json::parse_event_t::value || !value.is_string()) return true;
      std::istringstream text(value.get<std::string>());
      for (std::string entry; std::getline(text, entry);) entries.push_back(entry);
      return true;
    };
    // It may be an element of an array that has a line for each.
    const std::string values = "[" + line.substr(start, line.find_last_not_of(", \r") + 1 - start) + "]";
    return nlohmann::json::parse(values, take_strings, /*allow_exceptions=*/false).is_discarded()
               ? Entries{line}
               : entries;
  }

  // Only the first message counts, and only all of it, since messages quote what users have sent.
  bool take_entry(const std::string& entry, const std::set<std::string>& quoted) {
    std::smatch head;
    std::smatch start;
    if (!std::regex_search(entry, start, start_)) return true;
    if (!std::regex_search(entry, head, head_) || start[0].first < head[0].second) return false;
    if (start[0].first > head[0].second) {
      // Otherwise it is a line of its own, which follows a torn one.
      return std::all_of(
          std::sregex_iterator(head[0].second, entry.end(), start_), {},
          [&](const std::smatch& one) { return is_quoted({head[0].second, entry.end()}, one.position()); });
    }
    return !quoted.contains(head.str()) && take_message(head[1], start[0].first, entry.end()) &&
           !std::regex_search(start[0].second, entry.end(), start_);
  }

  bool take_message(const std::string& coordinator, Place first, Place last) {
    std::smatch parts;
    // Every form ends with the group of end_. Without that, nothing shows that a last number is whole.
    const auto is_marked = [&] { return parts[parts.size() - 1].matched; };
    const auto has_form = [&](const std::regex& form) {
      return std::regex_search(first, last, parts, form, std::regex_constants::match_continuous) &&
             (is_marked() || !may_be_torn_);
    };
    const auto its_cluster = [&]() -> ClusterLogs& {
      Part& part = is_marked() ? by_mark_[std::stoul(parts[parts.size() - 1], nullptr, 16)] : unmarked_;
      ++part.lines;
      return part;
    };
    if (has_form(marks_)) {
      std::istringstream list(parts[1]);
      std::set<ClusterMark>& marks = its_cluster().marks;
      for (std::string mark; std::getline(list, mark, ',');) marks.insert(std::stoul(mark, nullptr, 16));
      return true;
    }
    if (has_form(erased_)) {
      const std::optional<StreamId> id = StreamId::parse(parts.str(1));
      if (!is_marked() && (parts.str(3).size() < kDigitsOfATime || (id && !parts[4].matched))) return false;
      const OwnerId owner = std::stoull(parts[2], nullptr, 16);
      const Micros wall = std::stoll(parts[3]);
      const Cause cause = parts[4] == "yes" ? Cause::kErased : Cause::kErasedUnseen;
      Erasure erasure = id ? Erasure{*id, owner, wall, cause} : Erasure::of_owner(owner, wall);
      erasure.with_follow_ups = parts[5].matched;
      const auto number = [&](size_t part) { return std::stoull(parts[part], nullptr, 16); };
      if (parts[6].matched) erasure.key = {number(6), static_cast<uint32_t>(number(7)), number(8)};
      if (parts[9].matched) {
        erasure.key.key_hash = number(9);
        erasure.key.unsalted_digest = number(10);
      }
      if (parts[11].matched) erasure.made_wall = std::stoll(parts[11]);
      its_cluster().erasures.push_back(erasure);
      return true;
    }
    if (has_form(made_)) {
      Micros& made = made_walls_[{StreamId::parse(parts.str(2)).value_or(StreamId()), std::stoll(parts[3])}];
      made = std::max<Micros>(made, std::stoll(parts[1]));
      return parts.str(3).size() >= kDigitsOfATime;
    }
    if (!has_form(row_)) return false;
    const Place digits = parts[0].second;
    first = std::find_if_not(digits, last, [](unsigned char one) { return std::isxdigit(one) != 0; });
    if (first == digits || (first - digits) % 2 != 0 || !has_form(only_end_)) return false;
    Bytes bytes;
    boost::algorithm::unhex(digits, first, std::back_inserter(bytes));
    LedgerRow row;
    if (!tagged::decode(bytes, row)) return false;
    if (row.key.kind == RowKind::kClosure || row.key == row_of_tenure(0).key) {
      its_cluster().own_rows.emplace(coordinator, std::move(row));
    } else {
      its_cluster().rows.push_back(std::move(row));
    }
    return true;
  }

  const std::regex head_{
      R"(\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d{3} (\S{1,256}) (?:trace|debug|info|warning|error|critical): )"};
  const std::regex start_{
      R"((?:erased stream|ledger row|cluster marks|erasure made)(?:=|\\{1,8}(?:=|u003[dD]|x3[dD])))"};
  // Of the line, or of a collector's quoted field. The two times are in the lines of 0.13.0 and 0.13.1.
  const std::string end_ = R"((?: cluster=([\da-f]{8})(?: at=\d{1,18} after=\d{1,18})?)?)"
                           R"((?:\s{0,64}$|(?:\\r)?(?:\\n)?"(?:\s{0,64}(?:[,}]|$)|\s{1,64}[\w.-]{1,256}=)))";
  const std::regex only_end_{end_};
  const std::regex erased_{
      R"(erased stream=(all|[\da-f]{32}) owner=([\da-f]{16}) before=(\d{1,18})(?: found=(yes|no))?)"
      R"(( follow_ups=yes)?(?: key_mark=([\da-f]{1,16})-([\da-f]{1,8})-([\da-f]{1,16}))"
      R"((?:-([\da-f]{1,16})-([\da-f]{1,16}))?)?(?: made=(\d{1,18}))?)" +
      end_};
  // 0.13.1 gave an erasure's date a line of its own, with no mark.
  const std::regex made_{R"(erasure made=(\d{1,18}) stream=([\da-f]{32}) before=(\d{1,18}))" + end_};
  const std::regex row_{"ledger row="};
  const std::regex marks_{R"(cluster marks=((?:[\da-f]{8},){0,200}[\da-f]{8}))" + end_};
  std::map<ClusterMark, Part> by_mark_;
  Part unmarked_;
  std::map<std::pair<StreamId, Micros>, Micros> made_walls_;  // by an erasure's id and lapse
  bool may_be_torn_ = false;                                  // the present line
};

}  // namespace

Logged ClusterLogs::of_group(GroupId group, const std::set<std::string>& coordinators) const {
  Logged logged{erasures, rows};
  LedgerRow fact{key_of({CensusRowName::kFact, group})};
  for (const LedgerRow& row : rows) {
    if (row.key == fact.key) merge_into(fact, row);
  }
  for (const auto& [author, row] : own_rows) {
    if (row.key.kind == RowKind::kClosure) {
      if (coordinators.contains(author)) logged.rows.push_back(row);
      continue;
    }
    // 0.14.0 named no group, and the author's name may have been in another. But it logged the census too.
    const bool is_its_tenure = row.counts.empty()
                                   ? coordinators.contains(author) && row.version <= (fact.version | 1)
                                   : row.counts.front() == group;
    if (is_its_tenure) logged.rows.push_back(row_of_tenure(row.version));
  }
  return logged;
}

Result<ClusterLogs> read_logs(std::istream& log, std::set<ClusterMark> marks) {
  LogReader reader;
  size_t number = 0;
  for (std::string line; std::getline(log, line);) {
    ++number;
    // UTF-16 has these between its letters, and so can a log after a power cut.
    std::erase(line, '\0');
    if (reader.take_line(line, !log.eof())) continue;
    return fail(
        fmt::format("line {} of the logs seems to tell of an erasure or a key, but cannot be read; give "
                    "it as the coordinator wrote it, with its date, or take it out",
                    number));
  }
  if (log.bad()) return fail(fmt::format("the logs cannot be read after line {}", number));
  return reader.logs_of(std::move(marks));
}

}  // namespace moehub
