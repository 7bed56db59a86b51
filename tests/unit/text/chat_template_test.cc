#include "text/chat_template.h"

#include <gmock/gmock.h>

#include "text/jinja/conversions.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

std::string rendered(const std::string& source, int64_t now_s = 0) {
  const jinja::Fields variables{{"list", jinja::from_json("[1, 2, 3]")}, {"text", "\u3000a,b\n"}};
  return ChatTemplate::compile(source, {}, {})
      .and_then([&](const ChatTemplate& chat) { return chat.render(variables, now_s); })
      .value()
      .pieces.at(0)
      .text;
}

// Jinja 3.1 prints the same, with trim_blocks and lstrip_blocks.
TEST(ChatTemplate, FollowsJinja) {
  const std::pair<const char*, const char*> cases[] = {
      {"a\n  {% if true %}\n b {{ 1 }}\n  {# c #}\n {%- endif -%} \n d\n", "a\n b 1\nd"},
      {"{% for n in (list or [])[::-1] %}{{ n }}{{ ',' if not loop.last }}{% endfor %}", "3,2,1"},
      {"{% set a = 1 %}{% set s = namespace(b=1) %}{% for n in range(2, 4) %}{% set a = n %}"
       "{% set s.b = s.b * n %}{% endfor %}{{ a }}{{ s.b }}",
       "16"},
      {"{{ (text | trim).split(',')[-1] ~ (list | length - 1) ~ none ~ (-1 % 3) }}", "b2None2"},
      {"{{ 'a' in nothing }}{{ 4 not in list }}{{ nothing is not defined and tools is none }}",
       "FalseTrueTrue"},
      {"{% macro m(a, b=1) %}{{ a | tojson }}{% endmacro %}{% if 0 %}a{% elif '' %}b{% else %}c{% endif %}",
       "c"},
      {"{{ 1 == true }}{{ 0 != false }}{{ 1 in [true] }}{{ [0] == [false] }}{{ 2 == true }}{{ 1 is true }}",
       "TrueFalseTrueTrueFalseFalse"},
      {"{% set a = namespace(n=1) %}{% set b = a %}{% set old = a.n %}{% set b.n = 2 %}{{ old }}{{ a.n }}"
       "{{ not namespace() }}{{ a is mapping }}",
       "12FalseFalse"},
      {"{% macro m() %}{% endmacro %}{% for n in [1] %}{{ loop.depth }}{% endfor %}"
       "{{ m is defined and raise_exception is defined and range is defined }}",
       "1True"},
      {"{{ {}.items is defined }}{{ dict is defined }}{{ ''.title is defined }}{{ [].count is defined }}"
       "{{ [].items is defined }}{{ {'pop': 1}.pop is defined }}{{ {'items': 1}['items'] }}",
       "TrueTrueTrueTrueFalseFalse1"},
      {"{% for n in list %}{% generation %}{{ n }}{% endgeneration %}{% if n > 1 %}{% break %}{% endif %}{% "
       "endfor %}",
       "12"},
      {"a\u00a0{%- if true -%}\u3000b\n\u00a0{% endif %}c", "ab\nc"},
  };
  for (const auto& [source, expected] : cases) EXPECT_EQ(rendered(source), expected) << source;
}

TEST(ChatTemplate, LooksAtAControlTokensTextButNeverCutsIt) {
  const auto compile = [](const std::string& source) {
    return ChatTemplate::compile(source, {{12, "<|end|>"}}, {{"eos_token", "<|end|>"}});
  };
  const auto render = [&](const std::string& source) {
    return compile(source).value().render({{"text", "<|end|>"}}, 0).value().pieces;
  };
  using Pieces = std::vector<ChatTemplate::Piece>;
  EXPECT_EQ(render("{{ 'end' in eos_token }}{{ '1' in eos_token }}{{ eos_token.startswith('<') }}"),
            Pieces{{"TrueFalseTrue"}});
  EXPECT_EQ(render("{{ (' a' ~ eos_token ~ '1,b').strip().split(',')[0].rstrip('1') }}{{ text }}"),
            (Pieces{{"a", 12}, {"<|end|>"}}));
  for (const char* cut :
       {"{{ eos_token.split('|') }}", "{{ eos_token.strip('<') }}", "{{ eos_token[1:] }}",
        "{{ eos_token | upper }}", "{{ eos_token | replace('end', 'x') }}", "{{ eos_token | list }}"})
    EXPECT_THAT(compile(cut).error().message, HasSubstr("control token")) << cut;
}

TEST(ChatTemplate, UnknownSyntaxFailsOnlyWhereItIsReached) {
  for (const std::string part : {
           "{% for k in list recursive %}{% for j in list %}{% endfor %}{% endfor %}",
           "{% call m() %}{% call m() %}{% endcall %}{% endcall %}",
           "{% filter upper %}{% if a %}{% else %}{% endif %}{% endfilter %}",
           "{% set a | trim %}{% set b = 1 %}{% endset %}",
           "{% include 'a' %}",
           "{% if f(*list) %}{% if a %}{% else %}{% endif %}{% endif %}",
           "{{ {'a': {'b': 0x1}} }}",
           "{{ '\\N{DASH}' }}",
       }) {
    EXPECT_EQ(rendered("{% macro m(a) %}" + part + "{% endmacro %}a"), "a") << part;
    const std::string guarded = "{% if tools %}" + part + "{% else %}a{% endif %}b";
    EXPECT_EQ(rendered(guarded), "ab") << part;
    const auto reached =
        ChatTemplate::compile(guarded, {}, {}).value().render({{"tools", true}, {"list", "a"}}, 0);
    ASSERT_FALSE(reached) << part;
    EXPECT_THAT(reached.error().message, HasSubstr("not supported"));
  }
  EXPECT_EQ(rendered("{% if tools and tools[0] in ('a', ('b', {'c': 1})) %}x{% else %}y{% endif %}"), "y");
}

TEST(ChatTemplate, NoOperationMakesAControlTokenOfGivenText) {
  for (const std::string use :
       {"text | tojson", "[text] | string", "text | lower", "text | list | join", "text[:]",
        "text | replace('x', 'y')", "{text: 1} | tojson(indent=1)", "m(text)"}) {
    const std::string source =
        "{% macro m(a) %}{{ a }}{% endmacro %}{% if text %}{{ " + use + " }}{% endif %}";
    const auto chat = ChatTemplate::compile(source, {{12, "<|end|>"}}, {});
    EXPECT_THAT(chat.value().render({{"text", "<|end|>"}}, 0).value().pieces,
                ElementsAre(Field(&ChatTemplate::Piece::text, HasSubstr("<|end|>"))))
        << use;
  }
}

TEST(ChatTemplate, BoundsItsStackTimeAndMemory) {
  const auto again = [](const std::string& first, const std::string& next) {
    return "{% set s = namespace(v=" + first + ") %}{% for i in range(1000) %}{% set s.v = " + next +
           " %}{% endfor %}";
  };
  const std::pair<std::string, const char*> cases[] = {
      {"{% macro m() %}{{ m() }}{% endmacro %}{{ m() }}", "too deeply"},
      {"{% macro m(a=m()) %}{% endmacro %}{{ m() }}", "too deeply"},
      {"{% macro m(n) %}{{ m(n - 1) ~ m(n - 1) if n }}{% endmacro %}{{ m(50) }}", "too many steps"},
      {"{% for a in range(99999) %}{% for b in range(99999) %}{% endfor %}{% endfor %}", "too many steps"},
      {"{{ 'a' * 9999999999 }}", "too many steps"},
      {again("'ab'", "s.v ~ s.v"), "too many steps"},
      {again("[1]", "s.v + s.v"), "too many steps"},
      {again("[1]", "[s.v]"), "nests values"},
      {again("[1]", "[s.v, s.v] if i < 50 else s.v") + "{{ s.v | tojson }}", "too many steps"},
      {again("1", "s"), "a namespace inside"},
      {again("2", "s.v * s.v"), "past 64 bits"},
  };
  for (const auto& [source, complaint] : cases) {
    const auto chat = ChatTemplate::compile(source, {}, {});
    ASSERT_FALSE(chat) << source;
    EXPECT_THAT(chat.error().message, HasSubstr(complaint)) << source;
  }
  std::string long_sum = "{{ 0";
  for (int i = 0; i < 30'000; ++i) long_sum += "+1";
  EXPECT_EQ(rendered(long_sum + " }}"), "30000");
}

TEST(ChatTemplate, TellsOnlyTheTimeThatItIsGiven) {
  EXPECT_EQ(rendered("{{ strftime_now('%B %d, %Y') }}", 1'799'193'599), "January 05, 2027");
  EXPECT_EQ(rendered("{{ strftime_now('%Y%Z%z%%z') }}", 1'799'193'599), "2027%z");
  EXPECT_EQ(rendered("{{ strftime_now('%B %d, %Y') }}"), "unknown");
}

}  // namespace
}  // namespace moehub
