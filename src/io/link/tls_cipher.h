// One end of a TLS connection, working between queues in memory. No I/O.
//
// OpenSSL would otherwise make a system call for each record, and two to read one.
#pragma once

#include "base/byte_queue.h"
#include "io/link/tls_context.h"

namespace abreast::io {

class TlsCipher {
 public:
  TlsCipher(const TlsContext& context, bool is_dialler);
  TlsCipher(const TlsCipher&) = delete;
  TlsCipher& operator=(const TlsCipher&) = delete;
  ~TlsCipher();

  // Encrypted bytes: the owner fills the one and empties the other.
  ByteQueue& from_peer() { return from_peer_; }
  ByteQueue& to_peer() { return to_peer_; }

  // Returns whether the handshake is over. The rest is for after that.
  bool handshake();
  Buffer peer_fingerprint() const;
  bool is_peer_among(const Revocations& revoked) const { return revoked.name_peer_of(ssl_); }

  void encrypt(Bytes plain);
  void decrypt(ByteQueue& plain);  // takes all of from_peer()

  // Once this is not empty, nothing more is encrypted or decrypted.
  const std::string& failure() const { return failure_; }

 private:
  void note_failure(int result);

  SSL* ssl_ = nullptr;
  ByteQueue from_peer_;
  ByteQueue to_peer_;
  size_t records_under_key_ = 0;
  std::string failure_;
};

}  // namespace abreast::io
