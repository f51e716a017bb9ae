// What a replica and a keeper say to each other about a tail.
//
// Messages may be lost, but those of one *session* that arrive must keep their order. A sender
// numbers its messages, and begins another session when the keeper finds a gap.
#pragma once

#include <deque>
#include <functional>
#include <initializer_list>

#include "protocol/store/holding.h"
#include "protocol/store/segment.h"

namespace abreast::store {

// Any thread may call it. It never blocks.
using Send = std::function<void(const std::string& address, Buffer message)>;

// Entries are sealed in pieces of at most this, so no message has more than 4 MiB.
inline constexpr size_t kMaxPieceBytes = 1 << 20;

struct KeeperHeader {
  enum class Kind : uint64_t {
    // From a sender, in a session.
    kBegin,      // a Beginning, as a Holding the reach that it leads on from, and SentCommits
    kDescribe,   // a piece with the service's description, for later commits
    kEntries,    // the next piece of entries
    kCommit,     // a CommitNote, and the last piece before it
    kPass,       // a Position that the history has come through
    kBeginBase,  // as in a Writer
    kEndBase,
    kPing,
    // From a reader. Each is answered by itself, and may be repeated.
    kSurvey,  // a Holding, of whose reach the keeper is to find the last commit that it has
    kFetch,   // a Cursor in that commit's log, and the same
    // From the keeper.
    kProgress,  // a Progress, and a sentence
    kFound,     // a Mark, the commit's Holding, and a piece as in kDescribe
    kPieces,    // the next Cursor, and entries of the tag kSealed
    kNotFound,  // a sentence
  };

  bool is_for_keeper() const { return kind < Kind::kProgress; }

  Kind kind = Kind::kPing;
  uint64_t session = 0;
  // The bytes of the session's earlier messages. An answer has those of all that were taken. A
  // reader numbers its questions as it likes, and the answer has the same.
  uint64_t sequence = 0;
  Term term;            // the sender's
  uint64_t digest = 0;  // of the same messages, in a sender's. See digest_after()
};

// A sender that is put back with its memory counts to the same numbers again, with other bytes.
// Each piece ends with a tag, so this tells the two apart. A session's first message is left out.
uint64_t digest_after(uint64_t digest, Bytes message);

// What a sender remembers of its commits. Within one epoch, a keeper whose last is not among them
// has proof that the sender has been put back. journal/a-keeper-knows-its-sender.md
class SentCommits {
 public:
  struct Commit {
    Position position;
    uint64_t digest = 0;  // of its session, through its last message
  };

  void add(const Commit& commit);
  // Those before it need no more remembering.
  void note_confirmed(const Position& position);
  // A keeper that has been restarted knows no digest.
  bool has(const Position& position, std::optional<uint64_t> digest) const;

  void append_to(Buffer& message) const;
  static SentCommits take_rest(Reader& reader);

 private:
  Position known_before_;
  std::deque<Commit> commits_;
};

enum class Beginning : uint64_t {
  kWhole,     // a base comes before the first commit
  kContinue,  // the keeper's log must have a commit of the reach
  kAnchored,  // the same if it is whole and has one, and else a new tail
};

struct CommitNote {
  Mark mark;
  Position cleared;  // the keeper's way back begins there
};

struct Progress {
  enum class Verdict : uint64_t {
    kTaken,
    // The session has ended.
    kUnknown,  // to the keeper, or a message is missing
    kNoFit,    // for Beginning::kContinue
    kRefused,
    kFailing,
    kForked,  // the sender has forgotten the keeper's last commit
  };

  Verdict verdict = Verdict::kTaken;
  Position kept;  // the session's last commit that has been synced
  uint64_t kept_is_whole = 0;
  uint64_t began_whole = 0;       // the session's commits need no base
  uint64_t began_with_bytes = 0;  // of the log that it continues
  uint64_t room_bytes = UINT64_MAX;
  uint64_t kept_digest = 0;  // see SentCommits
};

struct Cursor {
  uint64_t segment = 0;  // its index in the log
  uint64_t offset = 0;   // 0 for its start
  Salt log{};  // that of the last segment, which tells this log from others. Zeros at first
  uint64_t done_bytes = 0;
  uint64_t total_bytes = 0;  // the same, at the end
};

Buffer make_message(const KeeperHeader& header, std::initializer_list<Bytes> parts = {});
Bytes bytes_of_text(const std::string& text);

// A piece is a salt, its number under that salt, and a body with its tag, as in a frame.
class Sealer {
 public:
  explicit Sealer(const Key& key) : cipher_(key, salt_) {}
  void append_piece(Bytes body, Buffer& out);

 private:
  Salt salt_ = fresh_salt();
  FrameCipher cipher_;
  uint64_t pieces_ = 0;
};

class Opener {
 public:
  // `key` must outlive it.
  explicit Opener(const Key& key) : key_(key) {}
  // Appends its body. Throws Unusable if it is unsound, or doesn't follow the last of its salt.
  void open_piece(Bytes piece, Buffer& out);

 private:
  const Key& key_;
  Salt salt_{};
  std::optional<FrameCipher> cipher_;
  uint64_t next_ = 0;
};

}  // namespace abreast::store
