#pragma once

#include <vector>

#include "text/chat_format.h"
#include "text/jinja/values.h"
#include "text/turns.h"

namespace moehub {

// A template's `messages`, in a form of which a template of this kind drops nothing.
Parsed<jinja::Value> template_messages(std::vector<Turn> turns, const ChatFormat& format,
                                       bool template_reads_calls);

}  // namespace moehub
