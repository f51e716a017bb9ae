#include "guest/succession/notify_socket.h"

#include "guest/core/refusals.h"
#include "guest/files/datagram_socket.h"
#include "guest/files/descriptors.h"
#include "guest/manager.h"
#include "guest/succession/descriptor_store.h"
#include "guest/succession/succession.h"

namespace abreast::guest {
namespace {

// systemd ignores a longer message, and a longer name. Linux refuses more descriptors.
constexpr size_t kMaxMessageBytes = 4096;
constexpr size_t kMaxNameBytes = 255;
constexpr size_t kMaxRights = 253;

// The rest of the first line that starts so.
std::optional<std::string_view> value_in(std::string_view text, std::string_view start) {
  while (!text.empty()) {
    std::string_view line(text.data(), std::min(text.find('\n'), text.size()));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (line.starts_with(start)) return line.remove_prefix(start.size()), line;
  }
  return std::nullopt;
}

bool is_valid_name(std::string_view name) {
  return name.size() <= kMaxNameBytes && std::ranges::all_of(name, [](char letter) {
           return letter >= ' ' && letter <= '~' && letter != ':';
         });
}

void take_notification(std::string_view text, std::span<File* const> files) {
  std::optional<std::string_view> name = value_in(text, "FDNAME=");
  if (name && !is_valid_name(*name)) name.reset();
  if (value_in(text, "FDSTOREREMOVE=") == "1") {
    if (name) descriptor_store::remove(*name);
  } else if (value_in(text, "FDSTORE=") == "1") {
    const bool is_polled = value_in(text, "FDPOLL=") != "0";
    for (File* file : files) descriptor_store::add(*file, name.value_or("stored"), is_polled);
    descriptor_store::prune_if_grown();
  }
  if (value_in(text, "READY=") == "1") succession::note_ready();
}

class NotifySocket final : public DatagramSocket {
 public:
  SocketAddress own_address() const override {
    SocketAddress address;
    address.local.sun_family = AF_UNIX;
    address.length = offsetof(sockaddr_un, sun_path);
    return address;
  }

  long connect(int, const SocketAddress& peer) override {
    if (long failure = check_peer({peer.bytes.data(), peer.length})) return failure;
    is_connected_ = true;
    return 0;
  }

  long send(Buffers& buffers, const SocketAddress& peer, Bytes control) override {
    if (peer.length > 0) {
      if (long failure = check_peer({peer.bytes.data(), peer.length})) return failure;
    } else if (!is_connected_) {
      return -ENOTCONN;
    }
    std::array<File*, kMaxRights> files;
    size_t count = 0;
    for (Reader rest(control); auto header = rest.take<ControlHeader>();) {
      const auto data = rest.take_bytes(header->length - sizeof(ControlHeader));
      if (!data) return -EINVAL;
      rest.take_bytes(CMSG_ALIGN(data->size()) - data->size());
      if (header->level != SOL_SOCKET || header->type != SCM_RIGHTS) continue;
      for (Reader rights(*data); auto fd = rights.take<int>(); ++count) {
        if (count == files.size()) return -EINVAL;
        files[count] = find_file(*fd);
        if (files[count] == nullptr) return -EBADF;
      }
    }
    return notify_manager(buffers, {files.data(), count});
  }

  // None changes anything, since a message is taken as it is sent.
  long set_option(int level, int, Bytes) override { return level == SOL_SOCKET ? 0 : -EOPNOTSUPP; }
  long get_option(int level, int name, OptionRoom room) override {
    if (level == SOL_SOCKET && name == SO_SNDBUF) return room.give<int>(16 << 20);
    if (level == SOL_SOCKET && name == SO_ERROR) return room.give<int>(0);
    return Socket::get_option(level, name, room);
  }

 private:
  // cmsghdr, without its flexible array.
  struct ControlHeader {
    size_t length;
    int level;
    int type;
  };

  static long check_peer(Bytes address) {
    sockaddr_un manager{.sun_family = AF_UNIX};
    std::copy(kNotifySocket.begin() + 1, kNotifySocket.end(), &manager.sun_path[1]);
    const size_t length = offsetof(sockaddr_un, sun_path) + kNotifySocket.size();
    if (std::ranges::equal(address, bytes_of(manager).first(length))) return 0;
    return refuse("connect",
                  "a guest's Unix datagrams go only to NOTIFY_SOCKET, so it can't reach syslog "
                  "that way. Use UDP, or a file in guest.logs",
                  ECONNREFUSED);
  }

  static long notify_manager(Buffers& buffers, std::span<File* const> files) {
    const size_t bytes = buffers.remaining();
    std::array<uint8_t, kMaxMessageBytes> text;
    if (bytes > text.size()) return buffers.skip(bytes);
    buffers.drain_to(text);
    take_notification({reinterpret_cast<const char*>(text.data()), bytes}, files);
    return bytes;
  }

  bool is_connected_ = false;
};

}  // namespace

long open_notify_socket(int type) { return install(new NotifySocket, type); }

}  // namespace abreast::guest
