// The history that a revival at a copy of the arbiter gives up, while it goes on at the other.
//
// Its answers are the price of `--revive`. But each of its connections must get what one server
// would have sent, and its primary must fall silent once it is told, and keep its state.
#pragma once

#include "protocol/membership/record.h"
#include "sim/server.h"
#include "sim/world.h"

namespace abreast::sim {

class GivenUp {
 public:
  explicit GivenUp(World& world) : world_(world) {}

  // Either arbiter holds that record, which has an epoch that the revived machine knew nothing of.
  void on_record(const replica::Record& record);
  const std::optional<replica::Record>& record() const { return record_; }
  // It is that record's primary, or follows that.
  bool has(const Host& host) const;

  void on_frame(const Host& sender, Bytes frame);
  // Some seat's word tells it of a record of that restoration.
  void on_told(const Host& host, uint64_t restoration);
  void before_discarding_state(const Host& host) const;

 private:
  World& world_;
  std::optional<replica::Record> record_;
  std::array<std::optional<Time>, kMaxMachines> told_at_;
};

}  // namespace abreast::sim
