#include "daemon/loop/file_courier.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/poll.h"
#include "io/link/link_greeting.h"

namespace abreast::daemon {
namespace {

constexpr size_t kPartBytes = 64 << 10;
constexpr Duration kLongestSilence = 3s;
constexpr Duration kLookEvery = 10ms;

// Waits for `events` on `fd` until `is_done`, which is also given the chance to do the work.
void await(int fd, short events, const std::stop_token& stop, const auto& is_done) {
  for (const Time end = Clock::now() + kLongestSilence; !is_done();) {
    if (stop.stop_requested() || Clock::now() > end) throw Error("The other machine was silent.");
    std::array<pollfd, 1> watched{{{fd, events}}};
    poll_until(watched, Clock::now() + kLookEvery);
  }
}

struct Talk {
  void until(short events, const auto& is_done) {
    await(stream.fd(), events, stop, [&] {
      if (is_done()) return true;
      if (stream.broken()) throw Error(fmt::format("The link failed: {}.", stream.broken_reason()));
      return false;
    });
  }
  void say(Bytes message) {
    stream.send({message});
    until(POLLOUT, [&] { return stream.flush(), !stream.wants_write(); });
  }
  void say(const std::string& text) { say(Buffer(text.begin(), text.end())); }
  Bytes hear() {
    std::optional<Bytes> message;
    until(POLLIN, [&] { return (message = stream.receive()).has_value(); });
    return message.value_or(Bytes());
  }
  std::string hear_text() {
    const Bytes message = hear();
    return {message.begin(), message.end()};
  }

  io::TlsStream stream;
  std::stop_token stop;
};

Talk ask(const config::Link& link, const std::string& address, const std::string& name,
         const std::stop_token& stop) {
  const io::TlsContext context(link);
  Descriptor socket =
      io::start_connecting(config::SocketAddress::parse(address).value_or(config::SocketAddress{}));
  pollfd connected{or_throw(socket.get(), "connect to " + address), POLLOUT};
  await(connected.fd, POLLOUT, stop, [&] { return poll(&connected, 1, 0) == 1; });
  Talk talk{io::TlsStream(context, std::move(socket), io::TlsStream::Side::kDialler), stop};
  talk.until(POLLIN, [&] { return talk.stream.handshake(); });
  talk.say(bytes_of(io::Greeting{.channel = io::kFilesChannel}));
  talk.say(name);
  return talk;
}

}  // namespace

launch::GuestFiles fetch_files(const config::Link& link, const std::string& address,
                               const std::string& name, const std::stop_token& stop) {
  Talk talk = ask(link, address, name, stop);
  launch::GuestFiles files;
  for (std::string path; !(path = talk.hear_text()).empty();) {
    Buffer bytes;
    for (Bytes part; !(part = talk.hear()).empty();) append(bytes, part);
    files.emplace_back(path, std::move(bytes));
  }
  if (files.empty()) throw Error("The other machine has no copy of them.");
  return files;
}

std::optional<replica::ServiceDescription> fetch_description(const config::Link& link,
                                                             const std::string& address) {
  return replica::decode_description(ask(link, address, "", {}).hear_text());
}

void serve_files(io::TlsStream stream, const launch::FileStore& store,
                 const replica::ServiceDescription& service, const std::stop_token& stop) {
  Talk talk{std::move(stream), stop};
  const std::string name = std::filesystem::path(talk.hear_text()).filename();
  if (name.empty()) return talk.say(replica::encode_description(service));
  for (const launch::GuestFile& file : store.find(name).value_or(launch::GuestFiles{})) {
    talk.say(file.path());
    for (size_t at = 0; at < file.bytes().size(); at += kPartBytes)
      talk.say(file.bytes().subspan(at, std::min(kPartBytes, file.bytes().size() - at)));
    talk.say(Bytes());
  }
  talk.say(Bytes());
}

}  // namespace abreast::daemon
