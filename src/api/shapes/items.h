#pragma once

// The items of Responses. After its kind's prefix, an item's id is ID_N for the stream's turn N, ID for the
// first part of its answer, and ID-N for part N. A turn that is several items has ID_N-0, ID_N-1 and so on.

#include <string>
#include <string_view>

#include <nlohmann/json_fwd.hpp>

#include "base/ids.h"
#include "text/chat_format.h"
#include "text/syntax/part_list.h"
#include "text/turns.h"

namespace moehub {

// For part `index` of that stream's answer, in both APIs.
std::string call_id(const StreamId& id, size_t index);

constexpr std::string_view item_prefix(AnswerPart::Kind kind) {
  return kind == AnswerPart::Kind::kText ? "msg" : kind == AnswerPart::Kind::kReasoning ? "rs" : "fc";
}

// A custom call that is not whole is given as a function's, whose arguments then stop a client.
ToolForm form_of(const AnswerPart& call, const AnswerFormat& format);

Turn turn_of(const AnswerPart& part, std::string call_id, const std::optional<AnswerFormat>& format);

// An assistant's turn may have reasoning, text and calls together. Each of these has only one of them.
std::vector<Turn> items_of(const Turn& turn);

// For a turn that is one item. `name` is its id without a prefix.
nlohmann::json item_of(const Turn& turn, std::string_view name, std::string_view status);

}  // namespace moehub
