#include "guest/threads/leases.h"

#include <sys/mman.h>

#include <bit>

#include "guest/threads/inner_waits.h"
#include "guest/threads/interest.h"
#include "guest/threads/lease.h"
#include "guest/threads/overload.h"

namespace abreast::guest::leases {
namespace {

constexpr size_t kUsualLeaseBytes = 384;

// Core 0's own memory, outside the image.
struct Ledger {
  struct Entry {
    Leasable* file;  // null once it is recalled
    EntropyStream* stream;
    int fd;
    Lease::Use settled;
  };
  struct Account {
    Thread* thread;  // that the core runs
    size_t count;
    std::array<Entry, Parcel::kMostLeases> entries;
    // Those that a cut took back unread. Like all that is expected, they are only a hint.
    size_t unread_count;
    std::array<int, Parcel::kMostLeases> unread_fds;
  };
  struct Place {
    uint8_t core;  // 0 if the descriptor has no lease
    uint8_t index;
  };

  Leasable* (*find)(int fd);
  size_t next_expected;
  size_t expected_count;
  std::array<int, Parcel::kMostLeases> expected_fds;
  std::array<Account, kMaxCores + 1> accounts;
  std::array<Place, row_of(Limit::kDescriptors).most> places;
};

Ledger& ledger() { return *reinterpret_cast<Ledger*>(kLedgerAddress); }

void settle_one(size_t core, size_t index, Lease::Use use) {
  Ledger::Account& account = ledger().accounts[core];
  Ledger::Entry& entry = account.entries[index];
  Lease& lease = parcels().of_cores[core].leases[index];
  const Lease::Use before = std::exchange(entry.settled, use);
  if (use.drawn_blocks != before.drawn_blocks)
    noted(*entry.stream).blocks_drawn += use.drawn_blocks - before.drawn_blocks;
  const Bytes written(lease.written() + before.written_bytes, lease.written() + use.written_bytes);
  const size_t read_bytes = use.read_bytes - before.read_bytes;
  if (read_bytes == 0 && written.empty()) return;
  if (read_bytes > 0) inner_waits::note_transfer(*account.thread, Errand::kBegun);
  if (read_bytes > 0 && overload::is_behind(*account.thread)) overload::tell_host();
  if (!written.empty()) inner_waits::note_transfer(*account.thread, Errand::kDone);
  entry.file->settle_lease(read_bytes, written);
}

void settle_each(size_t core, size_t word, uint64_t bits) {
  auto& leases = parcels().of_cores[core].leases;
  for (uint64_t left = bits; left != 0; left &= left - 1) {
    const auto* lease = reinterpret_cast<const char*>(&leases[64 * word + std::countr_zero(left)]);
    for (size_t at = 0; at < kUsualLeaseBytes; at += kLineBytes) __builtin_prefetch(lease + at);
  }
  for (; bits != 0; bits &= bits - 1) {
    const size_t index = 64 * word + std::countr_zero(bits);
    if (ledger().accounts[core].entries[index].file != nullptr)
      settle_one(core, index, leases[index].use);
  }
}

void close_entry(Ledger::Entry& entry) {
  if (entry.file != nullptr) ledger().places[entry.fd] = {};
  entry = {};
}

void recall_all_of(size_t core) {
  Ledger::Account& account = ledger().accounts[core];
  for (; account.count > 0; --account.count) close_entry(account.entries[account.count - 1]);
}

void grant_one(size_t core, int fd) {
  Ledger::Account& account = ledger().accounts[core];
  if (ledger().places[fd].core != 0 || account.count == Parcel::kMostLeases) return;
  Leasable* file = ledger().find(fd);
  if (file == nullptr) return;
  Parcel& parcel = parcels().of_cores[core];
  Lease& lease = parcel.leases[account.count];
  const auto offer = file->offer_lease(MutableBytes(lease.bytes).first(Lease::kMostBytes));
  if (!offer) return;
  lease.use.store({}, std::memory_order_relaxed);
  lease.entropy = *offer->entropy;
  lease.ends_at_ns = reading_of(CLOCK_MONOTONIC) + Lease::kLastsNs;
  lease.unread_bytes = offer->unread_bytes;
  lease.room_bytes = std::min(offer->room_bytes, Lease::kMostBytes);
  lease.blocks = offer->blocks;
  parcel.fds[account.count] = fd;
  ledger().places[fd] = {static_cast<uint8_t>(core), static_cast<uint8_t>(account.count)};
  account.entries[account.count++] = {file, offer->entropy, fd};
}

}  // namespace

void start(Leasable* (*find)(int fd)) {
  if (!cores::are_several()) return;
  constexpr int kFlags = MAP_ANONYMOUS | MAP_FIXED_NOREPLACE | MAP_NORESERVE;
  or_die(kernel(SYS_mmap, kParcelsAddress, sizeof(Parcels), kReadWrite, MAP_SHARED | kFlags, -1, 0),
         "map the cores' leases");
  or_die(kernel(SYS_mmap, kLedgerAddress, sizeof(Ledger), kReadWrite, MAP_PRIVATE | kFlags, -1, 0),
         "map the ledger of leases");
  anyone_is_interested(nullptr);  // makes the table, which other cores only read
  ledger().find = find;
  recall_copy_of_stream = recall_stream;
  machine().has_leases = true;
}

void publish_clocks() {
  if (!cores::are_several()) return;
  parcels().monotonic_ns.store(reading_of(CLOCK_MONOTONIC), std::memory_order_release);
  parcels().time_of_day_ns.store(reading_of(CLOCK_REALTIME), std::memory_order_release);
}

void expect_nothing() { ledger().next_expected = ledger().expected_count = 0; }

void expect_read(int fd) {
  Ledger& own = ledger();
  if (own.expected_count < own.expected_fds.size()) own.expected_fds[own.expected_count++] = fd;
}

void note_read(int fd) {
  Ledger& own = ledger();
  running_thread->read_fd = fd >= 0 && fd < std::ssize(own.places) ? fd : -1;
  if (own.next_expected < own.expected_count && own.expected_fds[own.next_expected] == fd)
    ++own.next_expected;
}

bool expects_several_reads() { return ledger().expected_count - ledger().next_expected > 1; }

void grant(size_t core, Thread& thread) {
  Ledger& own = ledger();
  Ledger::Account& account = own.accounts[core];
  Parcel& parcel = parcels().of_cores[core];
  const auto fds = std::span(own.expected_fds).first(own.expected_count).subspan(own.next_expected);
  // A thread that has polled again is done with what it had.
  if (own.expected_count > 0 || account.count == Parcel::kMostLeases) recall_all_of(core);
  const size_t first = account.count;
  for (size_t index = 0; index < fds.size(); ++index) {
    prefetch_to_write(&parcel.leases[index], kUsualLeaseBytes / 2);
  }
  if (thread.read_fd >= 0) grant_one(core, std::exchange(thread.read_fd, -1));
  const auto unread = std::span(account.unread_fds).first(std::exchange(account.unread_count, 0));
  for (int fd : own.expected_count > 0 ? fds : unread) grant_one(core, fd);
  expect_nothing();

  int chosen = static_cast<int>(account.count) - 1;
  while (chosen >= 0 && account.entries[chosen].stream != thread.entropy.stream) --chosen;
  parcel.chosen.store(thread.entropy.stream != nullptr ? chosen : Parcel::kNone,
                      std::memory_order_relaxed);
  if (first < account.count) parcel.last_found = first;
  parcel.count = account.count;
  parcel.glances_left = thread.glances_left;
  account.thread = &thread;
}

void take_stock(size_t core) {
  Ledger::Account& account = ledger().accounts[core];
  Parcel& parcel = parcels().of_cores[core];
  if (account.thread == nullptr) return;
  prefetch_to_write(&parcel.unrung);
  for (size_t word = 0; 64 * word < account.count; ++word) {
    const uint64_t rung = parcel.rung[word];
    if (rung != 0) parcel.rung[word].store(0, std::memory_order_relaxed);
    settle_each(core, word, rung | std::exchange(parcel.unrung[word], 0));
  }
  const int chosen = parcel.chosen;
  if (chosen != Parcel::kNone && account.entries[chosen].file != nullptr)
    choose_stream(account.thread->entropy, *account.entries[chosen].stream);
  std::exchange(account.thread, nullptr)->glances_left = parcel.glances_left;
}

void recall_for_cut() {
  for (size_t core = 1; core <= cores::count(); ++core) {
    Ledger::Account& account = ledger().accounts[core];
    account.unread_count = 0;
    for (const Ledger::Entry& entry : std::span(account.entries).first(account.count)) {
      if (entry.file != nullptr && entry.settled.read_bytes == 0)
        account.unread_fds[account.unread_count++] = entry.fd;
    }
    recall_all_of(core);
  }
}

bool settle() {
  bool any = false;
  for (size_t core = 1; core <= cores::count(); ++core) {
    for (size_t word = 0; 64 * word < ledger().accounts[core].count; ++word) {
      std::atomic<uint64_t>& rung = parcels().of_cores[core].rung[word];
      if (rung == 0) continue;
      settle_each(core, word, rung.exchange(0));
      any = true;
    }
  }
  return any;
}

bool are_unsettled() {
  return std::ranges::any_of(
      std::span(parcels().of_cores).subspan(1, cores::count()), [](const Parcel& parcel) {
        return std::ranges::any_of(parcel.rung, [](uint64_t bits) { return bits != 0; });
      });
}

void recall_now(int fd) {
  const auto [core, index] = ledger().places[fd];
  if (core == 0) return;
  Ledger::Account& account = ledger().accounts[core];
  Parcel& parcel = parcels().of_cores[core];
  ledger().places[fd] = {};
  settle_one(core, index, parcel.leases[index].use.exchange({.is_over = true}));
  if (account.thread != nullptr && parcel.chosen == index)
    choose_stream(account.thread->entropy, *account.entries[index].stream);
  close_entry(account.entries[index]);
}

void recall_stream(const EntropyStream& stream) {
  for (const Ledger::Account& account : std::span(ledger().accounts).subspan(1, cores::count())) {
    for (const Ledger::Entry& entry : std::span(account.entries).first(account.count)) {
      if (entry.stream == &stream) return recall_now(entry.fd);
    }
  }
}

}  // namespace abreast::guest::leases
