#pragma once

#include <openssl/types.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/digest.h"
#include "config/config.h"

namespace abreast::io {

inline constexpr std::chrono::days kWarnOfExpiry{30};

// The lists of revoked certificates that a context and its renewals last had. For any thread.
class Revocations {
 public:
  void renew(std::shared_ptr<SSL_CTX> context);
  uint64_t renewals() const { return renewals_.load(std::memory_order_relaxed); }
  // Only after a renewal, and the connection's handshake.
  bool name_peer_of(const SSL* connection) const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<SSL_CTX> context_;
  std::atomic<uint64_t> renewals_ = 0;
};

// What a machine shows to its peers and demands of them: TLS 1.3, and a certificate from the
// configured authority at both ends. Streams made from it may outlive it.
class TlsContext {
 public:
  // Throws Error if a file is unreadable, or the key or the authority doesn't fit the certificate.
  explicit TlsContext(const config::Link& link);

  // Becomes `renewed`. Streams that were made before break if that revokes their peers.
  void take_up(TlsContext renewed);
  std::shared_ptr<const Revocations> revocations() const { return revocations_; }

  // Whether peers will still take this machine's certificate after so long. That needs all that
  // vouch for it too.
  bool is_valid_in(std::chrono::seconds wait) const;
  std::chrono::seconds lifetime() const;  // of this machine's certificate, from start to end

  SSL_CTX* get() const { return context_.get(); }
  // Of the certificates in the authority's file, and of the one that vouches for this machine.
  const std::vector<Digest>& authorities() const { return authorities_; }
  const Digest& own_authority() const { return own_authority_; }

 private:
  std::shared_ptr<SSL_CTX> context_;
  std::shared_ptr<Revocations> revocations_ = std::make_shared<Revocations>();
  std::vector<Digest> authorities_;
  Digest own_authority_{};
};

// Why this thread's last OpenSSL call failed. Empties OpenSSL's queue of errors.
std::string take_tls_error();

}  // namespace abreast::io
