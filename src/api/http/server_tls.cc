#include "api/http/server_tls.h"

#include <fmt/format.h>
#include <boost/asio/ssl/context.hpp>

namespace moehub {

namespace ssl = boost::asio::ssl;

Result<std::shared_ptr<ssl::context>> load_server_tls(const std::filesystem::path& certificate,
                                                      const std::filesystem::path& key) {
  auto context = std::make_shared<ssl::context>(ssl::context::tls_server);
  SSL_CTX* native = context->native_handle();
  SSL_CTX_set_min_proto_version(native, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(native, "ECDHE+AESGCM:ECDHE+CHACHA20");
  // OpenSSL would otherwise wait at the terminal for an encrypted key's passphrase.
  context->set_password_callback([](size_t, ssl::context::password_purpose) { return std::string(); });
  boost::system::error_code error;
  if (context->use_certificate_chain_file(certificate, error)) {
    return fail(
        fmt::format("cannot use the TLS certificate '{}': {}", certificate.string(), error.message()));
  }
  if (context->use_private_key_file(key, ssl::context::pem, error)) {
    return fail(fmt::format("cannot use the TLS key '{}': {}", key.string(), error.message()));
  }
  // Loading compares only a key and a certificate of one algorithm.
  if (SSL_CTX_check_private_key(native) != 1) {
    ERR_clear_error();
    return fail(fmt::format("the TLS key '{}' does not match the certificate '{}'", key.string(),
                            certificate.string()));
  }
  return context;
}

}  // namespace moehub
