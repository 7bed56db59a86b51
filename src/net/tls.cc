#include "net/tls.h"

#include <algorithm>
#include <cstring>
#include <string>

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include "base/check.h"

namespace moehub {
namespace {

constexpr std::string_view kKeyName = "moehub";
constexpr std::string_view kGatewayKeyName = "moehub gateway";
constexpr std::string_view kKeyLabel = "moehub link key 1";
constexpr std::string_view kGatewaySecretLabel = "moehub gateway secret 1";

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::array<uint8_t, 32> derive(std::string_view secret, std::string_view label) {
  std::array<uint8_t, 32> key{};
  MOEHUB_CHECK(
      HMAC(EVP_sha256(), secret.data(), secret.size(), bytes_of(label), label.size(), key.data(), {}));
  return key;
}

Error last_tls_error() {
  const unsigned long code = ERR_peek_error();
  ERR_clear_error();
  switch (ERR_GET_REASON(code)) {
    case SSL_R_BINDER_DOES_NOT_VERIFY:
    case SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
      return {"it has a different cluster secret"};
    case SSL_R_HTTP_REQUEST:
    case SSL_R_HTTPS_PROXY_REQUEST:
      return {"it sent an HTTP request, but this port is for links between nodes"};
    default:
      const char* reason = ERR_reason_error_string(code);
      return {std::string("it does not speak the link protocol (") + (reason ? reason : "closed") + ")"};
  }
}

}  // namespace

struct TlsCallbacks {
  static const TlsContext& context_of(SSL* ssl) {
    return *static_cast<TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  }

  static SSL_SESSION* session_with(SSL* ssl, const TlsContext::Key& key) {
    constexpr unsigned char kAes128Gcm[] = {0x13, 0x01};
    SSL_SESSION* session = SSL_SESSION_new();
    MOEHUB_CHECK(session && SSL_SESSION_set1_master_key(session, key.data(), key.size()) &&
                 SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128Gcm)) &&
                 SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION));
    return session;
  }

  static int offer_key(SSL* ssl, const EVP_MD*, const unsigned char** name, size_t* size, SSL_SESSION** key) {
    const std::string_view offered = context_of(ssl).gateway_ ? kGatewayKeyName : kKeyName;
    *name = bytes_of(offered);
    *size = offered.size();
    *key = session_with(ssl, context_of(ssl).key_);
    return 1;
  }

  static int find_key(SSL* ssl, const unsigned char* name, size_t size, SSL_SESSION** key) {
    // It stays set, so that offering both names cannot gain a node's rights with the gateways' key.
    bool& from_gateway = static_cast<TlsSession*>(BIO_get_data(SSL_get_rbio(ssl)))->from_gateway_;
    from_gateway |= std::string_view(reinterpret_cast<const char*>(name), size) == kGatewayKeyName;
    *key = session_with(ssl, from_gateway ? context_of(ssl).gateways_key_ : context_of(ssl).key_);
    return 1;
  }

  // OpenSSL's own memory BIO would add a copy each way and keep its largest buffer for ever.
  static int read(BIO* bio, char* out, int size) {
    ByteView& incoming = static_cast<TlsSession*>(BIO_get_data(bio))->incoming_;
    BIO_clear_retry_flags(bio);
    if (incoming.empty()) {
      BIO_set_retry_read(bio);
      return -1;
    }
    const size_t count = std::min<size_t>(size, incoming.size());
    std::memcpy(out, incoming.data(), count);
    incoming = incoming.subspan(count);
    return count;
  }

  static int write(BIO* bio, const char* data, int size) {
    Bytes& outgoing = static_cast<TlsSession*>(BIO_get_data(bio))->outgoing_;
    const auto* bytes = reinterpret_cast<const uint8_t*>(data);
    outgoing.insert(outgoing.end(), bytes, bytes + size);
    return size;
  }

  static long control(BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH; }
};

std::string gateway_secret_of(std::string_view cluster_secret) {
  return fmt::format("{:02x}", fmt::join(derive(cluster_secret, kGatewaySecretLabel), ""));
}

TlsContext::TlsContext(std::string_view secret, bool gateway, const CipherLibrary& library)
    : gateway_(gateway),
      key_(derive(secret, kKeyLabel)),
      gateways_key_(derive(gateway_secret_of(secret), kKeyLabel)),
      context_(SSL_CTX_new_ex(library.context, library.properties, TLS_method())),
      memory_(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "link")) {
  MOEHUB_CHECK(context_ && memory_);
  MOEHUB_CHECK(SSL_CTX_set_min_proto_version(context_, TLS1_3_VERSION));
  MOEHUB_CHECK(SSL_CTX_set_ciphersuites(context_, "TLS_AES_128_GCM_SHA256"));
  SSL_CTX_set_app_data(context_, this);
  SSL_CTX_set_psk_use_session_callback(context_, TlsCallbacks::offer_key);
  SSL_CTX_set_psk_find_session_callback(context_, TlsCallbacks::find_key);
  SSL_CTX_set_num_tickets(context_, 0);
  SSL_CTX_set_session_cache_mode(context_, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context_, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  BIO_meth_set_read(memory_, TlsCallbacks::read);
  BIO_meth_set_write(memory_, TlsCallbacks::write);
  BIO_meth_set_ctrl(memory_, TlsCallbacks::control);
}

TlsContext::~TlsContext() {
  SSL_CTX_free(context_);
  BIO_meth_free(memory_);
}

TlsSession::TlsSession(const TlsContext& context, Role role, Bytes& outgoing)
    : ssl_(SSL_new(context.context_)), outgoing_(outgoing) {
  BIO* bio = BIO_new(context.memory_);
  MOEHUB_CHECK(ssl_ && bio);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  if (role == Role::kAcceptor) {
    SSL_set_accept_state(ssl_);
    return;
  }
  // No authority is trusted, so a server that offers a certificate instead of the key is refused.
  SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);
  SSL_connect(ssl_);
}

TlsSession::~TlsSession() {
  SSL_set_options(ssl_, SSL_OP_CLEANSE_PLAINTEXT);
  SSL_free(ssl_);
}

// Left on, these two would overwrite 16 KB for every record. A read that finds nothing frees the buffer;
// SSL_free_buffers() is unsafe in the middle of a record before OpenSSL 3.0.14.
void TlsSession::drop_buffer() {
  SSL_set_options(ssl_, SSL_OP_CLEANSE_PLAINTEXT);
  SSL_set_mode(ssl_, SSL_MODE_RELEASE_BUFFERS);
  uint8_t nothing = 0;
  SSL_peek(ssl_, &nothing, 1);
  SSL_clear_mode(ssl_, SSL_MODE_RELEASE_BUFFERS);
  SSL_clear_options(ssl_, SSL_OP_CLEANSE_PLAINTEXT);
}

Result<> TlsSession::decrypt(ByteView incoming, FrameReader& frames) {
  incoming_ = incoming;
  // The queue is the thread's, and HTTPS on the same lane may have left something in it.
  if (ERR_peek_error() != 0) ERR_clear_error();
  while (const size_t most = incoming_.size() + SSL_pending(ssl_)) {
    const std::span<uint8_t> room = frames.room(most);
    const int count = SSL_read(ssl_, room.data(), room.size());
    if (count > 0) {
      frames.fill(count);
    } else if (SSL_get_error(ssl_, count) != SSL_ERROR_WANT_READ) {
      return tl::unexpected(last_tls_error());
    }
  }
  return {};
}

bool TlsSession::established() const { return SSL_is_init_finished(ssl_); }

void TlsSession::encrypt(ByteView plain) {
  if (records_with_key_ >= kRecordsPerKey) {
    MOEHUB_CHECK(SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED));
    records_with_key_ = 0;
  }
  records_with_key_ += plain.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  MOEHUB_CHECK(SSL_write(ssl_, plain.data(), plain.size()) == static_cast<int>(plain.size()));
}

}  // namespace moehub
