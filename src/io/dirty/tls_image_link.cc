#include "io/dirty/tls_image_link.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/error.h"
#include "io/socket/sockets.h"

namespace abreast::dirty {

void TlsImageLink::flush(std::optional<size_t> window_bytes) {
  if (window_bytes) {
    // Each has a share of its own, since the joiner may read none of the others until it has come.
    size_t sharers = parallel_.count_wanting_write() + (main_.wants_write() ? 1 : 0);
    size_t share_bytes = *window_bytes / std::max<size_t>(sharers, 1);
    main_.flush_within(share_bytes);
    parallel_.flush_each_within(share_bytes);
  } else {
    main_.flush();
    parallel_.flush();
  }
  if (main_.broken()) throw Error(main_.broken_reason());
}

size_t TlsImageLink::bytes_in_flight() {
  int unacknowledged = 0;
  int unsent = 0;
  ioctl(main_.fd(), SIOCOUTQ, &unacknowledged);
  ioctl(main_.fd(), SIOCOUTQNSD, &unsent);
  return std::max(unacknowledged - unsent, 0);
}

bool TlsImageLink::would_await_window(size_t bytes) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(main_.fd(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return false;
  // The window counts segments, however short. What is larger than all of it gains nothing by
  // waiting.
  const size_t segments = bytes / std::max(info.tcpi_snd_mss, 1U) + 1;
  return info.tcpi_notsent_bytes > 0 ||
         (segments < info.tcpi_snd_cwnd && info.tcpi_unacked + segments > info.tcpi_snd_cwnd);
}

Duration TlsImageLink::least_round_trip() const { return io::least_round_trip(main_.fd()); }

std::optional<Bytes> TlsImageLink::receive() {
  std::optional<Bytes> message = main_.receive();
  if (!message && main_.broken()) throw Error(main_.broken_reason());
  return message;
}

void TlsImageLink::check_connections(Time now) {
  std::vector<int> connections = {main_.fd()};
  for (const io::TlsStream& stream : parallel_.streams()) connections.push_back(stream.fd());
  std::vector<pollfd> waits(connections.size());
  std::ranges::transform(connections, waits.begin(), [](int fd) { return pollfd{fd}; });
  if (poll(waits.data(), waits.size(), 0) > 0) throw Error("one of its connections was reset");
  if (idle_watch_.finds_one_ignored(connections, now))
    throw Error("one of its connections carries nothing, while others do");
}

void TlsImageLink::add_waits(std::vector<pollfd>& waits, bool for_message, bool for_room) const {
  if (for_message) waits.push_back({main_.fd(), POLLIN});
  if (for_room && main_.wants_write()) waits.push_back({main_.fd(), POLLOUT});
  parallel_.add_waits(waits, for_room);
}

}  // namespace abreast::dirty
