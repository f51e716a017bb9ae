// The connections that carry the image, and the messages on them.
//
// Messages go in order over one main stream. Beside it are parallel streams, which have no meaning
// of their own: a message on the main stream says which of them hold the next parts of a delta.
#pragma once

#include <bitset>
#include <initializer_list>
#include <optional>

#include "base/time.h"
#include "protocol/checkpoint/worker_pool.h"

namespace abreast::checkpoint {

// Begins each message on the main stream.
struct ImageHeader {
  enum class Kind : uint64_t {
    kKey,       // the sender's first: the key of the page hashes. `number` names the history that a
                // resync begins, or is the position at a switchover: see shadow_log.h
    kExtents,   // in a resync, the pages that exist. `number` is 1 if more of these follow
    kDelta,     // `number` is the StreamSet that holds the rest of it
    kHashes,    // `number` is the last batch that the primary's guest had finished
    kMisses,    // from the backup, one for each kHashes: the pages that it doesn't have
    kPages,     // one for each kMisses that names any: a delta that replaces them
    kPrepare,   // a hint: a cut is near
    kCaughtUp,  // a hint: the primary has little left. The backup answers alike, once it has too
    kProof,     // when verifying: a stretch of the primary's live image, from page `number`
    kEnd,       // the checkpoint is complete, but for any kPages that is still owed
    kVersion,   // a ShadowVersion. A joiner's first message, and the last of each round of a feed
    kFeedKey,   // in place of kKey: this is a feed, and will never end in a checkpoint
    kAncestor,  // ahead of all that, from a standby: its ShadowLog::agreed(). The sender answers
                // with their common_ancestor(). The standby's kVersion is that, and then the pages
                // that it has changed since
  };

  Kind kind = Kind::kDelta;
  uint64_t epoch = 0;
  uint64_t checkpoint = 0;
  uint64_t number = 0;
  uint64_t resynced_bytes = 0;  // only for the status
};

inline constexpr size_t kParallelStreams = WorkerPool::kMaxWorkers;
using StreamSet = std::bitset<kParallelStreams>;

// No call blocks. Those that flush or receive throw Error once the link has failed.
class ImageLink {
 public:
  virtual ~ImageLink() = default;

  // These queue a copy. Different threads may call the second at once, each for its own stream.
  virtual void send(std::initializer_list<Bytes> message) = 0;
  virtual void send_in_parallel(size_t stream, Bytes part) = 0;
  // A smaller part is quicker on the main stream.
  virtual size_t least_parallel_bytes() const { return 32 << 10; }
  // Lets what is queued leave, as far as there is room. With a window, only until about that much
  // is on its way, and then no event tells when there is room again.
  virtual void flush(std::optional<size_t> window_bytes) = 0;

  // Of all the streams together.
  virtual uint64_t sent_bytes() const = 0;
  virtual size_t unsent_bytes() const = 0;
  virtual size_t undelivered_bytes() = 0;  // also counts what the peer has yet to acknowledge
  virtual size_t bytes_in_flight() {
    return 0;
  }  // those of them that have left, on the main stream
  // Whether that many more bytes on the main stream would have to wait for an ACK.
  virtual bool would_await_window(size_t bytes) = 0;
  virtual Duration least_round_trip() const = 0;

  // The next message of the main stream, valid until the next call.
  virtual std::optional<Bytes> receive() = 0;
  // The next part is on its way in each of these.
  virtual void await_parts(StreamSet streams) = 0;
  // Gives those parts, once they have all come. They are valid until the next await_parts().
  virtual std::optional<std::vector<Bytes>> receive_parts() = 0;
};

}  // namespace abreast::checkpoint
