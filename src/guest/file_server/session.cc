#include "guest/file_server/session.h"

#include <climits>

#include "base/check.h"
#include "guest/core/gauges.h"
#include "guest/core/machine.h"
#include "guest/core/syncs.h"
#include "guest/filesystem/inotify.h"

namespace abreast::guest::file_server {
namespace {

using wire::FileCall;
using Kind = FileCall::Kind;

constexpr size_t kPieceBytes = 64 << 10;
static_assert(sizeof(Machine::record) >= 2 * kPieceBytes);

// The host's records have all been taken by now, so their room is free. It is not in the image.
MutableBytes room_for_call() { return MutableBytes(machine().record).first(kPieceBytes); }
MutableBytes room_for_reply() {
  return MutableBytes(machine().record).subspan(kPieceBytes, kPieceBytes);
}

std::string_view text_of(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

bool is_on_handle(Kind kind) { return kind >= Kind::kRead && kind <= Kind::kLock; }

bool is_range(int64_t offset, int64_t length) {
  return offset >= 0 && length >= 0 && length <= INT64_MAX - offset;
}

std::optional<wire::FileLock> lock_in(Bytes payload) {
  const auto lock = Reader(payload).take<wire::FileLock>();
  const bool is_sound = lock && lock->first >= 0 && lock->first <= lock->last &&
                        (lock->type == F_RDLCK || lock->type == F_WRLCK || lock->type == F_UNLCK);
  return is_sound ? lock : std::nullopt;
}

wire::FileRoom room_for_files() {
  return {.block_bytes = kPageBytes,
          .blocks = gauge(Limit::kFiles).limit / kPageBytes,
          .free_blocks = Contents::free_bytes() / kPageBytes,
          .names = gauge(Limit::kFileNames).limit,
          .free_names = gauge(Limit::kFileNames).room()};
}

}  // namespace

Session::~Session() {
  while (!waiting_.empty()) delete &waiting_.front();
  input_.clear();
  output_.clear();
  noted(connection_).options.reset_on_close = true;
  connection_.release();
}

void Session::tick() {
  if (++silent_ticks_ >= kTicksUntilEnd) is_over_ = true;
  if (silent_ticks_ < kTicksUntilLocksGo || !files_.may_have_locks()) return;
  files_.revoke();
  grant_locks();  // which fails all that wait
}

bool Session::serve() {
  if (!connection_.has_pcb) return false;
  send_rest();
  FileCall call;
  while (!is_over_ && output_.empty() && receive(sizeof call)) {
    input_.peek({reinterpret_cast<uint8_t*>(&call), sizeof call});
    const size_t most = call.kind == Kind::kWrite ? wire::kMaxFileDataBytes : kPieceBytes;
    if (call.payload_bytes > most) return false;
    if (!receive(sizeof call + call.payload_bytes) || must_wait(call)) break;
    answer(call);
    input_.clear();
  }
  return !is_over_;
}

// Says whether `input_` has so many.
bool Session::receive(size_t bytes) {
  while (input_.size() < bytes) {
    if (connection_.unread.empty()) return false;
    const MutableBytes room = room_for_call();
    const iovec vector{room.data(), std::min(room.size(), bytes - input_.size())};
    Buffers buffers(&vector, 1);
    const long count = connection_.read(buffers, 0);
    if (count <= 0) return false;
    input_.append(room.first(count));
  }
  return true;
}

void Session::send(Bytes bytes) {
  const iovec vector{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  Buffers buffers(&vector, 1);
  if (output_.empty()) (void)connection_.write(buffers);  // what it doesn't take is kept
  output_.append(bytes.last(buffers.remaining()));
}

void Session::send_rest() {
  while (!output_.empty() && (connection_.readiness() & EPOLLOUT) != 0) {
    const MutableBytes piece = room_for_reply().first(std::min(kPieceBytes, output_.size()));
    output_.peek(piece);
    const iovec vector{piece.data(), piece.size()};
    Buffers buffers(&vector, 1);
    const long count = connection_.write(buffers);
    if (count <= 0) return;
    output_.drop(count);
  }
}

void Session::reply(uint64_t number, long result, Bytes payload) {
  send(bytes_of(wire::FileReply{.payload_bytes = static_cast<uint32_t>(payload.size()),
                                .result = static_cast<int32_t>(result),
                                .number = number}));
  send(payload);
}

void Session::reply_with_status(const FileCall& call, long result, Node* node, uint64_t handle) {
  if (result < 0) return reply(call.number, result);
  wire::FileStatus status = names_.status_of(*node);
  status.handle = handle;
  reply(call.number, 0, bytes_of(status));
}

// A thread of the server's has paused in a long write, which nobody may see half done.
bool Session::must_wait(const FileCall& call) {
  const Node* node = is_on_handle(call.kind) ? files_.find(call.handle) : names_.find(call);
  return node != nullptr && node->turn != nullptr;
}

void Session::answer(const FileCall& call) {
  const MutableBytes payload =
      room_for_call().first(call.kind == Kind::kWrite ? 0 : call.payload_bytes);
  input_.peek(payload, sizeof call);
  if (call.kind == Kind::kHello) greeting_ = names_.greet(call, text_of(payload));
  if (greeting_ != 0 || call.kind == Kind::kHello || call.kind == Kind::kPing)
    return reply(call.number, greeting_);
  if (call.kind == Kind::kRoom) return reply(call.number, 0, bytes_of(room_for_files()));
  if (call.kind == Kind::kCancel) {
    const auto is_meant = [&](const WaitingLock& each) { return each.call.number == call.other; };
    if (WaitingLock* waiting = waiting_.find(is_meant)) stop_waiting(*waiting, -EINTR);
    return reply(call.number, 0);
  }
  Node* file = files_.find(call.handle);
  if (file == nullptr && (call.handle != 0 || is_on_handle(call.kind)))
    return reply(call.number, -EIO);
  if (is_on_handle(call.kind)) return answer_on_handle(call, *file, payload);
  Node* node = names_.find(call);
  node == nullptr ? reply(call.number, -ESTALE) : answer_on_node(call, *node, payload);
}

void Session::answer_on_node(const FileCall& call, Node& node, Bytes payload) {
  std::string_view second = text_of(payload);
  const std::string_view name = take_text(second);
  Node* found = &node;
  long result = 0;
  switch (call.kind) {
    case Kind::kStatus:
      break;
    case Kind::kLookUp:
      result = Names::look_up(node, name, found);
      break;
    case Kind::kSetStatus: {
      const auto wanted = Reader(payload).take<wire::FileStatus>();
      result = wanted ? names_.set_status(node, call.flags, *wanted) : -EINVAL;
      break;
    }
    case Kind::kMake:
      result = names_.make(node, name, call, second, found);
      break;
    case Kind::kLink:
      found = names_.find_other(call);
      result = found == nullptr ? -ESTALE : Names::link(node, name, *found);
      break;
    case Kind::kCreate:
      return create(call, node, name);
    case Kind::kOpen:
      return open(call, node);
    case Kind::kReadLink:
      if (!S_ISLNK(node.attributes().st_mode)) return reply(call.number, -EINVAL);
      return read(call, node, 0, PATH_MAX);
    case Kind::kList:
      result = Names::list(node, name, room_for_reply());
      return reply(call.number, std::min(result, 0L), room_for_reply().first(std::max(result, 0L)));
    case Kind::kUnlink:
    case Kind::kRemoveFolder:
      return reply(call.number, Names::remove(node, name, call.kind == Kind::kRemoveFolder));
    case Kind::kRename:
      found = names_.find_other(call);
      if (found == nullptr) return reply(call.number, -ESTALE);
      result = Names::rename(node, name, *found, second, call.flags);
      if (result == 0) result = Names::look_up(*found, second, found);
      break;
    default:
      result = -ENOSYS;
  }
  reply_with_status(call, result, found);
}

void Session::answer_on_handle(const FileCall& call, Node& file, Bytes payload) {
  const std::optional<wire::FileLock> wanted = lock_in(payload);
  long result = 0;
  switch (call.kind) {
    case Kind::kRead:
      inotify::tell(file, IN_ACCESS);
      return read(call, file, call.offset, call.length);
    case Kind::kWrite:
      result = write(call, file);
      syncs::note();  // the mount doesn't say how its caller opened the file
      break;
    case Kind::kAllocate:
      if (!is_range(call.offset, call.length)) return reply(call.number, -EINVAL);
      result = file.allocate(call.offset, call.offset + call.length);
      if (result != 0) break;
      file.note_write();
      inotify::tell(file, IN_MODIFY);
      break;
    case Kind::kClose:
      files_.close(call.handle, call.other);
      break;
    case Kind::kRelease:
      files_.release(call.handle);
      break;
    case Kind::kTestLock:
      if (!wanted) return reply(call.number, -EINVAL);
      return reply(call.number, 0, bytes_of(files_.test_lock(call.handle, call.other, *wanted)));
    case Kind::kLock:
      return wanted ? lock(call, *wanted) : reply(call.number, -EINVAL);
    default:  // kSync
      syncs::note();
      break;
  }
  reply(call.number, result);
}

void Session::open(const FileCall& call, Node& file) {
  if (!S_ISREG(file.attributes().st_mode)) return reply(call.number, -ENXIO);
  if (!files_.has_room()) return reply(call.number, -ENFILE);
  const long result = (call.flags & O_TRUNC) != 0 ? file.resize(0) : 0;
  reply_with_status(call, result, &file, result == 0 ? files_.open(file, call.flags) : 0);
}

// The name may have been made since the mount's kernel found it free. That kernel has checked no
// permission on such a file. ESTALE has it look again, but only once, and so is for cases of doubt.
void Session::create(const FileCall& call, Node& folder, std::string_view name) {
  if (!S_ISREG(call.mode)) return reply(call.number, -EINVAL);
  if (!files_.has_room()) return reply(call.number, -ENFILE);
  Node* made = nullptr;
  long result = names_.make(folder, name, call, {}, made);
  if (result == -EEXIST && (call.flags & O_EXCL) == 0) {
    if (long failure = Names::look_up(folder, name, made)) return reply(call.number, failure);
    if (made->turn == nullptr && names_.surely_may_open(folder, *made, call))
      return open(call, *made);
    result = -ESTALE;
  }
  reply_with_status(call, result, made, result == 0 ? files_.open(*made, call.flags) : 0);
}

void Session::read(const FileCall& call, Node& file, int64_t offset, int64_t length) {
  if (!is_range(offset, length) || std::cmp_greater(length, wire::kMaxFileDataBytes))
    return reply(call.number, -EINVAL);
  const int64_t end = std::clamp(file.size(), offset, offset + length);
  send(bytes_of(wire::FileReply{.payload_bytes = static_cast<uint32_t>(end - offset),
                                .number = call.number}));
  while (offset < end) {
    const MutableBytes piece = room_for_reply().first(std::min<size_t>(kPieceBytes, end - offset));
    ABREAST_CHECK(file.read(piece, offset) == std::ssize(piece));  // a volume is in the image
    send(piece);
    offset += std::ssize(piece);
  }
}

long Session::write(const FileCall& call, Node& file) {
  const int64_t offset = (call.flags & O_APPEND) != 0 ? file.size() : call.offset;
  const int64_t length = call.payload_bytes;
  if (!is_range(offset, length)) return -EINVAL;
  if (length == 0) return 0;
  if ((call.flags & O_EXCL) != 0 && offset != file.size()) return -EAGAIN;
  // All of it or none, so that no line of an appender's is ever cut short.
  if (long failure = file.allocate(offset, offset + length)) return failure;
  for (int64_t done = 0; done < length;) {
    const MutableBytes piece = room_for_call().first(std::min<size_t>(kPieceBytes, length - done));
    input_.peek(piece, sizeof call + done);
    if (long count = file.write(piece, offset + done); count < 0) return done > 0 ? done : count;
    done += std::ssize(piece);
  }
  return length;
}

long Session::try_lock(const FileCall& call, const wire::FileLock& wanted) {
  if (files_.find(call.handle) == nullptr) return -EIO;
  return (call.flags & FileCall::kIsFlock) != 0
             ? files_.lock_whole(call.handle, wanted)
             : files_.lock_records(call.handle, call.other, wanted);
}

void Session::lock(const FileCall& call, const wire::FileLock& wanted) {
  const long result = try_lock(call, wanted);
  if (result != -EAGAIN || (call.flags & FileCall::kWaits) == 0) return reply(call.number, result);
  if (waiting_count_ == kMaxWaitingLocks) return reply(call.number, -ENOLCK);
  ++waiting_count_;
  waiting_.push_back(*new WaitingLock{.call = call, .lock = wanted});
}

// A lock that went to a lost machine would only have to be revoked.
void Session::grant_locks() {
  waiting_.visit_while([&](WaitingLock& waiting) {
    const bool is_open = files_.find(waiting.call.handle) != nullptr;
    if (is_open && silent_ticks_ >= kTicksUntilLocksGo) return true;
    if (long result = try_lock(waiting.call, waiting.lock); result != -EAGAIN)
      stop_waiting(waiting, result);
    return true;
  });
}

void Session::stop_waiting(WaitingLock& waiting, long result) {
  reply(waiting.call.number, result);
  --waiting_count_;
  delete &waiting;
}

}  // namespace abreast::guest::file_server
