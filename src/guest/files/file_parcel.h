// Open files on their way through a Unix stream socket, by SCM_RIGHTS.
#pragma once

#include <sys/socket.h>

#include "guest/files/file.h"
#include "guest/threads/thread.h"

namespace abreast::guest {

// It counts as a descriptor of each of its files.
class FileParcel : public heap::Allocated {
 public:
  FileParcel* copy();
  // Lets go of the files, and deletes this. Those may be sockets that hold more parcels.
  void discard();

  // The bytes of the stream that it goes with.
  uint64_t begin = 0;
  uint64_t end = 0;
  ListLink link;

 private:
  friend class ParcelInCall;
  struct Item;

  ~FileParcel() = default;
  void add(File& file);

  Item* first_ = nullptr;
  Item** last_ = &first_;
};

// The parcel that the running thread's call is to send, or has received. What is still here when
// the call ends is discarded.
class ParcelInCall final : public KeptByCall, public heap::Allocated {
 public:
  static ParcelInCall& make();

  // From the message's control data.
  [[nodiscard]] long pack(const msghdr& message);
  // Into `room` bytes of it, as far as they and the descriptors last.
  void unpack(msghdr& message, size_t room, int flags);

  FileParcel* parcel = nullptr;

 private:
  void let_go() override;
};

}  // namespace abreast::guest
