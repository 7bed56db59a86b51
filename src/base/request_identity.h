#pragma once

#include "base/request.h"

namespace moehub {

// Appends the bytes that a keyed request's id and seed are hashed from, so that released requests keep their
// ids. The fields of Request after `retention` are left out. One that Generation or a part of it has gained
// since 0.9.0 counts, but only if it differs from its default.
void append_identity(const Request& request, Bytes& out);
void append_identity(const Generation& generation, Bytes& out);

}  // namespace moehub
