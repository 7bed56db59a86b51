#include "net/cipher_library.h"

#ifdef __x86_64__

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include "base/check.h"

namespace moehub {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;
constexpr size_t kHeaderBytes = 5;

// Only its table of functions is used, so all threads share it.
IMB_MGR* functions() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    MOEHUB_CHECK(made);
    init_mb_mgr_avx512(made);
    MOEHUB_CHECK(imb_get_errno(made) == 0);
    return made;
  }();
  return manager;
}

// Takes the calls of a TLS 1.3 record in their order, and refuses any other: a nonce, the header, the whole
// text, and the end. Each returns 1 for success.
struct Gcm {
  enum class Awaits : uint8_t { kNonce, kHeader, kText, kEnd };

  static void* make(void* /*provider*/) { return new Gcm; }
  static void destroy(Gcm* self) {
    OPENSSL_cleanse(self, sizeof *self);
    delete self;
  }

  template <bool Encrypts>
  static int begin(Gcm* self, const uint8_t* key, size_t key_bytes, const uint8_t* nonce, size_t nonce_bytes,
                   const OSSL_PARAM* params) {
    self->encrypts = Encrypts;
    self->awaits = Awaits::kNonce;
    self->has_claimed_tag = self->has_made_tag = false;
    if ((key && key_bytes != kKeyBytes) || (nonce && nonce_bytes != kNonceBytes)) return 0;
    if (key) IMB_AES128_GCM_PRE(functions(), key, &self->round_keys);
    self->has_key |= key != nullptr;
    if (nonce && self->has_key) {
      std::copy_n(nonce, kNonceBytes, self->nonce.begin());
      self->awaits = Awaits::kHeader;
    }
    return params == nullptr || set(self, params);
  }

  static int update(Gcm* self, uint8_t* out, size_t* written, size_t room, const uint8_t* in, size_t bytes) {
    const Awaits awaited = std::exchange(self->awaits, Awaits::kNonce);
    *written = bytes;
    if (awaited == Awaits::kHeader && !out && bytes == kHeaderBytes) {
      std::copy_n(in, kHeaderBytes, self->header.begin());
      self->awaits = Awaits::kText;
      return 1;
    }
    if (awaited != Awaits::kText || !out || room < bytes) return 0;
    const auto run = self->encrypts ? functions()->gcm128_enc : functions()->gcm128_dec;
    run(&self->round_keys, &self->scratch, out, in, bytes, self->nonce.data(), self->header.data(),
        kHeaderBytes, self->made_tag.data(), kTagBytes);
    self->awaits = Awaits::kEnd;
    return 1;
  }

  static int end(Gcm* self, uint8_t* /*out*/, size_t* written, size_t /*room*/) {
    *written = 0;
    if (std::exchange(self->awaits, Awaits::kNonce) != Awaits::kEnd) return 0;
    if (self->encrypts) return self->has_made_tag = true;
    return self->has_claimed_tag &&
           CRYPTO_memcmp(self->claimed_tag.data(), self->made_tag.data(), kTagBytes) == 0;
  }

  static int set(Gcm* self, const OSSL_PARAM* params) {
    if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(params, OSSL_CIPHER_PARAM_AEAD_TAG)) {
      if (self->encrypts || !tag->data || tag->data_size != kTagBytes) return 0;
      std::copy_n(static_cast<const uint8_t*>(tag->data), kTagBytes, self->claimed_tag.begin());
      self->has_claimed_tag = true;
    }
    const OSSL_PARAM* length = OSSL_PARAM_locate_const(params, OSSL_CIPHER_PARAM_AEAD_IVLEN);
    size_t nonce_bytes = 0;
    return !length || (OSSL_PARAM_get_size_t(length, &nonce_bytes) && nonce_bytes == kNonceBytes);
  }

  static int get(Gcm* self, OSSL_PARAM* params) {
    OSSL_PARAM* tag = OSSL_PARAM_locate(params, OSSL_CIPHER_PARAM_AEAD_TAG);
    if (!tag) return describe(params);
    return self->has_made_tag && OSSL_PARAM_set_octet_string(tag, self->made_tag.data(), kTagBytes);
  }

  static int describe(OSSL_PARAM* params) {
    using Fact = std::pair<std::string_view, size_t>;
    static constexpr Fact kFacts[] = {{OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
                                      {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
                                      {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes},
                                      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                      {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                      {OSSL_CIPHER_PARAM_AEAD, 1},
                                      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}};
    for (OSSL_PARAM* asked = params; asked->key; ++asked) {
      const auto* fact = std::ranges::find(kFacts, asked->key, &Fact::first);
      if (fact != std::end(kFacts) && !OSSL_PARAM_set_size_t(asked, fact->second)) return 0;
    }
    return 1;
  }

  alignas(64) gcm_key_data round_keys{};
  gcm_context_data scratch{};
  std::array<uint8_t, kNonceBytes> nonce{};
  std::array<uint8_t, kHeaderBytes> header{};
  std::array<uint8_t, kTagBytes> made_tag{};
  std::array<uint8_t, kTagBytes> claimed_tag{};
  Awaits awaits = Awaits::kNonce;
  bool encrypts = false;
  bool has_key = false;
  bool has_made_tag = false;
  bool has_claimed_tag = false;
};

OSSL_DISPATCH entry(int id, auto* function) { return {id, reinterpret_cast<void (*)()>(function)}; }

const OSSL_ALGORITHM* algorithms_for(void* /*provider*/, int operation, int* forbids_caching) {
  static const OSSL_DISPATCH calls[] = {entry(OSSL_FUNC_CIPHER_NEWCTX, Gcm::make),
                                        entry(OSSL_FUNC_CIPHER_FREECTX, Gcm::destroy),
                                        entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, Gcm::begin<true>),
                                        entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, Gcm::begin<false>),
                                        entry(OSSL_FUNC_CIPHER_UPDATE, Gcm::update),
                                        entry(OSSL_FUNC_CIPHER_FINAL, Gcm::end),
                                        entry(OSSL_FUNC_CIPHER_GET_PARAMS, Gcm::describe),
                                        entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, Gcm::get),
                                        entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, Gcm::set),
                                        {}};
  static const OSSL_ALGORITHM ciphers[] = {{"AES-128-GCM:id-aes128-GCM", "provider=ipsec-mb", calls}, {}};
  *forbids_caching = 0;
  return operation == OSSL_OP_CIPHER ? ciphers : nullptr;
}

int open_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** out, void**) {
  static const OSSL_DISPATCH calls[] = {entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, algorithms_for), {}};
  *out = calls;
  return 1;
}

// A context apart, so that nothing but links gets a cipher that knows only their records.
CipherLibrary open_library() {
  constexpr unsigned long kFirstOpenSslWithVaes = 0x3010'0000;
  // The library asks only the processor, but the system may have switched AVX-512 off.
  const bool has_instructions = __builtin_cpu_supports("avx512f") &&
                                (imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) == IMB_CPUFLAGS_AVX512_T2;
  if (!has_instructions || OpenSSL_version_num() >= kFirstOpenSslWithVaes ||
      EVP_default_properties_is_fips_enabled(nullptr))
    return {};
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  MOEHUB_CHECK(context && OSSL_PROVIDER_add_builtin(context, "ipsec-mb", open_provider) &&
               OSSL_PROVIDER_load(context, "default") && OSSL_PROVIDER_load(context, "ipsec-mb"));
  return {context, "?provider=ipsec-mb"};
}

}  // namespace

const CipherLibrary& quickest_cipher_library() {
  static const CipherLibrary library = open_library();
  return library;
}

}  // namespace moehub

#else

const moehub::CipherLibrary& moehub::quickest_cipher_library() {
  static const CipherLibrary library;
  return library;
}

#endif
