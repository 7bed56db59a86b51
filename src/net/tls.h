#pragma once

// TLS 1.3 with a key shared by the whole cluster, on bytes in memory: the caller owns the socket.

#include <array>
#include <memory>
#include <string>
#include <string_view>

#include <openssl/bio.h>

#include "base/result.h"
#include "net/cipher_library.h"
#include "net/frames.h"

namespace moehub {

// Admits a gateway to the cluster, and does not reveal `cluster_secret`.
std::string gateway_secret_of(std::string_view cluster_secret);

// Must outlive its sessions.
class TlsContext {
 public:
  // A gateway has only its own secret, and only dials.
  explicit TlsContext(std::string_view secret, bool gateway = false,
                      const CipherLibrary& library = quickest_cipher_library());
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

 private:
  friend class TlsSession;
  friend struct TlsCallbacks;

  using Key = std::array<uint8_t, 32>;

  const bool gateway_;
  const Key key_;
  const Key gateways_key_;
  SSL_CTX* context_;
  BIO_METHOD* memory_;
};

// One end of a link. Any one thread at a time may use it.
class TlsSession {
 public:
  enum class Role : uint8_t { kDialler, kAcceptor };

  // RFC 8446 allows one AES-GCM key about 24 million records.
  static constexpr uint64_t kRecordsPerKey = 1 << 20;

  // Everything for the peer is appended to `outgoing`, starting with a dialler's first flight.
  TlsSession(const TlsContext& context, Role role, Bytes& outgoing);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Takes bytes from the peer, advances the handshake and feeds what they decrypt to into `frames`.
  Result<> decrypt(ByteView incoming, FrameReader& frames);
  // True once the peer has proved that it knows the secret.
  bool established() const;
  // The peer that dialled has offered the gateways' secret, and not the cluster's.
  bool from_gateway() const { return from_gateway_; }
  // Only when established.
  void encrypt(ByteView plain);
  // Overwrites and frees the copy of the last record that it decrypted, unless the next has begun.
  void drop_buffer();

 private:
  friend struct TlsCallbacks;

  SSL* ssl_;
  ByteView incoming_;
  Bytes& outgoing_;
  bool from_gateway_ = false;
  uint64_t records_with_key_ = 0;
};

}  // namespace moehub
