// Which seat keeps the primary's commits. A wrong choice only holds output up.
#pragma once

#include <span>

#include "protocol/seats/seats.h"

namespace abreast::replica {

// It could keep now, and means to stay.
bool is_fit(const OtherSeat& seat);

class KeeperChoice {
 public:
  // Both must outlive it.
  KeeperChoice(KeeperPort& port, const Clocks& clocks) : port_(port), clocks_(clocks) {}
  ~KeeperChoice() { stop(); }

  // Call it in each round in which a keeper is wanted. `last_cut` is a batch.
  void advance(const Record& record, std::span<const OtherSeat> seats, uint64_t last_cut,
               bool must_store);
  void stop();

  const std::string& name() const { return name_; }  // or nothing
  bool is_on() const { return !name_.empty(); }
  // It takes commits, or has yet to say.
  bool stands_in() const { return is_on() && is_heard_ && !is_troubled(); }
  // The last commit of the record's epoch that it has synced, or 0. It counts only once the record
  // says that the seat keeps, since that is what makes a cold start wait for it.
  uint64_t kept() const { return is_named_ ? kept_ : 0; }
  const store::KeptStatus& status() const { return status_; }
  bool wants_checkpoint() const { return is_on() && (lacks_cut_ || status_.wants_checkpoint); }

 private:
  bool is_troubled() const { return status_.state > store::KeptStatus::State::kKeeping; }
  void watch(uint64_t last_cut);
  bool stands_still() const;
  void start(const OtherSeat& seat, const Record& record, uint64_t last_cut);

  KeeperPort& port_;
  const Clocks& clocks_;
  std::string name_;
  uint64_t seat_id_ = 0;
  bool is_named_ = false;
  store::Term term_;
  store::KeptStatus status_;
  uint64_t kept_ = 0;
  uint64_t cut_before_ = 0;  // the last that the keeper may not get
  bool lacks_cut_ = false;
  bool is_heard_ = false;
  Time moved_at_{};  // by the awake clock
  int changes_in_vain_ = 0;
};

}  // namespace abreast::replica
