#include "io/etcd/etcd_access.h"

#include "config/text_file.h"

namespace abreast::io {
namespace {

std::string read_pem(const config::Path& file) {
  return file.empty() ? "" : config::read_text_file(file, "the arbiter's TLS file");
}

}  // namespace

EtcdAccess::EtcdAccess(const config::Arbiter& arbiter)
    : endpoints(arbiter.endpoints),
      tls{read_pem(arbiter.authority), read_pem(arbiter.certificate), read_pem(arbiter.key)},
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
