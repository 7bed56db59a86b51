#pragma once

#include <string_view>
#include <vector>

#include "text/chat_format.h"
#include "text/jinja/values.h"
#include "text/turns.h"

namespace moehub {

// A template's `messages`. Refuses, under the name `field`, what a template of this kind would silently drop.
Parsed<jinja::Value> template_messages(std::vector<Turn> turns, std::string_view field,
                                       const ChatFormat& format, bool template_reads_calls);

}  // namespace moehub
