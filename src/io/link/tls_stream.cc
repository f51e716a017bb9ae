#include "io/link/tls_stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <system_error>

#include "io/link/tls_cipher.h"

namespace abreast::io {
namespace {

// The most that one system call moves. Small enough to stay in the cache between its copies.
constexpr size_t kChunkBytes = 256 << 10;

}  // namespace

struct TlsStream::State {
  State(const TlsContext& context, Descriptor connected, Side side)
      : socket(std::move(connected)),
        cipher(context, side == Side::kDialler),
        revocations(context.revocations()) {}

  void fail(const std::string& reason) {
    if (broken_reason.empty()) broken_reason = reason;
  }

  void fail_unless_blocked() {
    if (errno != EAGAIN && errno != EINTR) fail(std::generic_category().message(errno));
  }

  void heed_revocations() {
    if (!established || revocations->renewals() == renewals_heeded) return;
    renewals_heeded = revocations->renewals();
    if (!cipher.is_peer_among(*revocations)) return;
    fail("the peer's certificate has been revoked");
    unreadable = true;
  }

  // Returns how many bytes came.
  size_t read_socket() {
    MutableBytes room = cipher.from_peer().room(kChunkBytes);
    ssize_t count = recv(socket.get(), room.data(), room.size(), 0);
    if (count <= 0) {
      count == 0 ? fail("the peer closed the connection") : fail_unless_blocked();
      return 0;
    }
    cipher.from_peer().commit(count);
    received_bytes += count;
    return count;
  }

  // Returns whether the kernel has taken all that is encrypted.
  bool write_socket() {
    Bytes pending = cipher.to_peer().bytes();
    if (pending.empty()) return true;
    ssize_t count = ::send(socket.get(), pending.data(), pending.size(), MSG_NOSIGNAL);
    if (count < 0) {
      fail_unless_blocked();
      return false;
    }
    cipher.to_peer().consume(count);
    sent_bytes += count;
    return cipher.to_peer().empty();
  }

  std::optional<Bytes> next_message() {
    TakenMessage taken = take_message(incoming);
    if (taken.too_long) {
      fail("the peer sent a message that is too long");
      unreadable = true;
    }
    return taken.message;
  }

  Descriptor socket;
  TlsCipher cipher;
  std::shared_ptr<const Revocations> revocations;
  uint64_t renewals_heeded = revocations->renewals();
  ByteQueue outgoing;  // plain
  ByteQueue incoming;  // plain
  bool established = false;
  bool unreadable = false;
  // The last read emptied the socket, so the call that ends the caller's loop need not look again.
  bool just_emptied = false;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  std::string broken_reason;
};

TlsStream::TlsStream(const TlsContext& context, Descriptor socket, Side side)
    : state_(std::make_unique<State>(context, std::move(socket), side)) {}
TlsStream::TlsStream(TlsStream&&) noexcept = default;
TlsStream& TlsStream::operator=(TlsStream&&) noexcept = default;
TlsStream::~TlsStream() = default;

bool TlsStream::handshake() {
  State& state = *state_;
  if (state.established || broken()) return state.established;
  state.read_socket();
  state.established = state.cipher.handshake();
  state.fail(state.cipher.failure());
  state.write_socket();  // after a failure too, so the peer learns why
  return state.established;
}

void TlsStream::send(std::initializer_list<Bytes> parts) {
  if (unsent_bytes() > kMaxUnsentBytes) state_->fail("the peer doesn't take what is sent");
  if (!broken()) put_message(state_->outgoing, parts);
}

void TlsStream::flush(size_t max_bytes) {
  State& state = *state_;
  state.heed_revocations();
  while (!broken() && state.write_socket() && state.established) {
    size_t count = std::min({state.outgoing.size(), kChunkBytes, max_bytes});
    if (count == 0) return;
    state.cipher.encrypt(state.outgoing.bytes().first(count));
    state.outgoing.consume(count);
    state.fail(state.cipher.failure());
    max_bytes -= count;
  }
}

void TlsStream::flush_within(size_t window_bytes) {
  if (!wants_write()) return;
  // The peer may be in no hurry to acknowledge a single segment.
  int segment_bytes = 0;
  socklen_t size = sizeof segment_bytes;
  getsockopt(fd(), IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, &size);
  size_t most_bytes = window_bytes + segment_bytes;
  flush(most_bytes - std::min(most_bytes, undelivered_bytes() - unsent_bytes()));
}

std::optional<Bytes> TlsStream::receive() {
  State& state = *state_;
  if (std::optional<Bytes> message = state.next_message()) return message;
  if (std::exchange(state.just_emptied, false)) return std::nullopt;
  state.heed_revocations();
  if (!state.established || state.unreadable) return std::nullopt;

  // The handshake's last read may have brought more than the handshake.
  bool emptied = state.cipher.from_peer().empty() && state.read_socket() < kChunkBytes;
  if (state.cipher.from_peer().empty()) return std::nullopt;
  state.cipher.decrypt(state.incoming);
  state.fail(state.cipher.failure());
  state.unreadable = !state.cipher.failure().empty();

  std::optional<Bytes> message = state.next_message();
  state.just_emptied = emptied && message;
  return message;
}

size_t TlsStream::unsent_bytes() const {
  return broken() ? 0 : state_->outgoing.size() + state_->cipher.to_peer().size();
}

size_t TlsStream::undelivered_bytes() const {
  int in_kernel = 0;
  ioctl(fd(), SIOCOUTQ, &in_kernel);
  return unsent_bytes() + in_kernel;
}

Buffer TlsStream::peer_fingerprint() const { return state_->cipher.peer_fingerprint(); }
int TlsStream::fd() const { return state_->socket.get(); }
const std::string& TlsStream::broken_reason() const { return state_->broken_reason; }
uint64_t TlsStream::sent_bytes() const { return state_->sent_bytes; }
uint64_t TlsStream::received_bytes() const { return state_->received_bytes; }

}  // namespace abreast::io
