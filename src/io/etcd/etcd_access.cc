#include "io/etcd/etcd_access.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/error.h"
#include "config/text_file.h"

namespace abreast::io {
namespace {

std::string read_pem(const config::Path& file) {
  return file.empty() ? "" : config::read_text_file(file, "the arbiter's TLS file");
}

// libcurl crashes on a key in memory that asks for a passphrase.
std::string read_key(const config::Path& file) {
  std::string pem = read_pem(file);
  if (file.empty()) return pem;
  BIO* source = BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size()));
  EVP_PKEY* key = PEM_read_bio_PrivateKey(
      source, nullptr, [](char*, int, int, void*) { return -1; }, nullptr);
  const bool is_usable = key != nullptr;
  EVP_PKEY_free(key);
  BIO_free(source);
  ERR_clear_error();
  if (is_usable) return pem;
  throw Error("Cannot use " + file.string() +
              " as arbiter.key: it must be a private key in PEM, without a passphrase.");
}

}  // namespace

EtcdAccess::EtcdAccess(const config::Arbiter& arbiter)
    : endpoints(arbiter.endpoints),
      tls{read_pem(arbiter.authority), read_pem(arbiter.certificate), read_key(arbiter.key)},
      user(arbiter.user) {
  for (std::string& url : endpoints) {
    while (url.ends_with('/')) url.pop_back();
  }
  if (!arbiter.user.empty()) {
    std::string text = config::read_text_file(arbiter.password_file, "the arbiter's password file");
    password = text.substr(0, text.find_first_of("\r\n"));
  }
}

}  // namespace abreast::io
