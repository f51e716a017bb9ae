#include "guest/calls/local.h"

#include <linux/futex.h>
#include <sys/random.h>

#include "guest/files/file.h"
#include "guest/threads/interest.h"
#include "guest/threads/lease.h"

namespace abreast::guest::local {
namespace {

constexpr size_t kMostDrawnBytes = 256;
constexpr uint32_t kContendedMutex = 2;  // as glibc marks it
// Some 10 µs, which is about what it costs to wait on core 0 and be woken.
constexpr int64_t kTicksToAwaitMutex = 30'000;

Parcel& own_parcel() { return parcels().of_cores[machine().core]; }

// A server takes its sockets in the order in which it was told of them.
int find_lease(int fd) {
  Parcel& parcel = own_parcel();
  for (uint32_t left = parcel.count, index = parcel.last_found; left > 0; --left, ++index) {
    if (index >= parcel.count) index = 0;
    if (parcel.fds[index] != fd || parcel.leases[index].use.load().is_over) continue;
    if (parcels().monotonic_ns >= parcel.leases[index].ends_at_ns) break;
    if (index + 1 < parcel.count) prefetch_to_write(&parcel.leases[index + 1], 6 * kLineBytes);
    return static_cast<int>(parcel.last_found = index);
  }
  return Parcel::kNone;
}

bool commit(int index, Lease::Use before, Lease::Use after) {
  Parcel& parcel = own_parcel();
  if (before.is_over || !parcel.leases[index].use.compare_exchange_strong(before, after))
    return false;
  parcel.unrung[index / 64] |= uint64_t{1} << index % 64;
  return true;
}

void ring(int index) {
  Parcel& parcel = own_parcel();
  parcel.rung[index / 64] |= std::exchange(parcel.unrung[index / 64], 0);
  cores::wake(0);
}

// See spend(). Core 0 deals with a thread that has none left.
bool take_glance() {
  if (own_parcel().glances_left <= 0) return false;
  --own_parcel().glances_left;
  return true;
}

}  // namespace

long receive(int fd, void* buffer, size_t count, int flags) {
  const iovec vector{buffer, count};
  return receive_pieces(fd, &vector, 1, flags);
}

long receive_pieces(int fd, const iovec* vectors, size_t count, int flags) {
  const int index =
      (flags & ~MSG_DONTWAIT) == 0 && count <= IOV_MAX ? find_lease(fd) : Parcel::kNone;
  if (index == Parcel::kNone) return kNotHere;
  Lease& lease = own_parcel().leases[index];
  Buffers buffers(vectors, count);
  if (buffers.remaining() == 0) return kNotHere;
  own_parcel().chosen.store(index, std::memory_order_release);
  const Lease::Use before = lease.use;
  Lease::Use after = before;
  if (before.read_bytes == lease.unread_bytes) {
    if (lease.blocks || before.has_found_nothing || !take_glance()) return kNotHere;
    after.has_found_nothing = true;
    return commit(index, before, after) ? -EAGAIN : kNotHere;
  }
  if (own_parcel().is_asked_to_give_way) return kNotHere;
  after.read_bytes +=
      buffers.fill_from(Bytes(lease.bytes).first(lease.unread_bytes).subspan(before.read_bytes));
  return commit(index, before, after) ? after.read_bytes - before.read_bytes : kNotHere;
}

long send(int fd, const void* buffer, size_t count, int flags) {
  const iovec vector{const_cast<void*>(buffer), count};
  return send_pieces(fd, &vector, 1, flags);
}

long send_pieces(int fd, const iovec* vectors, size_t count, int flags) {
  constexpr int kPlainFlags = MSG_DONTWAIT | MSG_NOSIGNAL | MSG_MORE;
  const int index =
      (flags & ~kPlainFlags) == 0 && count <= IOV_MAX ? find_lease(fd) : Parcel::kNone;
  if (index == Parcel::kNone) return kNotHere;
  Lease& lease = own_parcel().leases[index];
  Buffers buffers(vectors, count);
  const size_t bytes = buffers.remaining();
  const Lease::Use before = lease.use;
  if (bytes == 0 || bytes > static_cast<size_t>(lease.room_bytes - before.written_bytes) ||
      before.is_over) {
    return kNotHere;
  }
  Lease::Use after = before;
  after.written_bytes += buffers.drain_to({lease.written() + before.written_bytes, bytes});
  if (!commit(index, before, after)) return kNotHere;
  ring(index);
  return static_cast<long>(bytes);
}

long send_message(int fd, const msghdr* message, int flags) {
  if (message->msg_controllen != 0) return kNotHere;
  return send_pieces(fd, message->msg_iov, message->msg_iovlen, flags);
}

long draw(uint8_t* buffer, size_t count, unsigned flags) {
  const int index = own_parcel().chosen;
  if (index == Parcel::kNone || count > kMostDrawnBytes || (flags & ~GRND_NONBLOCK) != 0)
    return kNotHere;
  const Lease& lease = own_parcel().leases[index];
  const Lease::Use before = lease.use;
  if (before.drawn_blocks > INT16_MAX) return kNotHere;
  EntropyStream stream{lease.entropy.name, lease.entropy.blocks_drawn + before.drawn_blocks};
  draw_from(stream, {buffer, count});
  Lease::Use after = before;
  after.drawn_blocks = stream.blocks_drawn - lease.entropy.blocks_drawn;
  return commit(index, before, after) ? static_cast<long>(count) : kNotHere;
}

long read_clock(clockid_t clock, timespec* reading) {
  const bool of_day = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
  const bool is_monotonic = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE;
  if ((!of_day && !is_monotonic) || !take_glance()) return kNotHere;
  *reading = to_timespec(of_day ? parcels().time_of_day_ns : parcels().monotonic_ns);
  return 0;
}

long read_time_of_day(timeval* reading, struct timezone* zone) {
  if (reading == nullptr || zone != nullptr || !take_glance()) return kNotHere;
  *reading = to_timeval(parcels().time_of_day_ns);
  return 0;
}

long read_seconds(time_t* reading) {
  if (!take_glance()) return kNotHere;
  const time_t seconds = parcels().time_of_day_ns / kSecond;
  if (reading != nullptr) *reading = seconds;
  return seconds;
}

long futex(const volatile uint32_t* word, int operation, uint32_t value, const timespec* timeout) {
  const int command = operation & ~FUTEX_PRIVATE_FLAG;
  if (command == FUTEX_WAKE)
    return anyone_may_be_interested(const_cast<const uint32_t*>(word)) ? kNotHere : 0;
  if (command != FUTEX_WAIT || value != kContendedMutex || timeout != nullptr) return kNotHere;
  for (const int64_t began = ticks(); *word == value; __builtin_ia32_pause()) {
    if (ticks() - began > kTicksToAwaitMutex) return kNotHere;
  }
  return -EAGAIN;
}

}  // namespace abreast::guest::local
