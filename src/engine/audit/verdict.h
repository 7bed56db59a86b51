#pragma once

#include <algorithm>
#include <span>

#include "protocol/audits.h"

namespace moehub {

// A sample has one right result. So a node has miscomputed if it gave two, or if two other machines agree on
// another.
inline bool prove_wrong(std::span<const Testimony> testimonies, NodeId node) {
  const auto any = [&](const auto& test) { return std::ranges::any_of(testimonies, test); };
  return any([&](const Testimony& own) {
    return own.node == node && any([&](const Testimony& other) {
             const auto seconds_it = [&](const Testimony& third) {
               return third.result == other.result && third.machine != other.machine &&
                      third.machine != own.machine && other.machine != own.machine;
             };
             return other.result != own.result && (other.node == node || any(seconds_it));
           });
  });
}

}  // namespace moehub
