// Reads one commit from a keeper: what it is, and then the entries that lead to it.
#pragma once

#include <mutex>

#include "base/time.h"
#include "protocol/store/keeper_messages.h"

namespace abreast::store {

// Any thread may call it, and one at a time polls it.
class KeeperReader {
 public:
  // `key` must outlive it.
  KeeperReader(const Key& key, Send send) : key_(key), send_(std::move(send)) {}

  // Ends the last reading, and begins one of the last commit of `wanted` that the keeper has. That
  // must be whole if `wanted` is.
  void begin(const std::string& address, uint64_t lineage, const Holding& wanted);
  void deliver(const KeeperHeader& header, Bytes body);

  // These two ask, and ask again. They give nothing until an answer has come, and throw Error if
  // the keeper lacks the commit or it is unsound.
  struct Commit {
    Found found;
    Holding holding;
  };
  std::optional<Commit> poll_commit(Time now);
  // After that: the next whole entries, which last until the next call.
  std::optional<Bytes> poll_entries(Time now);
  // Only for the thread that polls.
  bool is_done() const {
    return cursor_.total_bytes != 0 && cursor_.done_bytes == cursor_.total_bytes;
  }
  const Cursor& cursor() const { return cursor_; }

 private:
  std::optional<Buffer> take_answer(KeeperHeader::Kind question, KeeperHeader::Kind expected,
                                    Time now);

  const Key& key_;
  const Send send_;

  std::mutex mutex_;
  std::string address_;
  KeeperHeader question_;
  Holding wanted_;
  std::optional<std::pair<KeeperHeader::Kind, Buffer>> answer_;
  Time ask_at_{};
  Duration patience_{};

  Cursor cursor_;
  std::optional<Opener> opener_;
  Buffer entries_;
  size_t given_bytes_ = 0;  // of those
};

}  // namespace abreast::store
