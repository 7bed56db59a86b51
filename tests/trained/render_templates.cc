// Each line of input is {"source", "variables", "now_s"}, and each line of output {"text"} or {"error"}.

#include <iostream>

#include "text/chat_template.h"
#include "text/jinja/conversions.h"

int main() {  // NOLINT(bugprone-exception-escape)
  using namespace moehub;
  for (std::string line; std::getline(std::cin, line);) {
    const jinja::Value job = jinja::from_json(line);
    const auto rendered =
        ChatTemplate::compile(job.field("source").text(), {}, {{"bos_token", "^"}, {"eos_token", "$"}})
            .and_then([&](const auto& chat) {
              return chat.render(job.field("variables").as<jinja::Dictionary>()->fields,
                                 job.field("now_s").integer());
            });
    const jinja::Fields outcome{
        {rendered ? "text" : "error", rendered ? rendered->pieces.at(0).text : rendered.error().message}};
    std::cout << jinja::to_json(outcome, {.ensure_ascii = true}) << '\n';
  }
}
