#include "io/etcd/etcd_expiry.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>

namespace abreast::io {
namespace {

// Null is now.
std::chrono::seconds between(const ASN1_TIME* from, const ASN1_TIME* to) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, from, to);
  return std::chrono::days(days) + std::chrono::seconds(seconds);
}

std::vector<Expiry> expiries_in(const std::string& pem) {
  std::vector<Expiry> expiries;
  BIO* source = BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size()));
  while (X509* each = PEM_read_bio_X509(source, nullptr, nullptr, nullptr)) {
    const ASN1_TIME* end = X509_get0_notAfter(each);
    expiries.push_back({between(nullptr, end), between(X509_get0_notBefore(each), end)});
    X509_free(each);
  }
  BIO_free(source);
  ERR_clear_error();
  return expiries;
}

}  // namespace

std::optional<Expiry> first_expiry(const EtcdAccess& access) {
  const auto is_plain = [](const std::string& url) { return url.starts_with("http:"); };
  if (std::ranges::all_of(access.endpoints, is_plain)) return std::nullopt;
  std::vector<Expiry> needed = expiries_in(access.tls.certificate);
  if (const std::vector<Expiry> trusted = expiries_in(access.tls.authority); !trusted.empty())
    needed.push_back(std::ranges::max(trusted, {}, &Expiry::left));
  if (needed.empty()) return std::nullopt;
  return std::ranges::min(needed, {}, &Expiry::left);
}

}  // namespace abreast::io
