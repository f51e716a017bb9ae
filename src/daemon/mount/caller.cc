#include "daemon/mount/caller.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/aio_abi.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/descriptor.h"
#include "base/time.h"
#include "protocol/wire/file_calls.h"

namespace abreast::daemon {
namespace {

constexpr long kPwritev2Of32Bits = 379;
constexpr std::array kWritesWithoutFlags{SYS_write,  SYS_pwrite64, SYS_writev,         SYS_pwritev,
                                         SYS_splice, SYS_sendfile, SYS_copy_file_range};
// The same for programs of 32 bits, which have a second sendfile.
constexpr std::array kWritesOf32Bits{4, 181, 146, 334, 313, 187, 239, 377};
constexpr std::array<long, 3> kTruncations{SYS_ftruncate, 93, 194};  // two are of 32 bits
constexpr uint64_t kNoAppend = 0x20;                                 // RWF_NOAPPEND, from Linux 6.9
// A request has 256 pages. Each piece wastes at most two, beside the 64 that a call's bytes fill.
constexpr size_t kPiecesThatAlwaysFit = 96;
constexpr Duration kLookAgainAfter = 20us;

void warn_once() {
  static std::atomic_flag has_warned;
  if (has_warned.test_and_set()) return;
  spdlog::error(
      "This process may not read other programs' calls in /proc. Until it has CAP_SYS_PTRACE and "
      "Yama allows that, a write at the end of a file fails if another machine has moved that "
      "end.");
}

}  // namespace

std::optional<Caller> Caller::look_at(pid_t thread) {
  Caller caller(thread);
  const Descriptor file(
      open(fmt::format("/proc/{}/syscall", thread).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text{};
  if (!file || read(file.get(), text.data(), text.size() - 1) < 0) {
    if (errno == EPERM || errno == EACCES) warn_once();
    return caller;
  }
  if (std::string_view(text.data()).starts_with("running")) return std::nullopt;
  std::istringstream words(text.data());
  words >> caller.number_ >> std::hex;
  for (uint64_t& argument : caller.arguments_) words >> argument;
  uint64_t stack = 0;
  uint64_t instruction = 0;
  words >> stack >> instruction;
  // A worker of io_uring's has neither, and shows the call that its parent was in at its birth.
  return instruction == 0 ? Caller(thread) : caller;
}

Caller Caller::await(pid_t thread) {
  for (;; std::this_thread::sleep_for(kLookAgainAfter)) {
    if (const std::optional<Caller> caller = look_at(thread)) return *caller;
  }
}

bool Caller::reads_directly() const {
  return number_ == SYS_read || number_ == SYS_pread64 || number_ == SYS_readv ||
         number_ == SYS_preadv || number_ == SYS_preadv2;
}

bool Caller::truncates() const { return std::ranges::count(kTruncations, number_) > 0; }

std::optional<bool> Caller::appends(int open_flags) const {
  const bool has_flags = number_ == SYS_pwritev2 || number_ == kPwritev2Of32Bits;
  if (!has_flags && std::ranges::count(kWritesWithoutFlags, number_) == 0 &&
      std::ranges::count(kWritesOf32Bits, number_) == 0) {
    return std::nullopt;
  }
  const uint64_t flags = has_flags ? arguments_[5] : 0;
  return (flags & RWF_APPEND) != 0 || ((open_flags & O_APPEND) != 0 && (flags & kNoAppend) == 0);
}

bool Caller::is_writev() const {
  return (number_ == SYS_writev || number_ == SYS_pwritev || number_ == SYS_pwritev2) &&
         arguments_[2] <= IOV_MAX;
}

bool Caller::has_many_pieces() const { return is_writev() && arguments_[2] > kPiecesThatAlwaysFit; }

bool Caller::fetch(const iovec& own, std::span<const iovec> theirs) const {
  return std::cmp_equal(process_vm_readv(thread_, &own, 1, theirs.data(), theirs.size(), 0),
                        own.iov_len);
}

bool Caller::submits() const { return number_ == SYS_io_submit && arguments_[1] <= IOV_MAX; }

// Nothing says which of them Linux has come to. Earlier ones may have been used again since.
Caller Caller::submitted() const {
  Caller unknown(thread_);
  std::vector<void*> addresses(arguments_[1]);
  const iovec list{reinterpret_cast<void*>(arguments_[2]), addresses.size() * sizeof(void*)};
  if (!fetch({addresses.data(), list.iov_len}, {&list, 1})) return unknown;
  std::vector<iovec> places;
  places.reserve(addresses.size());
  for (void* address : addresses) places.push_back({address, sizeof(iocb)});
  std::vector<iocb> writes(places.size());
  if (!fetch({writes.data(), writes.size() * sizeof(iocb)}, places)) return unknown;
  std::erase_if(writes, [](const iocb& each) {
    return each.aio_lio_opcode != IOCB_CMD_PWRITE && each.aio_lio_opcode != IOCB_CMD_PWRITEV;
  });
  const auto flags = [](const iocb& each) { return each.aio_rw_flags & (RWF_APPEND | kNoAppend); };
  if (writes.empty() ||
      std::ranges::adjacent_find(writes, std::not_equal_to(), flags) != writes.end())
    return unknown;
  const iocb& first = writes.front();
  const bool shows_pieces = writes.size() == 1 && first.aio_lio_opcode == IOCB_CMD_PWRITEV;
  Caller writer(thread_);
  writer.number_ = SYS_pwritev2;
  writer.arguments_ = {0, first.aio_buf, shows_pieces ? first.aio_nbytes : 0, 0, 0, flags(first)};
  return writer;
}

std::optional<struct flock> Caller::lock_from_end() const {
  struct flock lock {};
  const iovec theirs{reinterpret_cast<void*>(arguments_[2]), sizeof lock};
  if (number_ != SYS_fcntl || !fetch({&lock, sizeof lock}, {&theirs, 1})) return std::nullopt;
  return lock.l_whence == SEEK_END ? std::optional(lock) : std::nullopt;
}

uint64_t Caller::most_file_bytes() const {
  constexpr std::string_view kRow = "Max file size";
  std::ifstream limits(fmt::format("/proc/{}/limits", thread_));
  for (std::string line; std::getline(limits, line);) {
    uint64_t most = 0;
    if (line.starts_with(kRow) && std::istringstream(line.substr(kRow.size())) >> most) return most;
  }
  return UINT64_MAX;
}

std::vector<iovec> Caller::pieces() const {
  void* const address = reinterpret_cast<void*>(arguments_[1]);
  if (number_ == SYS_write || number_ == SYS_pwrite64) return {{address, arguments_[2]}};
  if (!is_writev()) return {};
  std::vector<iovec> all(arguments_[2]);
  const iovec list{address, all.size() * sizeof(iovec)};
  if (!fetch({all.data(), list.iov_len}, {&list, 1})) return {};
  return all;
}

bool Caller::writes(Bytes first) const {
  Buffer own(first.size());
  return fetch({own.data(), own.size()}, pieces()) && std::ranges::equal(own, first);
}

Buffer Caller::gather(uint64_t offset) const {
  if (!is_writev()) return {};
  const std::vector<iovec> all = pieces();
  size_t total = 0;
  for (const iovec& piece : all) {
    if (piece.iov_len > wire::kMaxFileDataBytes - total) return {};
    total += piece.iov_len;
  }
  Buffer bytes(total);
  if (!fetch({bytes.data(), total}, all)) return {};
  bytes.resize(std::min(total, std::max(most_file_bytes(), offset) - offset));
  return bytes;
}

}  // namespace abreast::daemon
