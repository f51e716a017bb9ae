#include "protocol/store/input_ring.h"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <map>
#include <utility>

#include "base/check.h"

namespace abreast::store {
namespace {

constexpr std::array<uint8_t, 8> kMagic{'A', 'B', 'R', 'E', 'A', 'S', 'T', 'I'};
constexpr uint32_t kRingVersion = 1;
constexpr int kLeastFramesInRing = 4;
constexpr Duration kRetryAfter = 1s;

// No field is believed before the frame's tag is, so every version has this header and this seal.
struct Header {
  std::array<uint8_t, 8> magic = kMagic;
  uint32_t version = kRingVersion;
  uint32_t body_bytes = 0;
  uint64_t lineage = 0;
  Stretch stretch;
  Salt salt{};
  uint64_t place = 0;  // the nonce

  uint64_t frame_bytes() const {
    return (sizeof(Header) + body_bytes + kTagBytes + kBlockBytes - 1) & -kBlockBytes;
  }
};

std::string name_of(uint64_t lineage) { return fmt::format("{:016x}.inputs", lineage); }

struct Found {
  uint64_t last_batch;
  Buffer entries;
};

// By their first batches. Old frames lie between them, some of them half overwritten.
std::map<uint64_t, Found> frames_after(Bytes file, const Key& key, uint64_t lineage,
                                       const Position& checkpoint) {
  std::map<uint64_t, Found> frames;
  for (size_t offset = 0; offset < file.size(); offset += kBlockBytes) {
    Reader reader(file.subspan(offset));
    const std::optional<Header> header = reader.take<Header>();
    if (!header || header->magic != kMagic) continue;
    const Stretch& stretch = header->stretch;
    const std::optional<Bytes> body = reader.take_bytes(header->body_bytes);
    const std::optional<Bytes> tag = reader.take_bytes(kTagBytes);
    if (!body || !tag || header->lineage != lineage || !stretch.run.follows(checkpoint) ||
        stretch.last_batch <= checkpoint.batch) {
      continue;
    }
    Buffer entries(body->begin(), body->end());
    if (!FrameCipher(key, header->salt).open(header->place, bytes_of(*header), entries, *tag))
      continue;
    if (header->version != kRingVersion) throw Error("Another release has written its input log.");
    frames[stretch.first_batch] = {stretch.last_batch, std::move(entries)};
  }
  return frames;
}

}  // namespace

// Each frame was synced before the next was written, so only the last can be missing by right.
LoggedInput read_logged_input(RingDisk& disk, const Key& key, uint64_t lineage,
                              const Position& checkpoint) {
  LoggedInput input;
  try {
    uint64_t next = checkpoint.batch + 1;
    const auto frames = frames_after(disk.read(name_of(lineage)), key, lineage, checkpoint);
    if (!frames.empty()) input.last_batch = frames.rbegin()->second.last_batch;
    for (const auto& [first, frame] : frames) {
      if (first > next) throw Error(fmt::format("Its input log lacks batch {}.", next));
      append(input.entries, frame.entries);
      next = frame.last_batch + 1;
    }
  } catch (const Error& error) {
    input.damage = error.what();
  }
  return input;
}

InputRing::InputRing(RingDisk& disk, const Key& key, uint64_t bytes, std::function<void()> on_work)
    : disk_(disk), key_(key), ring_bytes_(bytes), on_work_(std::move(on_work)) {}

InputRing::~InputRing() { OPENSSL_cleanse(key_.data(), key_.size()); }

void InputRing::open(uint64_t lineage, std::vector<uint64_t> ended) {
  {
    const std::lock_guard lock(mutex_);
    opening_ = {lineage, std::move(ended)};
    wanted_.reset();
    was_asked_ = false;
    found_.reset();
    queued_.entries.clear();
    status_.synced = {};
  }
  on_work_();
}

std::optional<LoggedInput> InputRing::take_found(const Position& checkpoint) {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(was_asked_, true)) return std::exchange(found_, std::nullopt);
    wanted_ = checkpoint;
  }
  on_work_();
  return std::nullopt;
}

bool InputRing::append(const Stretch& stretch, Bytes entries, const Position& checkpoint) {
  std::unique_lock lock(mutex_);
  // Nothing leaves by a run that has ended.
  if (queued_.stretch.run != stretch.run) queued_.entries.clear();
  if (lost_ == stretch.run ||
      queued_.entries.size() + entries.size() > ring_bytes_ / kLeastFramesInRing) {
    return false;
  }
  const bool is_first = queued_.entries.empty();
  if (is_first) queued_.stretch = stretch;
  queued_.stretch.last_batch = stretch.last_batch;
  queued_.checkpoint = checkpoint;
  abreast::append(queued_.entries, entries);
  status_.has_unsynced = true;
  lock.unlock();
  if (is_first) on_work_();
  return true;
}

RingStatus InputRing::status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

bool InputRing::step(Time now) {
  std::unique_lock lock(mutex_);
  if (const std::optional<Opening> opening = std::exchange(opening_, std::nullopt)) {
    lock.unlock();
    open_now(*opening);
  } else if (const std::optional<Position> checkpoint = std::exchange(wanted_, std::nullopt)) {
    lock.unlock();
    LoggedInput found = read_logged_input(disk_, key_, lineage_, *checkpoint);
    lock.lock();
    if (!opening_) found_ = std::move(found);
  } else if (queued_.entries.empty() || lost_ == queued_.stretch.run) {
    status_.has_unsynced = false;
    return false;
  } else {
    writing_.entries.clear();
    std::swap(writing_, queued_);
    lock.unlock();
    const uint64_t bytes = write(writing_, now);
    lock.lock();
    status_.written_bytes += bytes;
    if (bytes == 0) lost_ = writing_.stretch.run;
    if (bytes != 0 && !opening_) status_.synced = writing_.stretch;
    status_.has_unsynced = !queued_.entries.empty() && lost_ != queued_.stretch.run;
  }
  return true;
}

void InputRing::open_now(const Opening& opening) {
  lineage_ = opening.lineage;
  cipher_.reset();
  needed_.clear();
  try {
    for (const uint64_t ended : opening.ended) {
      if (ended != lineage_) disk_.remove(name_of(ended));
    }
  } catch (const Error&) {  // The next open() tries again.
  }
}

// A failure costs only time, since output then waits for checkpoints. The store tells of the disk.
uint64_t InputRing::write(const Frame& frame, Time now) {
  Header header{.body_bytes = static_cast<uint32_t>(frame.entries.size()),
                .lineage = lineage_,
                .stretch = frame.stretch};
  const std::optional<uint64_t> place = find_room(header.frame_bytes(), frame.checkpoint);
  if (!place || now < retry_at_) return 0;
  try {
    if (!cipher_) {
      disk_.open(name_of(lineage_), ring_bytes_);
      ABREAST_CHECK(RAND_bytes(salt_.data(), salt_.size()) == 1);
      cipher_.emplace(key_, salt_);
    }
    header.salt = salt_;
    header.place = *place;
    head_ = *place + header.frame_bytes();
    sealed_.assign(header.frame_bytes(), 0);
    cipher_->seal(*place, bytes_of(header), frame.entries,
                  copy_bytes(bytes_of(header), sealed_.data()));
    needed_.push_back({frame.stretch.run.at(frame.stretch.last_batch), *place});
    disk_.write(*place % ring_bytes_, sealed_);
    disk_.sync();
    return sealed_.size();
  } catch (const Error&) {
    cipher_.reset();
    retry_at_ = now + kRetryAfter;
    return 0;
  }
}

// No frame wraps.
std::optional<uint64_t> InputRing::find_room(uint64_t bytes, const Position& checkpoint) {
  while (!needed_.empty() && needed_.front().last <= checkpoint) needed_.pop_front();
  const uint64_t left = ring_bytes_ - head_ % ring_bytes_;
  const uint64_t place = bytes > left ? head_ + left : head_;
  const bool fits = needed_.empty() || place + bytes <= needed_.front().place + ring_bytes_;
  return fits ? std::optional(place) : std::nullopt;
}

}  // namespace abreast::store
