// What a connection lets another core do for it: see threads/lease.h.
#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

std::optional<File::LeaseOffer> Connection::offer_lease(MutableBytes copy) {
  const bool is_plain = connected() && error == 0 && !client_finished && !server_finished &&
                        !reading_shut && !urgent_mark();
  if (!is_plain || unread.size() > copy.size()) return std::nullopt;
  const iovec vector{copy.data(), copy.size()};
  Buffers buffers(&vector, 1);
  return LeaseOffer{.unread_bytes = unread.empty() ? 0 : unread.read(buffers, MSG_PEEK, false),
                    .room_bytes = beyond(outstanding(), kLeastSendBufferBytes),
                    .entropy = &entropy,
                    .blocks = blocking()};
}

void Connection::settle_lease(size_t read_bytes, Bytes written) {
  noted(*this);
  // An error that has come since is left for the server's next call.
  if (!written.empty() && error == 0) {
    const iovec vector{const_cast<uint8_t*>(written.data()), written.size()};
    Buffers buffers(&vector, 1);
    (void)write(buffers);  // The offer had room for all, so only the connection's end loses any.
  }
  if (read_bytes == 0 || unread.empty()) return;
  const iovec vector{nullptr, read_bytes};
  Buffers nowhere(&vector, 1);
  unread.read(nowhere, MSG_TRUNC, false);
  reopen_window();
}

}  // namespace abreast::guest::tcp
