// Core 0's side of the leases that lease.h describes.
//
// THE RULE: whatever looks at a socket for the server recalls its lease first. So a lease changes
// nothing that threads can see, except that packets may seem to come a moment later.
#pragma once

#include "guest/core/entropy.h"
#include "guest/core/machine.h"

namespace abreast::guest {

struct Thread;

class Leasable {
 public:
  // Whoever makes an offer has copied all that it has unread to `copy`. It will accept `room_bytes`
  // more whatever happens, or else lose them as a reset would.
  struct LeaseOffer {
    size_t unread_bytes;
    size_t room_bytes;
    EntropyStream* entropy;
    bool blocks;
  };
  virtual std::optional<LeaseOffer> offer_lease(MutableBytes /*copy*/) { return std::nullopt; }
  virtual void settle_lease(size_t /*read_bytes*/, Bytes /*written*/) {}

 protected:
  ~Leasable() = default;
};

}  // namespace abreast::guest

namespace abreast::guest::leases {

// Before the cores are forked. A lease is recalled by its descriptor, so `find` must give null if
// there is any other way to the file.
void start(Leasable* (*find)(int fd));
void publish_clocks();

// What the running thread is likely to use next. For several cores only.
void expect_nothing();
void expect_read(int fd);
void note_read(int fd);
bool expects_several_reads();

// Leases those to the core, which is about to run the thread.
void grant(size_t core, Thread& thread);
// The core has stopped running it.
void take_stock(size_t core);
// No core runs a thread. One that gave way has the rest of its leases again at its next turn.
void recall_for_cut();

// Does to the sockets what the cores have done to their leases. Says whether there was anything.
bool settle();
bool are_unsettled();

void recall_now(int fd);
inline void recall(int fd) {
  if (machine().has_leases) [[unlikely]] {
    recall_now(fd);
  }
}
void recall_stream(const EntropyStream& stream);

}  // namespace abreast::guest::leases
