#pragma once

#include <utility>

#include "coordinator/admitting/admission.h"

namespace moehub {

// What Admission counts of one stream or request, while this coordinator's hubs work for it.
struct AdmissionSlot {
  OwnerId owner = 0;
  Precedence precedence;
  uint32_t prompt_positions = 0;  // until its first token
  bool is_held = false;

  void hold(Admissions& admissions, bool held) {
    if (std::exchange(is_held, held) == held) return;
    Admission& admission = admissions.of(precedence);
    if (held) {
      admission.add_running(owner);
      admission.add_prompt(prompt_positions);
    } else {
      admission.remove_running(owner);
      admission.remove_prompt(prompt_positions);
    }
  }
  void end_prompt(Admissions& admissions) {
    if (is_held) admissions.of(precedence).remove_prompt(prompt_positions);
    prompt_positions = 0;
  }
};

}  // namespace moehub
