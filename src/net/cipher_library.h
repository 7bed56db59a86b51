#pragma once

// OpenSSL 3.0 encrypts one AES block an instruction, where AVX-512 can do four. This lets its TLS call the
// AES-128-GCM of Intel's multi-buffer library instead. Handshakes, keys, nonces and records stay OpenSSL's,
// and the bytes on the wire are the same.

#include <openssl/types.h>

namespace moehub {

struct CipherLibrary {
  OSSL_LIB_CTX* context = nullptr;
  const char* properties = nullptr;
};

// OpenSSL's default, both null, if this processor lacks the instructions or this OpenSSL uses them itself.
const CipherLibrary& quickest_cipher_library();

}  // namespace moehub
