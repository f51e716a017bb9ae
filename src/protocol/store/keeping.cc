#include "protocol/store/keeping.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <utility>

namespace abreast::store {

using Kind = KeeperHeader::Kind;

constexpr Duration kRepeatSurveyWithin = 50ms;

Keeping::Keeping(Setup setup)
    : setup_(std::move(setup)),
      keeper_({setup_.promise_disk, setup_.log_disk, setup_.room_bytes, setup_.tuning, send_,
               setup_.wake_keeper}) {
  if (setup_.store != nullptr) setup_.store->keep_way_back();
}

Keeping::~Keeping() { OPENSSL_cleanse(setup_.key.data(), setup_.key.size()); }

void Keeping::write_promise(const Promise& promise) {
  keeper_.write_promise(promise);
  follow_lineage(promise.term.lineage);
}

// Another service's commits have the same positions.
void Keeping::follow_lineage(uint64_t lineage) {
  std::unique_lock lock(mutex_);
  if (std::exchange(pins_.lineage, lineage) == lineage) return;
  lock.unlock();
  forget_left_shadow();
}

void Keeping::forget_left_shadow() {
  if (take_left_shadow()) publish_trail({}, std::nullopt);
}

const KeeperStatus& Keeping::keeper_status() {
  if (const uint64_t changes = keeper_.changes();
      std::exchange(keeper_changes_, changes) != changes)
    keeper_status_ = keeper_.status();
  return keeper_status_;
}

void Keeping::pin_cleared(const Position& commit) {
  if (setup_.store != nullptr) setup_.store->pin_cleared(commit);
  sender_.pin_cleared(commit);
  const std::lock_guard lock(mutex_);
  pins_.cleared = commit;
}

void Keeping::pin_anchor(const Position& commit) {
  const std::lock_guard lock(mutex_);
  pins_.anchor = commit;
}

KeptStatus Keeping::kept_status() const {
  KeptStatus status = sender_.status();
  const std::lock_guard lock(mutex_);
  status.bytes_since_anchor = bytes_since_anchor_;
  status.image_bytes = image_bytes_;
  return status;
}

std::vector<Position> Keeping::way_back() const {
  const std::lock_guard lock(mutex_);
  return way_back_;
}

bool Keeping::shadow_fits(const Holding& tail) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(way_back_, [&](const Position& each) { return tail.reach.has(each); });
}

void Keeping::survey_keeper(const std::string& address, const Holding& holding) {
  const Question question{address, {holding.is_whole, Reach::only(holding.last())}};
  {
    const std::lock_guard lock(mutex_);
    if (question_ == question && (is_asking_ || (found_ && found_->condition == Condition::kWhole)))
      return;
    if (std::exchange(question_, question) != question) found_.reset();
    is_asking_ = true;
  }
  setup_.wake_sender();
}

std::optional<Found> Keeping::keeper_found() const {
  const std::lock_guard lock(mutex_);
  return found_;
}

// A joiner has checkpoints before it has a seat, and so before its first promise.
void Keeping::describe_checkpoint(const Manifest& manifest) {
  if (manifest.lineage != 0) follow_lineage(manifest.lineage);
  if (setup_.store != nullptr) setup_.store->describe(manifest);
  sender_.describe(manifest);
}

Connections Keeping::take_loaded_connections() {
  const std::lock_guard lock(mutex_);
  return std::exchange(loaded_, {});
}

void Keeping::keep_loaded_connections(Connections connections) {
  const std::lock_guard lock(mutex_);
  loaded_ = std::move(connections);
}

void Keeping::send(const std::string& address, Buffer message) {
  address == setup_.own_address ? deliver(address, std::move(message))
                                : setup_.send(address, std::move(message));
}

void Keeping::deliver(const std::string& from, Buffer message) {
  Reader reader(message);
  const std::optional<KeeperHeader> header = reader.take<KeeperHeader>();
  if (!header) return;
  if (header->is_for_keeper()) return keeper_.deliver(from, std::move(message));
  if (header->kind == Kind::kProgress) {
    sender_.deliver(*header, reader.rest());
    return setup_.wake_node();
  }
  reader_.deliver(*header, reader.rest());
  surveyor_.deliver(*header, reader.rest());
  setup_.wake_sender();
}

Time Keeping::step_keeper(Time now) {
  const uint64_t changes = keeper_.changes();
  const Time next = keeper_.step(now);
  if (keeper_.changes() != changes) setup_.wake_node();
  return next;
}

Time Keeping::step_sender(Time now) { return std::min(sender_.step(now), advance_survey(now)); }

uint64_t Keeping::lineage() const {
  return keeper_.status().promise.value_or(Promise{}).term.lineage;
}

Time Keeping::advance_survey(Time now) {
  std::unique_lock lock(mutex_);
  if (!is_asking_) return Time::max();
  const Question question = question_;
  if (found_ && now < ask_again_at_) return ask_again_at_;
  lock.unlock();
  if (std::exchange(asked_, question) != question)
    surveyor_.begin(question.first, lineage(), question.second);
  Found found;
  try {
    const std::optional<KeeperReader::Commit> commit = surveyor_.poll_commit(now);
    if (!commit) return now + kRepeatSurveyWithin;
    found = commit->found;
  } catch (const Unusable& error) {
    found = {error.condition, error.what()};
  } catch (const Error& error) {
    found = {Condition::kEmpty, error.what()};
  }
  asked_.reset();
  ask_again_at_ = now + kRepeatSurveyWithin;
  lock.lock();
  if (question_ != question) return now;
  is_asking_ = false;
  found_ = std::move(found);
  lock.unlock();
  setup_.wake_node();
  return now;
}

KeeperReader& Keeping::begin_reading(const std::string& address, const Holding& wanted) {
  reader_.begin(address, lineage(), wanted);
  return reader_;
}

Keeping::Pins Keeping::pins() const {
  const std::lock_guard lock(mutex_);
  return pins_;
}

void Keeping::forget_pins() {
  const std::lock_guard lock(mutex_);
  pins_.cleared = pins_.anchor = {};
}

void Keeping::publish_trail(std::vector<Position> way_back,
                            std::optional<uint64_t> bytes_since_anchor) {
  const std::lock_guard lock(mutex_);
  way_back_ = std::move(way_back);
  bytes_since_anchor_ = bytes_since_anchor;
}

}  // namespace abreast::store
