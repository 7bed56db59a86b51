#include "text/grammar/answer_grammar.h"

#include <algorithm>
#include <functional>
#include <map>

#include "text/grammar/any_bare_value.h"
#include "text/grammar/schema.h"
#include "text/grammar/token_index.h"
#include "text/jinja/conversions.h"
#include "text/syntax/bare_value.h"
#include "text/tokenizer.h"

namespace moehub {
namespace {

using State = Sketch::State;

constexpr std::string_view kOpening = "<tool_call>";

class AnswerWriter {
 public:
  AnswerWriter(const Demands& demands, const AnswerFormat& format, const TokenLimits& limits)
      : demands_(demands), format_(format), limits_(limits), field_(demands.constraining_field()) {}

  Grammar write() {
    if (has_bare_values(format_.calls) || format_.calls == CallSyntax::kHarmony) check_unquoted_names();
    // Even where none is allowed, so that an end token with text is never taken for text.
    add_end(sketch_.add_state());
    format_.calls == CallSyntax::kHarmony ? add_messages() : add_tagged_answer();
    check_each_schema_has_a_value();
    return sketch_.finish();
  }
  // The one that was being written.
  const std::string& field() const { return field_; }

 private:
  bool is_xml() const { return format_.calls == CallSyntax::kXml; }

  void check_unquoted_names() {
    for (const Demands::Tool& tool : demands_.tools) {
      const auto is_unfit = [&](uint8_t byte) {
        return byte <= ' ' || byte == '<' || (byte == '>' && is_xml());
      };
      if (std::ranges::none_of(tool.name, is_unfit)) continue;
      field_ = "tools";
      throw GrammarError(is_xml() ? "has a name with white space, `<` or `>`, which this model cannot call"
                                  : "has a name with white space or `<`, which this model cannot call");
    }
  }

  void check_each_schema_has_a_value() {
    const std::vector<bool> live = sketch_.live_states();
    for (const auto& [start, schema] : schema_starts_) {
      if (live[start]) continue;
      field_ = schema->field;
      throw GrammarError("allows no answer");
    }
  }

  void add_end(State from) {
    sketch_.control(from, limits_.eos_token, Sketch::kEnd);
    for (const Token token : limits_.other_end_tokens) sketch_.control(from, token, Sketch::kEnd);
  }

  void add_by_schema(State from, const Demands::Schema& schema, const auto& add, State to) {
    std::string outer = std::exchange(field_, schema.field);
    const State start = sketch_.add_state();
    sketch_.skip(from, start);
    if (schema.value.is_defined()) schema_starts_.emplace_back(start, &schema);
    add(sketch_, start, schema.value, to);
    field_ = std::move(outer);
  }

  void add_marker(State from, std::string_view name, State to) {
    for (const AnswerFormat::Marker& marker : format_.markers) {
      if (marker.name == name)
        sketch_.control(from, marker.token, limits_.ends_answer(marker.token) ? Sketch::kEnd : to);
    }
  }
  State add_marker(State from, std::string_view name) {
    const State to = sketch_.add_state();
    add_marker(from, name, to);
    return to;
  }

  // As a control token or as text.
  State add_tag(State from, std::string_view tag) {
    const State to = add_marker(from, tag);
    sketch_.text(from, tag, to);
    return to;
  }

  State add_line_breaks(State from) { return sketch_.optional_text(sketch_.optional_text(from, "\n"), "\n"); }

  // Any text up to the first of the tags, which have `<` only at their start. Returns the state after a tag.
  // `at_end` is reached from anywhere before one. With `not_first`, which is such a tag too, the text may
  // also begin the answer, unless it begins with that after any line breaks.
  State add_text_until(State from, const std::vector<std::string_view>& tags,
                       std::optional<State> at_end = {}, std::string_view not_first = {}) {
    const State to = sketch_.add_state();
    std::map<std::string, State> states;
    for (const std::string_view tag : tags) {
      for (size_t size = 0; size < tag.size(); ++size)
        states.emplace(tag.substr(0, size), sketch_.add_state());
      states.emplace(tag, to);
    }
    // `seen` is the text from its last `<`.
    const auto add_steps = [&](State state, const std::string& seen, std::string_view but_for) {
      for (uint32_t byte = 0; byte < Grammar::kFirstControl; ++byte) {
        if (but_for.find(static_cast<char>(byte)) != but_for.npos) continue;
        const auto longer = states.find(seen + static_cast<char>(byte));
        sketch_.step(state, {byte, byte},
                     longer != states.end() ? longer->second : states.at(byte == '<' ? "<" : ""));
      }
      for (const std::string_view tag : tags) add_marker(state, tag, to);
      if (at_end) sketch_.skip(state, *at_end);
    };
    for (const auto& [seen, state] : states) {
      if (state != to) add_steps(state, seen, {});
    }
    sketch_.skip(from, states.at(""));
    if (not_first.empty()) return to;
    State begun = add_line_breaks(Sketch::kStart);
    for (size_t size = 0; size < not_first.size(); ++size) {
      add_steps(begun, std::string(not_first.substr(0, size)), size == 0 ? "<\n" : not_first.substr(size, 1));
      begun = sketch_.text(begun, not_first.substr(size, 1));
    }
    return to;
  }

  // Returns the state after it.
  State add_reasoning() {
    if (!format_.has_think_tags) return Sketch::kStart;
    const State inside =
        may_skip_reasoning() ? add_tag(add_line_breaks(Sketch::kStart), "<think>") : Sketch::kStart;
    return add_line_breaks(add_text_until(inside, {"</think>"}));
  }

  bool may_skip_reasoning() const {
    return format_.has_think_tags && format_.start != AnswerFormat::Start::kInReasoning;
  }

  // Returns the state in which the value or the calls begin.
  State add_start(State reasoned) {
    const State start = sketch_.add_state();
    sketch_.skip(reasoned, start);
    if (may_skip_reasoning()) sketch_.skip(add_line_breaks(Sketch::kStart), start);
    return start;
  }

  // Text that begins a call. The model may mean something else by its start, so `give_up` adds a way out of
  // each part. Returns the state after all of it.
  State add_lead_to_call(State from, std::string_view text, const auto& give_up) {
    const State first = sketch_.next_state();
    State state = from;
    for (size_t size = 0; size < text.size(); ++size) {
      if (size > 0) give_up(state);
      state = sketch_.text(state, text.substr(size, 1));
    }
    sketch_.mark_leading_to_call(first);
    sketch_.mark_undecided(first);
    return state;
  }

  // Where `instead` may come in a call's place. The reader leaves out a tag that a line break cuts short.
  State add_optional_opening(State from, State instead) {
    const State opened =
        add_lead_to_call(from, kOpening, [&](State part) { sketch_.text(part, "\n", instead); });
    add_marker(from, kOpening, opened);
    return opened;
  }

  bool has_free_text() const { return !demands_.text && !demands_.needs_call; }

  void add_tagged_answer() {
    const bool is_list = format_.calls == CallSyntax::kList;
    const bool is_value_or_call = demands_.text && !demands_.needs_call && !demands_.tools.empty();
    const State reasoned = add_reasoning();
    const State start = add_start(reasoned);
    if (is_value_or_call) sketch_.mark_undecided(Sketch::kStart);
    const State end = sketch_.add_state();
    add_end(end);
    State value = start;
    if (is_value_or_call) sketch_.skip(start, value = sketch_.add_state());
    if (demands_.text && !demands_.needs_call) add_by_schema(value, *demands_.text, add_json, end);
    if (demands_.tools.empty()) return;
    const State opened = is_value_or_call ? add_optional_opening(start, value) : add_tag(start, kOpening);
    if (is_list) add_marker(start, "<|tool_call|>", opened);
    const State call = sketch_.add_state();
    sketch_.skip(opened, call);
    if (has_free_text()) sketch_.skip(add_free_text(reasoned, end), call);
    is_list ? add_list_of_calls(call, end) : add_tagged_calls(call, end);
  }

  void add_list_of_calls(State opened, State end) {
    const State braced = sketch_.text(opened, "[{");
    const State inside = sketch_.add_state();
    sketch_.skip(braced, inside);
    const State called = add_json_call(inside);
    sketch_.text(called, "]", end);
    if (!demands_.allows_several_calls) return;
    const State first = sketch_.next_state();
    const State comma = add_comma(sketch_, called);
    sketch_.mark_undecided(called);
    sketch_.skip(sketch_.text(comma, "{"), inside);
    sketch_.mark_leading_to_call(first);
    sketch_.text(comma, "]", end);
  }

  void add_tagged_calls(State opened, State end) {
    const State call = sketch_.optional_text(opened, "\n");
    const State called =
        has_bare_values(format_.calls) ? add_paired_call(call) : add_json_call(sketch_.text(call, "{"));
    const State first = sketch_.next_state();
    const State closed = add_tag(sketch_.optional_text(called, "\n"), "</tool_call>");
    if (demands_.allows_several_calls && has_free_text())
      return sketch_.skip(add_text_until(closed, {kOpening, "<|tool_call|>"}, end), opened);
    const State after = add_line_breaks(closed);
    sketch_.skip(after, end);
    if (!demands_.allows_several_calls) return;
    sketch_.mark_undecided(first);
    sketch_.skip(add_optional_opening(after, end), opened);
  }

  // Returns the state after a call's tag.
  State add_free_text(State reasoned, State end) {
    const std::vector<std::string_view> tags{kOpening, "<|tool_call|>"};
    if (!may_skip_reasoning()) return add_text_until(reasoned, tags, end);
    // Text must not pass for reasoning, in which a tag would open no call.
    return add_text_until(reasoned, tags, end, "<think>");
  }

  // From just after its opening brace.
  State add_json_call(State from) {
    const State name = add_separator(sketch_, sketch_.text(from, R"("name")"), ":");
    const State written = sketch_.add_state();
    for (const Demands::Tool& tool : demands_.tools) {
      const State named = add_separator(sketch_, sketch_.text(name, jinja::to_json(tool.name)), ",");
      add_by_schema(add_separator(sketch_, sketch_.text(named, R"("arguments")"), ":"), tool.arguments,
                    add_json_object, written);
    }
    return sketch_.text(written, "}");
  }

  void add_any_value(State from, bool may_have_keys, State to) {
    const auto marker =
        std::ranges::find(format_.markers, closing_tag_of_value(format_.calls), &AnswerFormat::Marker::name);
    const bool is_token = marker != format_.markers.end() && !limits_.ends_answer(marker->token);
    add_any_bare_value(sketch_, from,
                       {format_.calls, may_have_keys, is_token ? std::optional(marker->token) : std::nullopt},
                       to);
  }

  PairSyntax pair_syntax() {
    const auto on_a_line = [this](std::string_view tag) {
      return [this, tag](State from) { return add_tag(sketch_.optional_text(from, "\n"), tag); };
    };
    const auto any_value = [this](State from, State to) { add_any_value(from, /*may_have_keys=*/false, to); };
    if (is_xml()) {
      return {on_a_line("<parameter="),
              [this](State key) { return sketch_.text(key, ">\n"); },
              [this](State value) { return sketch_.text(value, "\n</parameter>"); },
              any_value,
              ">",
              "</param",
              /*has_python_constants=*/true};
    }
    return {
        on_a_line("<arg_key>"),
        [this, opening = on_a_line("<arg_value>")](State key) { return opening(add_tag(key, "</arg_key>")); },
        [this](State value) { return add_tag(value, "</arg_value>"); },
        any_value,
        "<",
        "</arg_"};
  }

  State add_paired_call(State from) {
    const State called = sketch_.add_state();
    PairSyntax syntax = pair_syntax();
    const State any_pairs = add_any_pairs(syntax);
    sketch_.skip(any_pairs, called);
    for (const Demands::Tool& tool : demands_.tools) {
      const std::string opening = is_xml() ? "<function=" + tool.name + ">" : tool.name;
      if (!tool.arguments.value.is_defined()) {
        sketch_.text(from, opening, any_pairs);
        continue;
      }
      syntax.find_text_parameter = [&](std::string_view name) {
        sketch_.spend(format_.text_parameters.size() / 8);
        return format_.find_text_parameter(tool.name, name);
      };
      add_by_schema(
          sketch_.text(from, opening), tool.arguments,
          [&](auto&... arguments) { add_pairs(arguments..., syntax); }, called);
    }
    return is_xml() ? sketch_.text(sketch_.optional_text(called, "\n"), "</function>") : called;
  }

  // Any text is some argument, so only the tags are constrained. Returns the state between two pairs.
  State add_any_pairs(const PairSyntax& syntax) {
    const State between = sketch_.add_state();
    const State key = syntax.before_key(between);
    const uint32_t closing = static_cast<uint8_t>(syntax.not_in_key[0]);
    for (const Interval bytes : without(without({{' ', 0xFF}}, {{'<', '<'}}), {{closing, closing}}))
      sketch_.step(key, bytes, key);
    add_any_value(syntax.before_value(key), /*may_have_keys=*/true, between);
    return between;
  }

  State add_any_text(State from) {
    const State text = sketch_.add_state();
    sketch_.skip(from, text);
    sketch_.step(text, {0, 0xFF}, text);
    return text;
  }

  State add_json_header(State from) {
    const State to = sketch_.add_state();
    const State space = sketch_.text(from, " ");
    for (const State before : {space, add_marker(space, "<|constrain|>")}) sketch_.text(before, "json", to);
    sketch_.skip(from, to);
    return add_marker(to, "<|message|>");
  }

  void add_free_message(State channel, std::string_view name) {
    const State body = add_any_text(add_marker(sketch_.text(channel, name), "<|message|>"));
    sketch_.text(add_marker(add_marker(body, "<|end|>"), "<|start|>"), "assistant", Sketch::kStart);
  }

  struct Recipients {
    State before_channel = 0;
    State after_channel = 0;
  };

  // Returns the states after ` to=`. A header that is given up has a further channel, which the reader takes.
  Recipients add_leads_to_recipient(State channel, State last_channel) {
    const auto to_channel = [this](State to) {
      return [this, to](State part) { add_marker(part, "<|channel|>", to); };
    };
    if (demands_.needs_call)
      return {sketch_.text(Sketch::kStart, " to="), sketch_.text(channel, "commentary to=")};
    return {add_lead_to_call(Sketch::kStart, " to=", to_channel(channel)),
            add_lead_to_call(channel, "commentary to=", to_channel(last_channel))};
  }

  void add_messages() {
    const State channel = add_marker(Sketch::kStart, "<|channel|>");
    add_free_message(channel, "analysis");
    State last_channel = channel;
    if (!demands_.needs_call && !demands_.tools.empty()) {
      sketch_.mark_undecided(Sketch::kStart);
      sketch_.skip(channel, last_channel = sketch_.add_state());
    }
    if (!demands_.needs_call) {
      const State body = add_json_header(sketch_.text(last_channel, "final"));
      const State end = demands_.text ? sketch_.add_state() : add_any_text(body);
      demands_.text ? add_by_schema(body, *demands_.text, add_json, end)
                    : add_free_message(channel, "commentary");
      add_end(add_marker(end, "<|return|>"));
    }
    const State called = sketch_.add_state();
    add_end(add_marker(called, "<|call|>"));
    if (demands_.tools.empty()) return;
    const Recipients recipients = add_leads_to_recipient(channel, last_channel);
    for (const Demands::Tool& tool : demands_.tools) {
      const std::string name = "functions." + tool.name;
      const State header = sketch_.text(recipients.after_channel, name);
      sketch_.text(add_marker(sketch_.text(recipients.before_channel, name), "<|channel|>"), "commentary",
                   header);
      add_by_schema(add_json_header(header), tool.arguments, add_json_object, called);
    }
  }

  const Demands& demands_;
  const AnswerFormat& format_;
  const TokenLimits& limits_;
  std::string field_;
  Sketch sketch_;
  std::vector<std::pair<State, const Demands::Schema*>> schema_starts_;
};

// Then some token is allowed wherever an answer can get to.
bool can_spell(const Grammar& grammar, const TokenIndex& index) {
  const auto has_token = [&](const Grammar::Edge& edge) {
    for (uint32_t symbol = edge.first; symbol <= edge.last && symbol < Grammar::kFirstOutcome; ++symbol) {
      if (symbol >= Grammar::kFirstControl || index.bytes_with_a_token[symbol]) return true;
    }
    return false;
  };
  for (uint32_t state = 0; state < grammar.states(); ++state) {
    const std::span<const Grammar::Edge> edges = grammar.edges_of(state);
    if (!edges.empty() && std::ranges::none_of(edges, has_token)) return false;
  }
  return true;
}

Parsed<Bytes> translate(const Demands& demands, const AnswerFormat& format, const Tokenizer& tokenizer,
                        const TokenLimits& limits) {
  AnswerWriter writer(demands, format, limits);
  try {
    const Grammar grammar = writer.write();
    if (!can_spell(grammar, tokenizer.index()))
      throw GrammarError("needs a byte that this model has no token for");
    Bytes bytes;
    wire::encode(grammar, bytes);
    return bytes;
  } catch (const GrammarError& error) {
    return refuse_field(writer.field(), "invalid_value", error.what());
  }
}

// All that can differ between two readings of one request.
std::string name_of(const Demands& demands, const AnswerFormat& format) {
  std::string name{static_cast<char>(format.start)};
  const auto add = [&](const Demands::Schema& schema) {
    name += schema.value.is_defined() ? jinja::to_json(schema.value) : "-";
  };
  add(demands.text.value_or(Demands::Schema()));
  for (const Demands::Tool& tool : demands.tools) add(tool.arguments);
  return name;
}

}  // namespace

std::string Demands::constraining_field() const {
  if (text) return text->field;
  const auto strict =
      std::ranges::find_if(tools, [](const Tool& tool) { return tool.arguments.value.is_defined(); });
  return strict != tools.end() ? "tools" : needs_call ? "tool_choice" : "";
}

Parsed<Bytes> answer_grammar(const Demands& demands, const AnswerFormat& format, const Tokenizer& tokenizer,
                             const TokenLimits& limits, KnownGrammars* known) {
  if (demands.constraining_field().empty()) return Bytes();
  if (known == nullptr) return translate(demands, format, tokenizer, limits);
  const auto [found, is_new] = known->try_emplace(name_of(demands, format));
  if (is_new) found->second = translate(demands, format, tokenizer, limits);
  return found->second;
}

}  // namespace moehub
