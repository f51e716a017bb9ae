#pragma once

#include <optional>

#include "guest/files/file.h"
#include "guest/state_records.h"

namespace abreast::guest::tcp {

// What a client has sent, in order, and the server has not read.
//
// At most one byte is urgent, as in Linux. Its place is the mark, and no read crosses the mark. The
// byte is read with MSG_OOB and left out of the stream, unless the server has set SO_OOBINLINE.
class ReceiveBuffer {
 public:
  size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }
  void append(Bytes bytes) { bytes_.append(bytes); }
  void clear();

  // The byte that follows the buffer's end by `ahead` is urgent. It takes the place of an earlier
  // one, which goes back into the stream unless the server has read up to it.
  void mark_urgent(uint32_t ahead, bool urgent_inline);
  // How many bytes come before the mark.
  std::optional<size_t> mark() const;
  // The urgent byte has been announced, and not been read.
  bool expects_urgent() const { return urgency_ == Urgency::kUnread; }
  bool has_urgent() const { return expects_urgent() && mark_ < size(); }

  // Whether read() would give anything.
  bool readable(bool urgent_inline) const { return size() > hidden_bytes(urgent_inline); }
  // `flags` are those of recv().
  size_t read(Buffers& buffers, int flags, bool urgent_inline);
  // Only if has_urgent().
  size_t read_urgent(Buffers& buffers, int flags);

  const ChunkQueue& bytes() const { return bytes_; }
  // These two are for the mark alone.
  void describe(state::Connection& form) const {
    form.urgent_mark = mark_;
    form.set(state::Connection::kHasUnreadUrgent, urgency_ == Urgency::kUnread);
    form.set(state::Connection::kHasReadUrgent, urgency_ == Urgency::kRead);
  }
  void restore(const state::Connection& form) {
    mark_ = form.urgent_mark;
    if (form.has(state::Connection::kHasUnreadUrgent)) urgency_ = Urgency::kUnread;
    if (form.has(state::Connection::kHasReadUrgent)) urgency_ = Urgency::kRead;
  }

 private:
  enum class Urgency : uint8_t { kNone, kUnread, kRead };

  // The urgent byte, if it is at the front and out of the stream.
  size_t hidden_bytes(bool urgent_inline) const {
    return urgency_ != Urgency::kNone && mark_ == 0 && !urgent_inline && !empty() ? 1 : 0;
  }
  void drop(size_t count);

  [[no_unique_address]] ChunkQueue bytes_;
  uint32_t mark_ = 0;
  Urgency urgency_ = Urgency::kNone;
};

}  // namespace abreast::guest::tcp
