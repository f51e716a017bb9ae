#include "io/link/tls_cipher.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "io/link/link_passes.h"

namespace abreast::io {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;

constexpr const char* kCertificateRefused = "the peer's certificate was refused: ";

// AES-GCM is good for about 2^24 records under one key (RFC 8446, 5.5), which is minutes of a busy
// link, and OpenSSL doesn't change keys by itself.
constexpr size_t kMaxRecordsPerKey = 1 << 16;

// Anyone may begin a handshake, so none may cost more than some milliseconds. Depending on its
// version, OpenSSL would also accept groups that take far longer than these.
constexpr const char* kKeyExchanges = "X25519:P-256:P-384";
constexpr size_t kMaxHelloBytes = 4 << 10;  // parsing one takes time as its length squared
constexpr long kMaxChainBytes = 16 << 10;
constexpr int kMaxChainCertificates = 6;

// OpenSSL reads every certificate's key before it asks who signed it. On a curve of the sender's
// own making, which RFC 5480 forbids, that takes a good part of a second for each. `message` is a
// Certificate (RFC 8446, 4.4.2). Gives null if it is cheap to read.
const char* objection_to_chain(Bytes message) {
  // The identifiers of prime and binary fields, which only such a curve has.
  for (uint8_t field : {1, 2}) {
    const std::array<uint8_t, 7> identifier = {0x2a, 0x86, 0x48, 0xce, 0x3d, 0x01, field};
    if (std::search(message.begin(), message.end(), identifier.begin(), identifier.end()) !=
        message.end()) {
      return "its curve is not named";
    }
  }
  auto skip = [&](size_t bytes) { message = message.subspan(std::min(bytes, message.size())); };
  auto skip_vector = [&](size_t length_bytes) {
    size_t length = 0;
    for (uint8_t byte : message.first(std::min(length_bytes, message.size())))
      length = length << 8 | byte;
    skip(length_bytes + length);
  };
  skip(SSL3_HM_HEADER_LENGTH);
  skip_vector(1);  // the request's context
  skip(3);         // the list's length
  for (int count = 0; count < kMaxChainCertificates; ++count) {
    skip_vector(3);  // a certificate
    skip_vector(2);  // its extensions
  }
  return message.empty() ? nullptr : "too many others came with it";
}

// This is OpenSSL's only hook between taking a message and parsing it, and can't refuse one. So a
// costly one is spoilt, in OpenSSL's own buffer, and the parser then ends the handshake.
void screen_message(int is_ours, int, int type, const void* data, size_t size, SSL*,
                    void* failure) {
  MutableBytes message(static_cast<uint8_t*>(const_cast<void*>(data)), size);
  if (is_ours != 0 || type != SSL3_RT_HANDSHAKE || size < SSL3_HM_HEADER_LENGTH) return;
  const char* objection = message[0] == SSL3_MT_CERTIFICATE ? objection_to_chain(message) : nullptr;
  if (objection == nullptr && (message[0] != SSL3_MT_CLIENT_HELLO || size <= kMaxHelloBytes))
    return;
  *static_cast<std::string*>(failure) = objection != nullptr
                                            ? std::string(kCertificateRefused) + objection
                                            : "the peer's hello was too long";
  std::ranges::fill(message.subspan(SSL3_HM_HEADER_LENGTH), 0xff);
}

TlsCipher& owner(BIO* bio) { return *static_cast<TlsCipher*>(BIO_get_data(bio)); }

int write_to_queue(BIO* bio, const char* data, size_t size, size_t* written) {
  owner(bio).to_peer().append({reinterpret_cast<const uint8_t*>(data), size});
  *written = size;
  return 1;
}

int read_from_queue(BIO* bio, char* data, size_t size, size_t* read) {
  ByteQueue& queue = owner(bio).from_peer();
  BIO_clear_retry_flags(bio);
  *read = std::min(size, queue.size());
  if (*read == 0) {
    BIO_set_retry_read(bio);
    return 0;
  }
  std::memcpy(data, queue.bytes().data(), *read);
  queue.consume(*read);
  return 1;
}

long control_queue(BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1 : 0; }

const BIO_METHOD* queue_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "byte queues");
    ABREAST_CHECK(made != nullptr);
    BIO_meth_set_write_ex(made, write_to_queue);
    BIO_meth_set_read_ex(made, read_from_queue);
    BIO_meth_set_ctrl(made, control_queue);
    return made;
  }();
  return method;
}

}  // namespace

TlsCipher::TlsCipher(const TlsContext& context, bool is_dialler) : ssl_(SSL_new(context.get())) {
  BIO* queues = BIO_new(queue_method());
  ABREAST_CHECK(ssl_ != nullptr && queues != nullptr);
  BIO_set_data(queues, this);
  BIO_set_init(queues, 1);
  SSL_set_bio(ssl_, queues, queues);
  ABREAST_CHECK(SSL_set1_groups_list(ssl_, kKeyExchanges) == 1);
  SSL_set_max_cert_list(ssl_, kMaxChainBytes);
#ifdef SSL_OP_NO_RX_CERTIFICATE_COMPRESSION
  SSL_set_options(ssl_, SSL_OP_NO_RX_CERTIFICATE_COMPRESSION);  // which would hide the chain
#endif
  SSL_set_msg_callback(ssl_, screen_message);
  SSL_set_msg_callback_arg(ssl_, &failure_);
  is_dialler ? SSL_set_connect_state(ssl_) : SSL_set_accept_state(ssl_);
  if (is_dialler) SSL_set_tlsext_host_name(ssl_, issue_pass(context).c_str());
}

TlsCipher::~TlsCipher() { SSL_free(ssl_); }

bool TlsCipher::handshake() {
  if (!failure_.empty()) return false;
  ERR_clear_error();
  int result = SSL_do_handshake(ssl_);
  if (result != 1) note_failure(result);
  return result == 1;
}

Buffer TlsCipher::peer_fingerprint() const {
  Buffer digest(SHA256_DIGEST_LENGTH);
  ABREAST_CHECK(X509_digest(SSL_get0_peer_certificate(ssl_), EVP_sha256(), digest.data(), nullptr));
  return digest;
}

void TlsCipher::encrypt(Bytes plain) {
  if (!failure_.empty()) return;
  records_under_key_ += (plain.size() + kRecordBytes - 1) / kRecordBytes;
  if (records_under_key_ > kMaxRecordsPerKey &&
      SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    records_under_key_ = 0;
  }
  size_t written = 0;
  if (SSL_write_ex(ssl_, plain.data(), plain.size(), &written) != 1) {
    failure_ = "TLS failed: " + take_tls_error();
  }
}

void TlsCipher::decrypt(ByteQueue& plain) {
  ERR_clear_error();
  while (!from_peer_.empty() && failure_.empty()) {
    MutableBytes room = plain.room(kRecordBytes);
    size_t count = 0;
    int result = SSL_read_ex(ssl_, room.data(), room.size(), &count);
    result == 1 ? plain.commit(count) : note_failure(result);
  }
}

void TlsCipher::note_failure(int result) {
  if (SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ || !failure_.empty()) return;
  failure_ = "TLS failed: " + take_tls_error();
  if (long verdict = SSL_get_verify_result(ssl_); verdict != X509_V_OK) {
    failure_ = kCertificateRefused;
    failure_ += X509_verify_cert_error_string(verdict);
  }
}

}  // namespace abreast::io
