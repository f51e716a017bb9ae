#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "config/config.h"

namespace abreast::net {

// What a machine shows to its peers and demands of them: TLS 1.3, and a certificate from the
// configured authority at both ends. Streams made from it may outlive it.
class TlsContext {
 public:
  // Throws Error if a file is unreadable, or the key or the authority doesn't fit the certificate.
  explicit TlsContext(const config::Link& link);

  SSL_CTX* get() const { return context_.get(); }

 private:
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

// Why this thread's last OpenSSL call failed. Empties OpenSSL's queue of errors.
std::string take_tls_error();

}  // namespace abreast::net
