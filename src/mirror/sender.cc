#include "mirror/sender.h"

#include <poll.h>

#include "memory/delta.h"

namespace abreast::mirror {
namespace {

constexpr size_t kPagesInMessage = 256;
constexpr size_t kMaxUnsentBytes = 2 << 20;
constexpr Duration kCopyAheadEvery = 50ms;
constexpr size_t kSmallRemainderBytes = 4 << 20;
constexpr Duration kSmallRemainderTime = 100ms;

}  // namespace

Sender::Sender(Setup setup) : Worker(std::move(setup)) {
  start([this] { run(); });
}

void Sender::run() {
  send_pages(setup_.image.restart(), true);
  bool at_cut = false;
  for (;;) {
    Time due = setup_.image.tracks_writes() && !at_cut ? taken_at_ + kCopyAheadEvery : Time::max();
    if (auto command = next_command()) {
      at_cut = command->order == Order::kPrepare;
      at_cut ? prepare() : capture(command->checkpoint);
    } else if (Clock::now() >= due) {
      copy_ahead();
    } else {
      wait(due, 0);
    }
  }
}

void Sender::prepare() {
  while (setup_.image.tracks_writes() &&
         !(remainder_is_small_ && Clock::now() < taken_at_ + kSmallRemainderTime)) {
    copy_ahead();
  }
  tell(replica::ImageEvent::kReadyToCut, checkpoint_);
}

void Sender::copy_ahead() {
  taken_at_ = Clock::now();
  setup_.image.take_written(pages_);
  remainder_is_small_ = send_pages(pages_, true) < kSmallRemainderBytes;
  drain_to(0);
}

void Sender::capture(uint64_t checkpoint) {
  taken_at_ = Clock::now();
  setup_.image.take_written(pages_);
  remainder_is_small_ = send_pages(pages_, false) < kSmallRemainderBytes;
  if (setup_.verify) send_proof();
  tell(replica::ImageEvent::kCaptured, checkpoint);
  send(BulkHeader::Kind::kEnd, {});
  drain_to(0);
  checkpoint_ = checkpoint + 1;
}

size_t Sender::send_pages(memory::Pages pages, bool paced) {
  size_t total = 0;
  while (!pages.empty()) {
    check_stopping();
    memory::Pages part = pages.first(std::min(pages.size(), kPagesInMessage));
    pages = pages.subspan(part.size());
    delta_.clear();
    memory::append_delta(setup_.image.image(), part, delta_);
    if (delta_.empty()) continue;
    total += delta_.size();
    send(BulkHeader::Kind::kDelta, delta_);
    if (paced) drain_to(kMaxUnsentBytes);
  }
  return total;
}

// Owes nothing to tracking or to the shadow, which are what it is there to check.
void Sender::send_proof() {
  Bytes used = setup_.image.image().live.first(setup_.image.used_bytes());
  constexpr size_t kStep = kPagesInMessage * memory::kPageBytes;
  for (size_t offset = 0; offset < used.size(); offset += kStep) {
    send(BulkHeader::Kind::kProof, used.subspan(offset, std::min(kStep, used.size() - offset)),
         offset);
    drain_to(kMaxUnsentBytes);
  }
}

void Sender::send(BulkHeader::Kind kind, Bytes body, uint64_t offset) {
  setup_.bulk.send({bytes_of(BulkHeader{kind, setup_.epoch, checkpoint_, offset}), body});
}

void Sender::drain_to(size_t unsent_bytes) {
  for (;; wait(Time::max(), POLLOUT)) {
    check_stopping();
    setup_.bulk.flush();
    if (setup_.bulk.broken()) throw Error(setup_.bulk.broken_reason());
    if (setup_.bulk.unsent_bytes() <= unsent_bytes) return;
  }
}

}  // namespace abreast::mirror
