#include "daemon/mount/file_system.h"

#define FUSE_USE_VERSION 35
#include <fcntl.h>
#include <fmt/core.h>
#include <fuse_lowlevel.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <climits>
#include <csignal>
#include <cstdlib>
#include <functional>
#include <future>
#include <list>

#include "base/error.h"
#include "daemon/mount/cache_watch.h"
#include "daemon/mount/cached_file.h"
#include "daemon/mount/caller.h"
#include "daemon/mount/mount_point.h"
#include "daemon/mount/read_hook.h"
#include "protocol/mount/folder_numbers.h"
#include "protocol/mount/known_sizes.h"

namespace abreast::daemon {

struct FileSystem::State {
  // What has been listed of an open folder. A position is a place in that.
  struct Listing {
    std::vector<std::pair<std::string, wire::FolderEntry>> entries;
    bool is_whole = false;
  };

  struct Write {
    bool appends_by_default() const { return (open_flags & O_APPEND) != 0; }
    // With O_DIRECT, io_uring may append on a thread's way out of any other call.
    bool may_be_hidden_append() const {
      return (open_flags & (O_DIRECT | O_APPEND)) == O_DIRECT &&
             known_end != mount::KnownSizes::Match::kNone;
    }

    fuse_req_t request;
    uint64_t node;
    uint64_t handle;
    int64_t offset;
    int open_flags;
    mount::KnownSizes::Match known_end;  // whether Linux would have made an append at `offset`
  };
  // What its caller means by it.
  struct Intent {
    std::optional<bool> appends;  // if its call shows that
    Buffer bytes;  // the request's, and then those of any further ones that the call will make
    size_t requests_bytes = 0;
  };
  // The part of a thread's call that has been written, though its requests are still to come.
  struct Advance {
    int64_t offset = 0;  // as Linux counts
    Buffer bytes;
  };

  mount::Client& client;
  const io::tunnel::FileServer& file_server;
  uint16_t volume;
  std::filesystem::path path;
  io::MountId id;
  CacheWatch cache;
  ReadHook hook;
  fuse_session* session = nullptr;
  fuse_buf request{};
  mount::FolderNumbers folders{};
  mount::KnownSizes sizes{};
  bool has_logged_refusal = false;
  bool has_logged_old_runtime = false;
  std::map<uint64_t, Listing> listings{};
  uint64_t listings_opened = 0;
  std::map<fuse_req_t, uint64_t> waiting_locks{};             // their calls' numbers
  std::list<std::future<std::function<void()>>> inquiries{};  // each gives what is to be done next
  std::map<std::pair<uint64_t, pid_t>, Advance> advances{};   // by handle and thread
};

namespace {

using wire::FileCall;
using Kind = FileCall::Kind;
using State = FileSystem::State;
using Match = mount::KnownSizes::Match;
using Request = fuse_req_t;
using Inode = fuse_ino_t;

static_assert(FUSE_ROOT_ID == wire::kRootNode);
constexpr size_t kMaxRequestsAtOnce = 64;
// The most that libfuse allows. Each piece of a writev() takes up whole pages of it.
constexpr size_t kMaxRequestBytes = 1 << 20;
// Of a file that Linux has opened for the ReadHook. The file server knows nothing of it.
constexpr uint64_t kHooksHandle = 0;

State& state_of(Request request) { return *static_cast<State*>(fuse_req_userdata(request)); }

bool is_from_hook(Request request) {
  const pid_t thread = fuse_req_ctx(request)->pid;
  return thread != state_of(request).cache.thread_id() && tgkill(getpid(), thread, 0) == 0;
}

Bytes bytes_of_text(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

std::string both(const char* first, const char* second) {
  return std::string(first) + '\0' + second;
}

FileCall addressed(Request request, FileCall call) {
  State& state = state_of(request);
  call.volume = state.volume;
  call.node = state.folders.node_of(call.node);
  if (call.kind == Kind::kRename) call.other = state.folders.node_of(call.other);
  call.user = fuse_req_ctx(request)->uid;
  call.group = fuse_req_ctx(request)->gid;
  return call;
}

// Makes the call, and replies with its error or else by `succeed(result, payload)`.
template <typename Succeed>
void ask(Request request, const FileCall& call, Bytes payload, Succeed succeed) {
  auto on_reply = [=](long result, Bytes reply) mutable {
    result < 0 ? void(fuse_reply_err(request, -result)) : void(succeed(result, reply));
  };
  State& state = state_of(request);
  state.client.call(addressed(request, call), payload, on_reply,
                    fuse_req_ctx(request)->pid != state.cache.thread_id());
}

// The same for a reply that is one structure.
template <typename Reply, typename Succeed>
void ask_for(Request request, const FileCall& call, Bytes payload, Succeed succeed) {
  ask(request, call, payload, [=](long, Bytes bytes) mutable {
    const auto reply = Reader(bytes).take<Reply>();
    reply ? void(succeed(*reply)) : void(fuse_reply_err(request, EIO));
  });
}

void ask_for_nothing(Request request, const FileCall& call, std::string_view names = {}) {
  ask(request, call, bytes_of_text(names), [=](long, Bytes) { fuse_reply_err(request, 0); });
}

// Calls `inquire()` on a thread of its own, and then `go_on(its result)` here.
template <typename Inquire, typename GoOn>
void ask_aside(Request request, Inquire inquire, GoOn go_on) {
  auto job = [=]() -> std::function<void()> {
    let_thread_use_volumes();
    return std::bind_front(go_on, inquire());
  };
  try {
    state_of(request).inquiries.push_back(std::async(std::launch::async, std::move(job)));
  } catch (const std::system_error&) {
    fuse_reply_err(request, ENOMEM);
  }
}

// The same for `inquire(the request's Caller)`.
template <typename Inquire, typename GoOn>
void ask_caller(Request request, Inquire inquire, GoOn go_on) {
  const pid_t thread = fuse_req_ctx(request)->pid;
  ask_aside(
      request, [=] { return inquire(Caller::await(thread)); }, go_on);
}

timespec time_of(const wire::FileTime& time) { return {time.seconds, time.nanoseconds}; }

// Its timeouts are 0.
fuse_entry_param entry_of(const wire::FileStatus& status) {
  return {.ino = status.node,
          .attr = {.st_ino = status.inode,
                   .st_nlink = status.links,
                   .st_mode = status.mode,
                   .st_uid = status.user,
                   .st_gid = status.group,
                   .st_size = status.size,
                   .st_blksize = wire::kMaxFileDataBytes,  // since each call takes a round trip
                   .st_blocks = status.blocks,
                   .st_atim = time_of(status.accessed),
                   .st_mtim = time_of(status.modified),
                   .st_ctim = time_of(status.changed)}};
}

void forget(State& state, Inode node, uint64_t times) {
  state.folders.forget(node, times);
  state.sizes.forget(node, times);
}

void ask_for_entry(Request request, const FileCall& call, std::string_view names) {
  State& state = state_of(request);
  ask_for<wire::FileStatus>(request, call, bytes_of_text(names), [=, &state](const auto& status) {
    fuse_entry_param entry = entry_of(status);
    if (S_ISDIR(status.mode)) entry.ino = state.folders.tell(call.node, status.node);
    if (S_ISREG(status.mode)) state.sizes.note_entry(status.node, status.size);
    if (fuse_reply_entry(request, &entry) != 0) forget(state, entry.ino, 1);
  });
}

void rename(Request request, Inode from, const char* name, Inode to, const char* new_name,
            unsigned flags) {
  const FileCall call{.kind = Kind::kRename, .node = from, .other = to, .flags = flags};
  ask_for<wire::FileStatus>(request, call, bytes_of_text(both(name, new_name)),
                            [=](const auto& moved) {
                              state_of(request).folders.note_move(moved.node, from, to);
                              fuse_reply_err(request, 0);
                            });
}

void give_status(Request request, Inode node, const wire::FileStatus& status) {
  state_of(request).sizes.note_status(node, status.size);
  const fuse_entry_param entry = entry_of(status);
  fuse_reply_attr(request, &entry.attr, 0);
}

void ask_for_status(Request request, const FileCall& call, Bytes payload = {}) {
  ask_for<wire::FileStatus>(request, call, payload, [=](const auto& status) {
    mount::KnownSizes& sizes = state_of(request).sizes;
    if (call.kind == Kind::kSetStatus) sizes.settle(call.node, status.size, sizes.now());
    give_status(request, call.node, status);
  });
}

// The hook is set while the service may be down. And a file whose size can't be had is said to be
// endless, so that its read comes here and fails.
void give_status_to_hook(Request request, Inode node) {
  const auto reply = std::bind_front(give_status, request, node);
  if (fuse_req_ctx(request)->pid == state_of(request).hook.thread_id())
    return reply(wire::FileStatus{.mode = S_IFDIR | S_IRWXU, .links = 1});
  static constexpr wire::FileStatus kEndless{.size = INT64_MAX / 2, .mode = S_IFREG, .links = 1};
  // No file is open any more, and other reads are waiting for the hook's threads.
  if (!state_of(request).client.trouble().empty()) return reply(kEndless);
  const FileCall call = addressed(request, {.kind = Kind::kStatus, .node = node});
  state_of(request).client.call(call, {}, [=](long, Bytes bytes) {
    reply(Reader(bytes).take<wire::FileStatus>().value_or(kEndless));
  });
}

void ask_for_handle(Request request, const FileCall& call, std::string_view name = {}) {
  State& state = state_of(request);
  ask_for<wire::FileStatus>(request, call, bytes_of_text(name), [=, &state](const auto& status) {
    const bool creates = call.kind == Kind::kCreate;
    const Inode node = creates ? status.node : call.node;
    if (creates) state.sizes.note_entry(node, status.size);
    // Linux truncates a file that it has not just created under the file's lock.
    if (!creates && (call.flags & O_TRUNC) != 0) state.sizes.settle(node, 0, state.sizes.now());
    const fuse_entry_param entry = entry_of(status);
    const fuse_file_info file{.direct_io = 1, .fh = state.client.keep(status.handle)};
    const int failure =
        creates ? fuse_reply_create(request, &entry, &file) : fuse_reply_open(request, &file);
    if (failure == 0) return state.cache.note_opened(node);
    if (creates) forget(state, node, 1);
    state.client.call({.kind = Kind::kRelease, .handle = file.fh}, {}, [](long, Bytes) {});
  });
}

uint64_t handle_of(const fuse_file_info* file) { return file != nullptr ? file->fh : 0; }

void start(void*, fuse_conn_info* connection) {
  connection->max_write = kMaxRequestBytes;
  // The kernel is to clear set-user-ID bits. And a read is one call, at one moment.
  connection->want &= ~(FUSE_CAP_HANDLE_KILLPRIV | FUSE_CAP_ASYNC_DIO);
}

void refuse(Request request) {
  State& state = state_of(request);
  if (!std::exchange(state.has_logged_refusal, true)) {
    spdlog::warn(
        "In {}, an asynchronous call was refused with EAGAIN, since it may count on an end of its "
        "file that another machine has moved. Have the program try again, or use O_APPEND.",
        state.path.string());
  }
  fuse_reply_err(request, EAGAIN);
}

void refuse_for_old_runtime(Request request) {
  State& state = state_of(request);
  if (!std::exchange(state.has_logged_old_runtime, true)) {
    spdlog::warn(
        "In {}, an asynchronous write at a file's end was refused with EOPNOTSUPP, since the "
        "runtime of an earlier release could let it overwrite another machine's. Run `abreast "
        "deploy`, or use O_APPEND.",
        state.path.string());
  }
  fuse_reply_err(request, EOPNOTSUPP);
}

// For a call that isn't seen, and whose `offset` is not the file's true end. It is refused if Linux
// may have put its last known size there, and otherwise `go_on()` is called. Linux is asked for the
// size while the call still holds the file's lock, so that a second try is not in doubt.
template <typename GoOn>
void resolve_doubt(Request request, Inode node, int64_t offset, Match known_end, GoOn go_on) {
  State& state = state_of(request);
  const auto learn = [path = state.path, id = state.id, node] {
    const Descriptor file = find_inode(open_root(path, id, O_RDONLY), node);
    const std::optional<int64_t> before = last_known_size(file);
    return std::pair(before, ask_for_size(file) ? last_known_size(file) : std::nullopt);
  };
  ask_aside(request, learn, [=, &state, since = state.sizes.now()](const auto& found) {
    const auto& [before, after] = found;
    if (after) state.sizes.settle(node, *after, since);
    if (after == offset) state.cache.note_cached(node);  // It keeps no size during a truncation.
    known_end != Match::kOne&& before&& before != offset ? go_on() : refuse(request);
  });
}

// After an asynchronous write has failed, Linux cuts the file down to the size that it last knew.
// That looks like io_uring's own truncation.
template <typename GoOn>
void truncate_if_meant(Request request, Inode node, int64_t size, GoOn go_on) {
  const Match known_end = state_of(request).sizes.match(node, size);
  if (known_end == Match::kNone) return go_on();
  ask_caller(request, std::mem_fn(&Caller::truncates), [=](bool is_meant) {
    if (is_meant) return go_on();
    ask_for<wire::FileStatus>(request, {.kind = Kind::kStatus, .node = node}, {}, [=](auto status) {
      if (status.size == size) return give_status(request, node, status);
      resolve_doubt(request, node, size, known_end, go_on);
    });
  });
}

void set_status(Request request, Inode node, struct stat* status, int which, fuse_file_info* file) {
  const auto flag = [&](int bits, uint32_t ours) { return (which & bits) != 0 ? ours : 0; };
  const auto time = [&](const timespec& given, int now_bit) {
    return wire::FileTime{given.tv_sec, (which & now_bit) != 0 ? UTIME_NOW : given.tv_nsec};
  };
  const uint32_t flags = flag(FUSE_SET_ATTR_MODE, FileCall::kSetsMode) |
                         flag(FUSE_SET_ATTR_UID, FileCall::kSetsUser) |
                         flag(FUSE_SET_ATTR_GID, FileCall::kSetsGroup) |
                         flag(FUSE_SET_ATTR_SIZE, FileCall::kSetsSize) |
                         flag(FUSE_SET_ATTR_ATIME, FileCall::kSetsAccessed) |
                         flag(FUSE_SET_ATTR_MTIME, FileCall::kSetsModified);
  const wire::FileStatus wanted{.size = status->st_size,
                                .accessed = time(status->st_atim, FUSE_SET_ATTR_ATIME_NOW),
                                .modified = time(status->st_mtim, FUSE_SET_ATTR_MTIME_NOW),
                                .mode = status->st_mode,
                                .user = status->st_uid,
                                .group = status->st_gid};
  // Only a truncation is sure to come with a file's handle, if with any, and not with a folder's.
  const uint64_t handle = (which & FUSE_SET_ATTR_SIZE) != 0 ? handle_of(file) : 0;
  const FileCall call{.kind = Kind::kSetStatus, .node = node, .handle = handle, .flags = flags};
  const auto set = [=] { ask_for_status(request, call, bytes_of(wanted)); };
  handle == 0 ? set() : truncate_if_meant(request, node, wanted.size, set);
}

void read_link(Request request, Inode node) {
  ask(request, {.kind = Kind::kReadLink, .node = node}, {}, [=](long, Bytes target) {
    fuse_reply_readlink(request, std::string(target.begin(), target.end()).c_str());
  });
}

void make(Request request, Inode folder, std::string_view names, mode_t mode) {
  ask_for_entry(request, {.kind = Kind::kMake, .node = folder, .mode = mode}, names);
}

void read_file(Request request, Inode node, size_t bytes, off_t offset, fuse_file_info* file) {
  // Only a read for the page cache is on no process's behalf.
  const bool is_for_cache = file->lock_owner == 0;
  if (is_for_cache) state_of(request).cache.note_cached(node);
  const auto length = static_cast<int64_t>(bytes);
  ask(request, {.kind = Kind::kRead, .handle = file->fh, .offset = offset, .length = length}, {},
      [=](long, Bytes data) {
        if (is_for_cache && data.size() < bytes)
          state_of(request).sizes.note_status(node, offset + std::ssize(data));
        fuse_reply_buf(request, reinterpret_cast<const char*>(data.data()), data.size());
      });
}

void confirm(const State::Write& write, size_t count) {
  const int64_t end = write.offset + static_cast<int64_t>(count);
  if (count > 0) state_of(write.request).sizes.note_write(write.node, end);
  fuse_reply_write(write.request, count);
}

// The kernel's offset for an append is only a guess, so the file server finds the end. A write that
// may or may not be an append is made only where both come to the same.
FileCall call_for(const State::Write& write, std::optional<bool> appends) {
  FileCall call{.kind = Kind::kWrite, .handle = write.handle, .offset = write.offset};
  if (appends.value_or(write.appends_by_default())) {
    call.flags = O_APPEND;
  } else if (!appends && write.known_end != Match::kNone) {
    call.flags = O_EXCL;
  }
  return call;
}

// In as many calls as it takes. `done` of the bytes have been written already.
void write_rest(const State::Write& write, std::optional<bool> appends,
                const std::shared_ptr<const Buffer>& bytes, size_t done = 0) {
  const Bytes part =
      Bytes(*bytes).subspan(done).first(std::min(bytes->size() - done, wire::kMaxFileDataBytes));
  FileCall call = addressed(write.request, call_for(write, appends));
  call.offset += static_cast<int64_t>(done);
  if (call.flags == O_EXCL && done == 0 &&
      state_of(write.request).file_server.heeds_conditions_of_writes == 0)
    return refuse_for_old_runtime(write.request);
  state_of(write.request).client.call(call, part, [=](long count, Bytes) {
    if (count == -EAGAIN && done == 0 && call.flags == O_EXCL) {
      return resolve_doubt(write.request, write.node, write.offset, write.known_end,
                           [=] { write_rest(write, false, bytes); });
    }
    if (count < 0 && done == 0)
      return void(fuse_reply_err(write.request, static_cast<int>(-count)));
    const size_t written = done + std::max(count, 0L);
    if (written == bytes->size() || count < std::ssize(part)) return confirm(write, written);
    write_rest(write, appends, bytes, written);
  });
}

bool starts_with(Bytes all, Bytes first) {
  return all.size() >= first.size() && std::ranges::equal(first, all.first(first.size()));
}

// Other bytes than the caller's are from io_uring, which may write on a thread's way out of a call.
State::Intent find_intent(const State::Write& write, Buffer bytes, const Caller& seen) {
  const Caller caller = seen.submits() ? seen.submitted() : seen;
  const size_t count = bytes.size();
  if (write.may_be_hidden_append() && !seen.submits() &&
      caller.appends(write.open_flags) == false && !caller.writes(bytes)) {
    return {std::nullopt, std::move(bytes), count};
  }
  Buffer all = caller.gather(write.offset);
  if (all.empty()) return {caller.appends(write.open_flags), std::move(bytes), count};
  if (!starts_with(all, bytes)) return {std::nullopt, std::move(bytes), count};
  return {caller.appends(write.open_flags), std::move(all), count};
}

void write_as_meant(const State::Write& write, const State::Intent& intent) {
  const size_t asked = intent.requests_bytes;
  if (intent.bytes.size() == asked)
    return write_rest(write, intent.appends, std::make_shared<Buffer>(intent.bytes));
  ask(write.request, call_for(write, intent.appends), intent.bytes, [=](size_t count, Bytes) {
    if (count > asked) {
      const Bytes rest = Bytes(intent.bytes).first(count).subspan(asked);
      state_of(write.request).advances[{write.handle, fuse_req_ctx(write.request)->pid}] = {
          write.offset + static_cast<int64_t>(asked), Buffer(rest.begin(), rest.end())};
    }
    confirm(write, std::min(count, asked));
  });
}

// Says whether it has replied.
bool reply_if_written(const State::Write& write, Bytes bytes) {
  auto& advances = state_of(write.request).advances;
  auto found = advances.extract({write.handle, fuse_req_ctx(write.request)->pid});
  if (!found || found.mapped().offset != write.offset) return false;
  State::Advance& rest = found.mapped();
  bytes = bytes.first(std::min(bytes.size(), rest.bytes.size()));
  if (!starts_with(rest.bytes, bytes)) return false;
  rest.offset += std::ssize(bytes);
  rest.bytes.erase(rest.bytes.begin(), rest.bytes.begin() + std::ssize(bytes));
  if (!rest.bytes.empty()) advances.insert(std::move(found));
  confirm(write, bytes.size());
  return true;
}

void write_file(Request request, Inode node, const char* data, size_t count, off_t offset,
                fuse_file_info* file) {
  const Match known_end = state_of(request).sizes.match(node, offset);
  const State::Write write{request, node, file->fh, offset, file->flags, known_end};
  if (reply_if_written(write, bytes_of_text({data, count}))) return;
  Buffer bytes(data, data + count);
  const std::optional<Caller> caller = Caller::look_at(fuse_req_ctx(request)->pid);
  if (caller && !caller->has_many_pieces() && !caller->submits()) {
    const std::optional<bool> appends = caller->appends(file->flags);
    if (!appends || (*appends == write.appends_by_default() && !write.may_be_hidden_append()))
      return write_rest(write, appends, std::make_shared<Buffer>(std::move(bytes)));
  }
  ask_caller(request, std::bind_front(find_intent, write, std::move(bytes)),
             std::bind_front(write_as_meant, write));
}

void allocate(Request request, Inode node, int mode, off_t offset, off_t length,
              fuse_file_info* file) {
  if (mode != 0) return void(fuse_reply_err(request, EOPNOTSUPP));
  const FileCall call{
      .kind = Kind::kAllocate, .handle = file->fh, .offset = offset, .length = length};
  ask(request, call, {}, [=](long, Bytes) {
    state_of(request).sizes.note_write(node, offset + length);
    fuse_reply_err(request, 0);
  });
}

void open_folder(Request request, Inode, fuse_file_info* folder) {
  State& state = state_of(request);
  folder->fh = ++state.listings_opened;
  if (fuse_reply_open(request, folder) == 0) state.listings.try_emplace(folder->fh);
}

void add_entries(State::Listing& listing, Bytes bytes) {
  listing.is_whole = bytes.empty();
  for (Reader reader(bytes); auto entry = reader.take<wire::FolderEntry>();) {
    const Bytes name = reader.take_bytes(entry->name_bytes).value_or(Bytes{});
    listing.entries.emplace_back(std::string(name.begin(), name.end()), *entry);
  }
  // Only "." and "..", which are no place to go on from.
  listing.is_whole |= listing.entries.size() <= 2;
}

// The kernel releases no folder while it is reading it, so `listing` stays.
void list(Request request, Inode node, size_t bytes, size_t position, State::Listing& listing) {
  const auto& entries = listing.entries;
  if (position >= entries.size() && !listing.is_whole) {
    const Bytes last = entries.empty() ? Bytes{} : bytes_of_text(entries.back().first);
    return ask(request, {.kind = Kind::kList, .node = node}, last, [=, &listing](long, Bytes more) {
      add_entries(listing, more);
      list(request, node, bytes, position, listing);
    });
  }
  std::vector<char> reply(bytes);
  size_t used = 0;
  for (; position < entries.size(); ++position) {
    const auto& [name, entry] = entries[position];
    const struct stat status = {.st_ino = entry.inode, .st_mode = entry.mode};
    const size_t needed =
        fuse_add_direntry(request, reply.data() + used, bytes - used, name.c_str(), &status,
                          static_cast<off_t>(position) + 1);
    if (needed > bytes - used) break;
    used += needed;
  }
  fuse_reply_buf(request, reply.data(), used);
}

void read_folder(Request request, Inode node, size_t bytes, off_t position,
                 fuse_file_info* folder) {
  State::Listing& listing = state_of(request).listings[folder->fh];
  if (position == 0) listing = {};
  list(request, node, bytes, position, listing);
}

void release_folder(Request request, Inode, fuse_file_info* folder) {
  state_of(request).listings.erase(folder->fh);
  fuse_reply_err(request, 0);
}

void describe_room(Request request, Inode) {
  ask_for<wire::FileRoom>(request, {.kind = Kind::kRoom}, {}, [=](const wire::FileRoom& room) {
    const struct statvfs status = {.f_bsize = room.block_bytes,
                                   .f_frsize = room.block_bytes,
                                   .f_blocks = room.blocks,
                                   .f_bfree = room.free_blocks,
                                   .f_bavail = room.free_blocks,
                                   .f_files = room.names,
                                   .f_ffree = room.free_names,
                                   .f_namemax = NAME_MAX};
    fuse_reply_statfs(request, &status);
  });
}

wire::FileLock lock_of(const struct flock& lock) {
  return {.first = lock.l_start,
          .last = lock.l_len == 0 ? INT64_MAX : lock.l_start + (lock.l_len - 1),
          .type = lock.l_type};
}

// Calls `go_on(the lock)`. Linux has counted from the size that it last knew, if from the end.
template <typename GoOn>
void find_range(Request request, Inode node, const struct flock& given, GoOn go_on) {
  const auto move_to_end = [=](const std::optional<struct flock>& meant) {
    if (!meant) return go_on(lock_of(given));
    ask_for<wire::FileStatus>(request, {.kind = Kind::kStatus, .node = node}, {}, [=](auto status) {
      const __int128 start = __int128{status.size} + meant->l_start + std::min(meant->l_len, 0L);
      if (start < 0) return void(fuse_reply_err(request, EINVAL));
      if (start + given.l_len > INT64_MAX) return void(fuse_reply_err(request, EOVERFLOW));
      struct flock moved = given;
      moved.l_start = static_cast<off_t>(start);
      go_on(lock_of(moved));
    });
  };
  ask_caller(request, std::mem_fn(&Caller::lock_from_end), move_to_end);
}

// The holder is given as process 0, as Linux gives one that this machine can't see.
void test_lock(Request request, const fuse_file_info& file, const wire::FileLock& wanted) {
  const FileCall call{.kind = Kind::kTestLock, .handle = file.fh, .other = file.lock_owner};
  ask_for<wire::FileLock>(request, call, bytes_of(wanted), [=](const auto& held) {
    const struct flock reply = {.l_type = static_cast<short>(held.type),
                                .l_start = held.first,
                                .l_len = held.last == INT64_MAX ? 0 : held.last - held.first + 1};
    fuse_reply_lock(request, &reply);
  });
}

// It must not reply from here, since libfuse holds the request's mutex.
void cancel_lock(Request request, void*) {
  State& state = state_of(request);
  state.client.call({.kind = Kind::kCancel, .other = state.waiting_locks.at(request)}, {},
                    [](long, Bytes) {});
}

void lock(Request request, const fuse_file_info& file, uint32_t flags,
          const wire::FileLock& wanted) {
  State& state = state_of(request);
  const FileCall call{
      .kind = Kind::kLock, .handle = file.fh, .other = file.lock_owner, .flags = flags};
  const uint64_t number =
      state.client.call(call, bytes_of(wanted), [=, &state](long result, Bytes) {
        state.waiting_locks.erase(request);
        fuse_reply_err(request, static_cast<int>(-result));
      });
  if (number == 0 || (flags & FileCall::kWaits) == 0) return;
  state.waiting_locks[request] = number;
  fuse_req_interrupt_func(request, cancel_lock, nullptr);
}

void lock_whole(Request request, Inode, fuse_file_info* file, int operation) {
  const int kind = operation & ~LOCK_NB;
  const int64_t type = kind == LOCK_UN ? F_UNLCK : kind == LOCK_SH ? F_RDLCK : F_WRLCK;
  lock(request, *file, FileCall::kIsFlock | ((operation & LOCK_NB) == 0 ? FileCall::kWaits : 0),
       {.last = INT64_MAX, .type = type});
}

void add_calls_on_names(fuse_lowlevel_ops& on) {
  on.lookup = [](Request request, Inode folder, const char* name) {
    ask_for_entry(request, {.kind = Kind::kLookUp, .node = folder}, name);
  };
  on.getattr = [](Request request, Inode node, fuse_file_info* file) {
    if (is_from_hook(request)) return give_status_to_hook(request, node);
    ask_for_status(request, {.kind = Kind::kStatus, .node = node, .handle = handle_of(file)});
  };
  on.setattr = set_status;
  on.readlink = read_link;
  on.mknod = [](Request request, Inode folder, const char* name, mode_t mode, dev_t) {
    make(request, folder, name, mode);
  };
  on.mkdir = [](Request request, Inode folder, const char* name, mode_t mode) {
    make(request, folder, name, S_IFDIR | mode);
  };
  on.symlink = [](Request request, const char* target, Inode folder, const char* name) {
    make(request, folder, both(name, target), S_IFLNK | ACCESSPERMS);
  };
  on.link = [](Request request, Inode node, Inode folder, const char* name) {
    ask_for_entry(request, {.kind = Kind::kLink, .node = folder, .other = node}, name);
  };
  on.unlink = [](Request request, Inode folder, const char* name) {
    ask_for_nothing(request, {.kind = Kind::kUnlink, .node = folder}, name);
  };
  on.rmdir = [](Request request, Inode folder, const char* name) {
    ask_for_nothing(request, {.kind = Kind::kRemoveFolder, .node = folder}, name);
  };
  on.rename = rename;
  on.forget = [](Request request, Inode node, uint64_t times) {
    forget(state_of(request), node, times);
    fuse_reply_none(request);
  };
  on.opendir = open_folder;
  on.readdir = read_folder;
  on.releasedir = release_folder;
  on.statfs = describe_room;
}

void add_calls_on_files(fuse_lowlevel_ops& on) {
  on.open = [](Request request, Inode node, fuse_file_info* file) {
    const fuse_file_info hooks{.direct_io = 1, .fh = kHooksHandle};
    if (is_from_hook(request)) return void(fuse_reply_open(request, &hooks));
    const auto flags = static_cast<uint32_t>(file->flags);
    ask_for_handle(request, {.kind = Kind::kOpen, .node = node, .flags = flags});
  };
  on.create = [](Request request, Inode folder, const char* name, mode_t mode,
                 fuse_file_info* file) {
    const auto flags = static_cast<uint32_t>(file->flags);
    ask_for_handle(request, {.kind = Kind::kCreate, .node = folder, .flags = flags, .mode = mode},
                   name);
  };
  on.read = read_file;
  on.write = write_file;
  on.fallocate = allocate;
  on.fsync = [](Request request, Inode, int, fuse_file_info* file) {
    ask_for_nothing(request, {.kind = Kind::kSync, .handle = file->fh});
  };
  on.flush = [](Request request, Inode, fuse_file_info* file) {
    if (file->fh == kHooksHandle) return void(fuse_reply_err(request, 0));
    ask_for_nothing(request, {.kind = Kind::kClose, .handle = file->fh, .other = file->lock_owner});
  };
  on.release = [](Request request, Inode node, fuse_file_info* file) {
    if (file->fh == kHooksHandle) return void(fuse_reply_err(request, 0));
    State& state = state_of(request);
    state.cache.note_released(node);
    // A thread that is killed in the middle of its call leaves one.
    std::erase_if(state.advances, [&](const auto& each) { return each.first.first == file->fh; });
    ask_for_nothing(request, {.kind = Kind::kRelease, .handle = file->fh});
  };
  on.getlk = [](Request request, Inode node, fuse_file_info* file, struct flock* wanted) {
    find_range(request, node, *wanted, std::bind_front(test_lock, request, *file));
  };
  on.setlk = [](Request request, Inode node, fuse_file_info* file, struct flock* wanted,
                int waits) {
    const uint32_t flags = waits != 0 ? FileCall::kWaits : 0;
    find_range(request, node, *wanted, std::bind_front(lock, request, *file, flags));
  };
  on.flock = lock_whole;
}

}  // namespace

FileSystem::FileSystem(Descriptor device, const std::filesystem::path& path, io::MountId id,
                       uint16_t volume, mount::Client& client,
                       const io::tunnel::FileServer& file_server)
    : state_(
          new State{client, file_server, volume, path, id, CacheWatch(path), ReadHook(path, id)}) {
  fuse_lowlevel_ops operations{.init = start};
  add_calls_on_names(operations);
  add_calls_on_files(operations);
  std::string program = "abreast";
  std::array<char*, 2> words{program.data()};
  fuse_args arguments{.argc = 1, .argv = words.data()};
  state_->session = fuse_session_new(&arguments, &operations, sizeof operations, state_.get());
  fuse_opt_free_args(&arguments);
  if (state_->session == nullptr) throw Error("Cannot start a session of libfuse's.");
  // libfuse closes the descriptor that it is given.
  const int fd = or_throw(fcntl(device.get(), F_DUPFD_CLOEXEC, 0), "duplicate /dev/fuse");
  if (fuse_session_mount(state_->session, fmt::format("/dev/fd/{}", fd).c_str()) != 0)
    throw Error("Cannot give /dev/fuse to libfuse.");
}

FileSystem::~FileSystem() {
  fuse_session_destroy(state_->session);
  std::free(state_->request.mem);
}

int FileSystem::fd() const {
  return fuse_session_exited(state_->session) != 0 ? -1 : fuse_session_fd(state_->session);
}

bool FileSystem::advance() {
  state_->inquiries.remove_if([](std::future<std::function<void()>>& inquiry) {
    if (inquiry.wait_for(0s) != std::future_status::ready) return false;
    inquiry.get()();
    return true;
  });
  return !state_->inquiries.empty();
}

void FileSystem::take_requests() {
  for (size_t count = 0; count < kMaxRequestsAtOnce && state_->client.has_room(); ++count) {
    if (fuse_session_receive_buf(state_->session, &state_->request) <= 0) return;
    fuse_session_process_buf(state_->session, &state_->request);
  }
}

}  // namespace abreast::daemon
