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

// RFC 3986.
Pattern uri_pattern() {
  const auto one_of = [](std::string_view more) {
    return fmt::format(R"(([\w.~!$&'()*+,;={}-]|%[0-9A-Fa-f]{{2}}))", more);
  };
  Pattern uri{.is_costly_to_repeat = true};
  const uint32_t scheme = uri.add(Pattern::kStart, "[a-zA-Z][a-zA-Z0-9+.-]{0,39}:");
  const uint32_t host = uri.add(scheme, fmt::format("//({}*@)?{}*", one_of(":"), one_of("")));
  uri.link(uri.add(Pattern::kStart, fmt::format(R"(https?://\[({})\])", expressions().at("ipv6"))), host);
  const uint32_t authority = uri.add(host, R"((:\d*)?)");
  const uint32_t opened = uri.add(authority, "[/?]");
  uri.link(uri.add(scheme, "/?" + one_of(":@?")), opened);
  const uint32_t query = uri.add(opened, one_of(":@/?") + "*");
  uri.link(authority, query);
  uri.link(uri.add(query, fmt::format("(#{}*)?", one_of(":@/?"))), Pattern::kEnd);
  return uri;
}

// RFC 5321.
Pattern email_pattern() {
  Pattern email{.is_costly_to_repeat = true};
  const uint32_t name = email.add(Pattern::kStart, R"("([ !#-\[\]-~]|\\[ -~])+")");
  const uint32_t literal = email.add_node();
  email.link(email.add(literal, fmt::format(R"(\[{}\])", expressions().at("ipv4"))), Pattern::kEnd);
  const uint32_t atoms =
      email.add(Pattern::kStart, fmt::format(R"({0}(\.{0})*)", R"([\w!#$%&'*+/=?^`{|}~-]+)"));
  const uint32_t before_sign = email.add_node();
  for (const uint32_t end : {name, atoms}) email.link(end, before_sign);
  const uint32_t host = email.add(before_sign, "@");
  email.link(host, literal);
  email.link(email.add(host, fmt::format(R"({0}(\.{0})*)", "[a-zA-Z0-9](-*[a-zA-Z0-9])*")), Pattern::kEnd);
  return email;
}

// RFC 1123.
Pattern host_name_pattern() {
  Pattern name{.is_costly_to_repeat = true, .longest = 253};
  const uint32_t label = name.add(Pattern::kStart, "[a-zA-Z0-9]([a-zA-Z0-9-]{0,61}[a-zA-Z0-9])?");
  name.link(name.add(label, R"(\.)"), Pattern::kStart);
  name.link(label, Pattern::kEnd);
  return name;
}

}  // namespace

std::optional<Pattern> pattern_of_format(std::string_view format) {
  if (format == "uri") return uri_pattern();
  if (format == "email") return email_pattern();
  if (format == "hostname") return host_name_pattern();
  const auto found = expressions().find(format);
  if (found == expressions().end()) return {};
  return Pattern::parse(fmt::format("^({})$", found->second));
}

}  // namespace moehub
