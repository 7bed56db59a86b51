#include "admin/certificates.h"

#include <algorithm>
#include <memory>
#include <set>

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/ip/address.hpp>

#include "base/edit_lock.h"
#include "base/files.h"
#include "base/secrets.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

template <typename T, auto destroy>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(destroy), destroy>>;
using PrivateKey = Owned<EVP_PKEY, &EVP_PKEY_free>;
using Certificate = Owned<X509, &X509_free>;
using Buffer = Owned<BIO, &BIO_free>;

constexpr int kAuthorityDays = 30 * 365;

struct Signed {
  PrivateKey key;
  Certificate certificate;
};

using Extensions = std::vector<std::pair<int, std::string>>;

// A new key and its certificate, which signs itself if there is no `issuer`.
Result<Signed> sign(const std::string& name, int days, Extensions extensions, const Signed* issuer) {
  Signed made{PrivateKey(EVP_EC_gen("P-256")), Certificate(X509_new())};
  if (issuer == nullptr) issuer = &made;
  X509* certificate = made.certificate.get();
  uint64_t serial = 0;
  fill_with_secret_bytes({reinterpret_cast<uint8_t*>(&serial), sizeof serial});
  const std::string subject = fmt::format("{} {:016x}", name, serial);
  bool fine = X509_set_version(certificate, X509_VERSION_3) &&
              ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) &&
              X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
              X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr) &&
              X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                         reinterpret_cast<const uint8_t*>(subject.c_str()), -1, -1, 0) &&
              X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) &&
              X509_set_pubkey(certificate, made.key.get());
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, &X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    fine = fine && extension && X509_add_ext(certificate, extension.get(), -1);
  }
  if (fine && X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0) return made;
  return fail(fmt::format("cannot make a certificate: {}", ERR_error_string(ERR_get_error(), nullptr)));
}

std::string_view text_in(const Buffer& buffer) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(buffer.get(), &data);
  return {data, size};
}

// Two files cannot be replaced at once, so a new certificate waits here while its key is written.
fs::path pending_file(const fs::path& certificate_file) { return certificate_file.string() + ".pending"; }

Result<> save(const Signed& made, const fs::path& certificate_file, const fs::path& key_file) {
  const Buffer certificate(BIO_new(BIO_s_mem()));
  const Buffer key(BIO_new(BIO_s_mem()));
  PEM_write_bio_X509(certificate.get(), made.certificate.get());
  PEM_write_bio_PrivateKey(key.get(), made.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  return write_file_atomically(pending_file(certificate_file), text_in(certificate))
      .and_then([&] { return rewrite_file(key_file, text_in(key), 0600); })
      .and_then([&] { return rewrite_file(certificate_file, text_in(certificate)); })
      .map([&] { fs::remove(pending_file(certificate_file)); });
}

Result<Signed> load_authority(const ClusterConfig& config) {
  const fs::path key_file = authority_key_file(config);
  const Buffer key(BIO_new_file(key_file.c_str(), "r"));
  if (!key) return fail_to("read the authority's key", key_file);
  const Buffer certificate(BIO_new_file(config.tls_ca.c_str(), "r"));
  if (!certificate) return fail_to("read", config.tls_ca);
  Signed authority{PrivateKey(PEM_read_bio_PrivateKey(key.get(), nullptr, nullptr, nullptr)), nullptr};
  // The file holds two while one authority replaces another.
  while (X509* listed = PEM_read_bio_X509(certificate.get(), nullptr, nullptr, nullptr)) {
    authority.certificate.reset(listed);
    if (authority.key && X509_check_private_key(listed, authority.key.get()) == 1) return authority;
  }
  return fail(fmt::format("{} is not the key of {}", key_file.string(), config.tls_ca));
}

// Null if the file has none.
Certificate read_certificate(const std::string& path) {
  const Buffer file(BIO_new_file(path.c_str(), "r"));
  return Certificate(file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr);
}

// True if the authority signed that file's certificate, and the key, if there is one, belongs to it.
bool is_own_pair(const std::string& certificate_file, const std::string& key_file, const Signed& authority) {
  const Certificate present = read_certificate(certificate_file);
  const Buffer key_text(BIO_new_file(key_file.c_str(), "r"));
  char no_password[] = "";
  const PrivateKey key(key_text ? PEM_read_bio_PrivateKey(key_text.get(), nullptr, nullptr, no_password)
                                : nullptr);
  return present && X509_verify(present.get(), authority.key.get()) == 1 &&
         (!fs::exists(key_file) || (key && X509_check_private_key(present.get(), key.get()) == 1));
}

Result<> finish_interrupted_save(const ClusterConfig& config, const Signed& authority) {
  const fs::path pending = pending_file(config.tls_certificate);
  const bool may_replace =
      !fs::exists(config.tls_certificate) || is_own_pair(config.tls_certificate, "", authority);
  if (!may_replace || !is_own_pair(pending, config.tls_key, authority)) return {};
  return read_file(pending).and_then(
      [&](const std::string& text) { return rewrite_file(config.tls_certificate, text); });
}

// A certificate from elsewhere, and above all its key, may exist only here.
Result<> check_replaceable(const ClusterConfig& config, const Signed& authority) {
  if (!fs::exists(config.tls_certificate) && !fs::exists(config.tls_key)) return {};
  if (is_own_pair(config.tls_certificate, config.tls_key, authority)) return {};
  return fail(fmt::format(
      "{} and {} are not a pair from this cluster's authority, so they are left as they are. Get a new "
      "certificate from whoever issued them, or move both away and run this again",
      config.tls_certificate, config.tls_key));
}

std::string alternative_name(const std::string& host) {
  boost::system::error_code not_an_address;
  boost::asio::ip::make_address(host, not_an_address);
  return (not_an_address ? "DNS:" : "IP:") + host;
}

// Without the line end and the byte order mark that an editor may leave in a list of hosts.
std::string bare_name(std::string_view word) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (word.starts_with(kByteOrderMark)) word.remove_prefix(kByteOrderMark.size());
  return boost::trim_copy(std::string(word));
}

// In OpenSSL's syntax, where a comma begins another name and a line end swallows all that follow.
Result<std::string> list_of_names(const ClusterConfig& config, const std::vector<std::string>& more_names) {
  std::set<std::string> hosts{kCoordinatorName};
  for (const std::string& name : more_names) hosts.insert(bare_name(name));
  for (const NodeConfig& node : config.nodes) {
    // An API that listens on 0.0.0.0 is reached at the link's host.
    if (node.role == Role::kCoordinator) hosts.insert({node.api.host, node.link.host});
  }
  hosts.erase("");
  std::set<std::string> names;
  for (const std::string& host : hosts) {
    if (std::ranges::any_of(host, [](unsigned char c) { return !std::isgraph(c) || c == ','; }))
      return fail(fmt::format("{:?} is not one host name or address", host));
    names.insert(alternative_name(host));
  }
  return fmt::to_string(fmt::join(names, ","));
}

}  // namespace

fs::path authority_key_file(const ClusterConfig& config) {
  return fs::path(config.tls_ca).parent_path() / "authority" / "key.pem";
}

Result<> create_authority(const ClusterConfig& config) {
  fs::create_directories(authority_key_file(config).parent_path());
  return sign(
             "moehub authority", kAuthorityDays,
             {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}},
             nullptr)
      .and_then([&](const Signed& made) { return save(made, config.tls_ca, authority_key_file(config)); });
}

Result<> issue_certificate(const ClusterConfig& config, const std::vector<std::string>& more_names,
                           int days) {
  if (config.tls_ca.empty() || config.tls_key.empty())
    return fail("the cluster file must set tls_ca, tls_certificate and tls_key");
  const Result<std::string> names = list_of_names(config, more_names);
  if (!names) return tl::unexpected(names.error());
  const Result<Descriptor> lock = lock_for_editing(authority_key_file(config));
  if (!lock) return fail("only the cluster's own authority can do this: " + lock.error().message);
  return load_authority(config)
      .and_then([&](const Signed& authority) -> Result<Signed> {
        const Result<> ours = finish_interrupted_save(config, authority).and_then([&] {
          return check_replaceable(config, authority);
        });
        if (!ours) return tl::unexpected(ours.error());
        return sign("moehub", days,
                    {{NID_basic_constraints, "critical,CA:FALSE"},
                     {NID_key_usage, "critical,digitalSignature"},
                     {NID_ext_key_usage, "serverAuth"},
                     {NID_subject_alt_name, *names}},
                    &authority);
      })
      .and_then([&](const Signed& made) { return save(made, config.tls_certificate, config.tls_key); });
}

Result<> check_certificate(const ClusterConfig& config, const NodeConfig& coordinator) {
  const Certificate certificate = read_certificate(config.tls_certificate);
  if (certificate && X509_cmp_current_time(X509_get0_notAfter(certificate.get())) < 0)
    return fail(config.tls_certificate + " has expired: run `moehub certify`");
  for (const std::string& host : {coordinator.api.host, coordinator.link.host}) {
    if (certificate && (X509_check_ip_asc(certificate.get(), host.c_str(), 0) == 1 ||
                        X509_check_host(certificate.get(), host.data(), host.size(), 0, nullptr) == 1))
      return {};
  }
  return fail(fmt::format(
      "{} does not name {}, so clients and `moehub status` cannot call it there: run `moehub certify`",
      config.tls_certificate, coordinator.link.host));
}

Result<> check_authority(const ClusterConfig& config) {
  if (config.tls_ca.empty()) return {};
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (SSL_CTX_load_verify_file(context.get(), config.tls_ca.c_str()) == 1 &&
      SSL_CTX_use_certificate_chain_file(context.get(), config.tls_certificate.c_str()) == 1 &&
      SSL_CTX_build_cert_chain(context.get(), SSL_BUILD_CHAIN_FLAG_UNTRUSTED) == 1)
    return {};
  return fail(
      fmt::format("{} cannot be read or does not vouch for {}, so `moehub status` will not trust this node",
                  config.tls_ca, config.tls_certificate));
}

}  // namespace moehub
