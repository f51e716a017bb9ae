#include "io/link/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/error.h"

namespace abreast::io {
namespace {

void require(int result, std::string_view what, const config::Path& file) {
  if (result != 1) {
    throw Error(
        fmt::format("Cannot use {} as the link's {}: {}.", file.string(), what, take_tls_error()));
  }
}

Digest digest_of(const X509* certificate) {
  Digest digest{};
  X509_digest(certificate, EVP_sha256(), digest.data(), nullptr);
  return digest;
}

// The authority's file may also hold lists of revoked certificates, which are believed for being
// there. OpenSSL's own check would bar every backup once a list was missing or out of date.
bool is_revoked(X509* certificate, const X509_STORE_CTX* check) {
  STACK_OF(X509_CRL)* lists = X509_STORE_CTX_get1_crls(check, X509_get_issuer_name(certificate));
  bool is_named = false;
  for (int index = 0; index < sk_X509_CRL_num(lists); ++index) {
    X509_REVOKED* entry = nullptr;
    is_named |= X509_CRL_get0_by_cert(sk_X509_CRL_value(lists, index), &entry, certificate) == 1;
  }
  sk_X509_CRL_pop_free(lists, X509_CRL_free);
  return is_named;
}

int refuse_if_revoked(int is_sound, X509_STORE_CTX* check) {
  if (is_sound == 0) return 0;
  if (!is_revoked(X509_STORE_CTX_get_current_cert(check), check)) return 1;
  X509_STORE_CTX_set_error(check, X509_V_ERR_CERT_REVOKED);
  return 0;
}

using Check = std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)>;

Check check_of_own_certificate(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  Check check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context),
                      SSL_CTX_get0_certificate(context), intermediates);
  return check;
}

// Peers would refuse it, and say why only in their own logs. Each machine both dials and listens.
// Gives the root of its chain.
Digest check_own_certificate(SSL_CTX* context, const config::Link& link) {
  Digest root{};
  for (int purpose : {X509_PURPOSE_SSL_CLIENT, X509_PURPOSE_SSL_SERVER}) {
    const Check check = check_of_own_certificate(context);
    X509_STORE_CTX_set_purpose(check.get(), purpose);
    if (X509_verify_cert(check.get()) != 1) {
      throw Error(
          fmt::format("The link's authority {} doesn't vouch for its certificate {}: {}.",
                      link.authority.string(), link.certificate.string(),
                      X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get()))));
    }
    STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(check.get());
    root = digest_of(sk_X509_value(chain, sk_X509_num(chain) - 1));
  }
  return root;
}

}  // namespace

std::string take_tls_error() {
  unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "OpenSSL gave no reason";
}

void Revocations::renew(std::shared_ptr<SSL_CTX> context) {
  const std::lock_guard lock(mutex_);
  context_ = std::move(context);
  ++renewals_;
}

bool Revocations::name_peer_of(const SSL* connection) const {
  const std::lock_guard lock(mutex_);
  const std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)> check(X509_STORE_CTX_new(),
                                                                         X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context_.get()), nullptr, nullptr);
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(connection);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    if (is_revoked(sk_X509_value(chain, index), check.get())) return true;
  }
  return false;
}

void TlsContext::take_up(TlsContext renewed) {
  renewed.revocations_ = revocations_;
  *this = std::move(renewed);
  revocations_->renew(context_);
}

bool TlsContext::is_valid_in(std::chrono::seconds wait) const {
  const Check check = check_of_own_certificate(get());
  X509_STORE_CTX_set_time(check.get(), 0, time(nullptr) + wait.count());
  return X509_verify_cert(check.get()) == 1;
}

std::chrono::seconds TlsContext::lifetime() const {
  const X509* own = SSL_CTX_get0_certificate(get());
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, X509_get0_notBefore(own), X509_get0_notAfter(own));
  return std::chrono::days(days) + std::chrono::seconds(seconds);
}

TlsContext::TlsContext(const config::Link& link)
    : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  ERR_clear_error();  // or an earlier one of this thread's would be given as the reason
  SSL_CTX* context = context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1) {
    throw Error("Cannot set up TLS 1.3: " + take_tls_error() + ".");
  }
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // A daemon must fail on an encrypted key, not ask a terminal for the password.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });

  require(SSL_CTX_load_verify_file(context, link.authority.c_str()), "authority", link.authority);
  X509_STORE_set_verify_cb(SSL_CTX_get_cert_store(context), refuse_if_revoked);
  require(SSL_CTX_use_certificate_chain_file(context, link.certificate.c_str()), "certificate",
          link.certificate);
  require(SSL_CTX_use_PrivateKey_file(context, link.key.c_str(), SSL_FILETYPE_PEM), "key",
          link.key);
  require(SSL_CTX_check_private_key(context), "key", link.key);
  own_authority_ = check_own_certificate(context, link);

  // Peers have the root already, and strangers could make passes of it: see link_passes.h.
  require(static_cast<int>(SSL_CTX_build_cert_chain(
              context, SSL_BUILD_CHAIN_FLAG_UNTRUSTED | SSL_BUILD_CHAIN_FLAG_NO_ROOT)),
          "certificate", link.certificate);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  STACK_OF(X509)* trusted = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_num(trusted); ++index) {
    authorities_.push_back(digest_of(sk_X509_value(trusted, index)));
  }
  sk_X509_pop_free(trusted, X509_free);
}

}  // namespace abreast::io
