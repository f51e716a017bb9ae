// Stands for the threads that carry the image, on either side. The deltas and the restorer are the
// real ones. It lasts as long as the link.
#pragma once

#include "memory/restorer.h"
#include "replica/machine.h"
#include "sim/link.h"

namespace abreast::sim {

class Copier {
 public:
  struct Event {
    replica::ImageEvent what;
    uint64_t checkpoint;
  };

  // With `send` it is the primary's, and without it the backup's.
  Copier(World& world, Guest& guest, std::function<void(Parcel)> send);

  Time next_step() const { return std::min(task_at_, round_at_); }
  std::optional<Event> step();

  void prepare_cut() { plan(Task::kPrepare); }
  void capture(uint64_t checkpoint);

  // It becomes the other side's.
  void turn(std::function<void(Parcel)> send);

  bool wants_parcels() const { return !send_ && !image_at_cut_; }
  std::optional<Event> take(const Parcel& parcel);
  void review();
  void install();
  size_t stale_bytes() const { return restorer_.stale_bytes(); }
  // What the guest is bound to become, while a checkpoint is being installed.
  const GuestMemory* installing() const;

 private:
  enum class Task { kNone, kPrepare, kCapture, kReportCapture, kInstall };

  void plan(Task task);
  void send_dirty_pages();
  void finish_install();

  World& world_;
  Guest& guest_;
  std::function<void(Parcel)> send_;
  std::unique_ptr<GuestMemory> shadow_ = std::make_unique<GuestMemory>();
  memory::Image image_;
  memory::Restorer restorer_;

  Task task_ = Task::kNone;
  Time task_at_ = kNever;
  const Duration longest_rest_;
  Time round_at_;
  uint64_t checkpoint_ = 0;
  std::shared_ptr<const GuestMemory> image_at_cut_;
};

}  // namespace abreast::sim
