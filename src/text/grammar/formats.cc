#include "text/grammar/formats.h"

#include <map>
#include <string>

#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>

namespace moehub {
namespace {

std::map<std::string_view, std::string> make_expressions() {
  const std::string fourth = "(0[48]|[2468][048]|[13579][26])";
  const std::string year = R"(([1-9]\d\d\d|0([1-9]\d\d|0([1-9]\d|0[1-9]))))";
  const std::string date =
      fmt::format(R"(({0}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31))"
                  R"(|(\d\d{1}|{1}00)-02-29))",
                  year, fourth);
  const std::string time = R"(([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d{1,9})?(Z|[+-]([01]\d|2[0-3]):[0-5]\d))";
  const std::string octet = R"((25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d))";
  const std::string hex = "[0-9a-fA-F]";
  std::string ipv6 = fmt::format("({0}{{1,4}}:){{7}}{0}{{1,4}}", hex);
  for (int before = 0; before < 7; ++before) {
    ipv6 += fmt::format("|{1}:({0}{{1,4}}(:{0}{{1,4}}){{0,{2}}})?", hex,
                        before == 0 ? ":" : fmt::format("({}{{1,4}}:){{{}}}", hex, before), 6 - before);
  }
  const std::string clock = R"(T(#H(#M(#S)?)?|#M(#S)?|#S))";
  std::string duration = fmt::format("P((#Y(#M(#D)?)?|#M(#D)?|#D)({0})?|{0}|#W)", clock);
  return {{"date", date},
          {"time", time},
          {"date-time", date + "T" + time},
          {"duration", boost::replace_all_copy(duration, "#", R"(\d{1,12})")},
          {"ipv4", fmt::format(R"(({0}\.){{3}}{0})", octet)},
          {"ipv6", fmt::format(R"({0}|::([fF]{{4}}:)?({1}\.){{3}}{1})", ipv6, octet)},
          {"uuid", fmt::format("{0}{{8}}(-{0}{{4}}){{3}}-{0}{{12}}", hex)}};
}

const std::map<std::string_view, std::string>& expressions() {
  static const auto kExpressions = make_expressions();
  return kExpressions;
}

// RFC 3986. With a limit on its length each node is repeated for each place, so only those for the path and
// what follows go on to the end.
Pattern uri_pattern() {
  const auto one_of = [](std::string_view more) {
    return fmt::format(R"(([\w.~!$&'()*+,;={}-]|%[0-9A-Fa-f]{{2}}))", more);
  };
  Pattern uri;
  const uint32_t scheme = uri.add(Pattern::kStart, "[a-zA-Z][a-zA-Z0-9+.-]{0,39}:");
  const uint32_t host = uri.add(scheme, fmt::format("//({}*@)?{}*", one_of(":"), one_of("")));
  uri.link(uri.add(Pattern::kStart, fmt::format(R"(https?://\[({})\])", expressions().at("ipv6"))), host);
  const uint32_t authority = uri.add(host, R"((:\d*)?)");
  const uint32_t opened = uri.add(authority, "[/?]");
  uri.link(uri.add(scheme, "/?" + one_of(":@?")), opened);
  uri.first_late_node = uri.nodes.size();
  const uint32_t query = uri.add(opened, one_of(":@/?") + "*");
  uri.link(authority, query);
  uri.link(uri.add(query, fmt::format("(#{}*)?", one_of(":@/?"))), Pattern::kEnd);
  return uri;
}

// RFC 5321. Its rare forms are early nodes.
Pattern email_pattern() {
  Pattern email;
  const uint32_t name = email.add(Pattern::kStart, R"("([ !#-\[\]-~]|\\[ -~])+")");
  const uint32_t literal = email.add_node();
  email.link(email.add(literal, fmt::format(R"(\[{}\])", expressions().at("ipv4"))), Pattern::kEnd);
  email.first_late_node = email.nodes.size();
  const uint32_t atoms =
      email.add(Pattern::kStart, fmt::format(R"({0}(\.{0})*)", R"([\w!#$%&'*+/=?^`{|}~-]+)"));
  const uint32_t before_sign = email.add_node();
  for (const uint32_t end : {name, atoms}) email.link(end, before_sign);
  const uint32_t host = email.add(before_sign, "@");
  email.link(host, literal);
  email.link(email.add(host, fmt::format(R"({0}(\.{0})*)", "[a-zA-Z0-9](-*[a-zA-Z0-9])*")), Pattern::kEnd);
  return email;
}

// RFC 1123: labels of up to 63 characters, and 253 in all. Counting both exactly takes too many states, so
// each label and its dot are rounded up to whole units. Labels of one character at the start, as in a reverse
// name for IPv6, share theirs.
Pattern host_name_pattern(std::optional<uint64_t> longest) {
  constexpr uint32_t kLongestLabel = 63;
  constexpr uint32_t kUnit = 14;
  constexpr uint32_t kUnits = 18;
  if (longest && *longest < uint64_t{kUnit} * kUnits) {
    Pattern labels;
    const uint32_t label = labels.add(Pattern::kStart, "[a-zA-Z0-9]([a-zA-Z0-9-]{0,61}[a-zA-Z0-9])?");
    labels.link(labels.add(label, R"(\.)"), Pattern::kStart);
    labels.link(label, Pattern::kEnd);
    return labels;
  }
  Pattern name{.longest = kUnit * kUnits};
  std::vector<uint32_t> after_units(kUnits + 1);
  for (uint32_t& node : after_units) name.link(node = name.add_node(), Pattern::kEnd);
  std::vector<uint32_t> after_first_letter(kUnits);
  for (uint32_t& node : after_first_letter) node = name.add_node();
  for (uint32_t place = 0, before = Pattern::kStart; place < kUnit * kUnits; place += 2) {
    const uint32_t letter = name.add(before, "[a-zA-Z0-9]");
    name.link(letter, Pattern::kEnd);
    if (const uint32_t used = (place + kUnit - 1) / kUnit; used < kUnits)
      name.link(letter, after_first_letter[used]);
    before = name.add(letter, R"(\.)");
  }
  for (uint32_t used = 0; used < kUnits; ++used) {
    uint32_t before = after_first_letter[used];
    if (used > 0) {
      const uint32_t letter = name.add(after_units[used], R"(\.[a-zA-Z0-9])");
      name.link(letter, after_units[used + 1]);
      name.link(letter, before);
    }
    for (uint32_t length = 2; length <= kLongestLabel && used + length / kUnit < kUnits; ++length) {
      const uint32_t letter = name.add(before, "[a-zA-Z0-9]");
      name.link(letter, after_units[used + length / kUnit + 1]);
      before = name.add(before, "-");
      name.link(letter, before);
    }
  }
  return name;
}

}  // namespace

std::optional<Pattern> pattern_of_format(std::string_view format, std::optional<uint64_t> longest) {
  if (format == "uri") return uri_pattern();
  if (format == "email") return email_pattern();
  if (format == "hostname") return host_name_pattern(longest);
  const auto found = expressions().find(format);
  if (found == expressions().end()) return {};
  return Pattern::parse(fmt::format("^({})$", found->second));
}

}  // namespace moehub
