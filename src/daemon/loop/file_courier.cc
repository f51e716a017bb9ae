#include "daemon/loop/file_courier.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/poll.h"
#include "io/dirty/write_protection.h"
#include "io/link/link_greeting.h"

namespace abreast::daemon {
namespace {

constexpr size_t kPartBytes = 64 << 10;
constexpr Duration kLongestSilence = 3s;
constexpr Duration kLookEvery = 10ms;
const std::string kGiving = "take";  // in the place of a set's name
const std::string kLacking = "lacking";
const std::string kKept = "kept";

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

void say_files(Talk& talk, const launch::GuestFiles& files) {
  for (const launch::GuestFile& file : files) {
    talk.say(file.path());
    for (size_t at = 0; at < file.bytes().size(); at += kPartBytes)
      talk.say(file.bytes().subspan(at, std::min(kPartBytes, file.bytes().size() - at)));
    talk.say(Bytes());
  }
  talk.say(Bytes());
}

launch::GuestFiles hear_files(Talk& talk, const std::string& name) {
  launch::GuestFiles files;
  for (std::string path; !(path = talk.hear_text()).empty();) {
    Buffer bytes;
    for (Bytes part; !(part = talk.hear()).empty();) append(bytes, part);
    files.emplace_back(path, std::move(bytes));
  }
  if (files.size() <= launch::kFirstOpenedFile || !name.ends_with(launch::contents_name(files)))
    throw Error("The other machine has no copy of them.");
  return files;
}

std::string name_in(const std::string& folder) { return std::filesystem::path(folder).filename(); }

void give_sets(Talk talk, const std::vector<std::string>& sets) {
  for (const std::string& set : sets) {
    talk.say(name_in(set));
    if (talk.hear_text() == kLacking) {
      const std::optional<launch::GuestFiles> files = machines_file_store().find(name_in(set));
      if (!files)
        throw Error(fmt::format("This machine's copy, in {}, is missing or damaged.", set));
      say_files(talk, *files);
    }
    if (const std::string failure = talk.hear_text(); failure != kKept)
      throw Error("It says: " + failure);
  }
  talk.say(Bytes());
}

// A fleet's services share the store, so none of them knows which sets are old.
void take_sets(Talk& talk, bool removes_old_sets) {
  const launch::FileStore store = machines_file_store();
  for (std::string name; !(name = name_in(talk.hear_text())).empty();) {
    const bool lacks_it = !store.find(name);
    talk.say(lacks_it ? kLacking : kKept);
    try {
      if (lacks_it) store.keep(name, hear_files(talk, name));
      if (removes_old_sets) store.note_deployed(name);
      store.sync(name);
    } catch (const Error& error) {
      return talk.say(error.what());
    }
    talk.say(kKept);
  }
}

}  // namespace

launch::GuestFiles fetch_files(const config::Link& link, const std::string& address,
                               const std::string& name, const std::stop_token& stop) {
  Talk talk = ask(link, address, name, stop);
  return hear_files(talk, name);
}

std::optional<replica::ServiceDescription> fetch_description(const config::Link& link,
                                                             const std::string& address) {
  return replica::decode_description(ask(link, address, "", {}).hear_text());
}

launch::FileStore machines_file_store() {
  return launch::FileStore(config::state_folder() / "files");
}

replica::Work progress_of(const std::shared_future<void>& job) {
  using replica::Work;
  if (job.wait_for(0s) != std::future_status::ready) return {};
  try {
    job.get();
    return {Work::kDone};
  } catch (const std::exception& error) {
    return {Work::kFailed, error.what()};
  } catch (const dirty::GuestGone&) {
    return {Work::kFailed, "The guest died."};
  }
}

void FileCourier::answer(io::TlsStream stream, std::optional<replica::ServiceDescription> service) {
  answers_.add(JobThread::Job([stream = std::move(stream), service = std::move(service),
                               in_fleet = config_.in_fleet()](const std::stop_token& stop) mutable {
    Talk talk{std::move(stream), stop};
    const std::string asked = talk.hear_text();
    if (asked == kGiving) return take_sets(talk, !in_fleet);
    if (asked.empty()) return talk.say(service ? replica::encode_description(*service) : "");
    say_files(talk, machines_file_store().find(name_in(asked)).value_or(launch::GuestFiles{}));
  }));
}

void FileCourier::give(const std::string& address, const std::vector<std::string>& sets,
                       const Credentials& credentials) {
  std::exchange(unwanted_, {}).request_stop();
  giving_ = gifts_.add(JobThread::Job(
      [this, address, sets, credentials, stop = unwanted_.get_token()](const std::stop_token&) {
        const ConfigWithCredentials config(config_, credentials);
        give_sets(ask(config.get().link, address, kGiving, stop), sets);
      }));
}

}  // namespace abreast::daemon
