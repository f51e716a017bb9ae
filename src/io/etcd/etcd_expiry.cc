#include "io/etcd/etcd_expiry.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>

namespace abreast::io {
namespace {

struct Certificate {
  Expiry expiry;
  // Hashes of the names.
  unsigned long subject;
  unsigned long issuer;
};

// Null is now.
std::chrono::seconds between(const ASN1_TIME* from, const ASN1_TIME* to) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, from, to);
  return std::chrono::days(days) + std::chrono::seconds(seconds);
}

std::vector<Certificate> certificates_in(const std::string& pem) {
  std::vector<Certificate> certificates;
  BIO* source = BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size()));
  while (X509* each = PEM_read_bio_X509(source, nullptr, nullptr, nullptr)) {
    const ASN1_TIME* end = X509_get0_notAfter(each);
    certificates.push_back({{between(nullptr, end), between(X509_get0_notBefore(each), end)},
                            X509_subject_name_hash(each),
                            X509_issuer_name_hash(each)});
    X509_free(each);
  }
  BIO_free(source);
  ERR_clear_error();
  return certificates;
}

// The one that lasts longest, of those with that subject if one is given.
std::optional<Certificate> last_of(std::vector<Certificate> certificates,
                                   std::optional<unsigned long> subject = std::nullopt) {
  std::erase_if(certificates, [&](const auto& each) { return subject && each.subject != subject; });
  if (certificates.empty()) return std::nullopt;
  return std::ranges::max(certificates, {}, [](const auto& each) { return each.expiry.left; });
}

}  // namespace

std::optional<Expiry> first_expiry(const EtcdAccess& access) {
  const auto is_plain = [](const std::string& url) { return url.starts_with("http:"); };
  if (std::ranges::all_of(access.endpoints, is_plain)) return std::nullopt;
  const std::vector<Certificate> own = certificates_in(access.tls.certificate);
  const std::vector<Certificate> trusted = certificates_in(access.tls.authority);
  std::vector<Expiry> needed;
  std::optional<Certificate> link = own.empty() ? std::nullopt : std::optional(own.front());
  std::optional<Certificate> root;
  while (link && !root && needed.size() < own.size()) {
    needed.push_back(link->expiry);
    root = last_of(trusted, link->issuer);
    link = last_of(own, link->issuer);
    // An intermediate that has been renewed may still be among the authorities.
    if (link && root && link->subject != link->issuer && link->expiry.left > root->expiry.left)
      root.reset();
  }
  if (!root) root = last_of(trusted);
  if (root) needed.push_back(root->expiry);
  if (needed.empty()) return std::nullopt;
  return std::ranges::min(needed, {}, &Expiry::left);
}

}  // namespace abreast::io
