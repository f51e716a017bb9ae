// Stands for the thread that carries the image, on either side, and for the
// connections that it uses. The sender and the receiver are the real ones. It lasts as long as the
// link.
#pragma once

#include "protocol/checkpoint/image_receiver.h"
#include "protocol/checkpoint/image_sender.h"
#include "protocol/checkpoint/no_link.h"
#include "protocol/store/loader.h"
#include "sim/image_link.h"
#include "sim/tracker.h"

namespace abreast::sim {

class Copier final : checkpoint::WorkerPool, checkpoint::ProofChecker {
 public:
  enum class Role {
    kSender,
    kReceiver,
    kSaver,  // a sender with no link
  };

  Copier(World& world, Guest& guest, Tracker& tracker, Role role, uint64_t epoch,
         std::function<void(Parcel)> send);
  // It loads the guest.
  Copier(World& world, Guest& guest, Tracker& tracker, store::Journals& journals,
         const std::optional<store::LoadPlan>& plan);

  bool has_link() const { return has_link_; }
  bool loads() const { return loader_.has_value(); }
  Time next_step() const { return std::max(busy_until_, step_at_); }
  void step();
  std::optional<checkpoint::ImageNews> take_news() { return endpoint().take_news(); }
  void deliver(Parcel parcel);

  void prepare_cut();
  void capture(uint64_t checkpoint);
  void save();
  void review();
  void set_twin_rests(bool rests) {
    sender_ ? sender_->set_twin_rests(rests) : receiver_.value().set_guest_runs(!rests);
  }
  void install();
  void keep_aside();
  void rewind();
  void hand_over() { endpoint().hand_over(); }
  // It becomes the other side's.
  void switch_over(uint64_t epoch);

  checkpoint::ImageSender* sender() { return sender_ ? &*sender_ : nullptr; }
  checkpoint::Effort effort() const;
  size_t stale_bytes() const { return receiver_ ? receiver_->stale_bytes() : 0; }
  // What the guest is bound to become, while a checkpoint is being installed.
  const GuestMemory* installing() const;

 private:
  void start(Role role, uint64_t epoch, bool switched_over);
  checkpoint::ImageEndpoint& endpoint();
  void on_order();
  void count_state();

  void run(size_t pages, const std::function<void(checkpoint::Share)>& job) override;
  bool take(uint64_t first_page, Bytes pages) override;
  void judge(uint64_t checkpoint, bool is_installed) override;

  World& world_;
  Guest& guest_;
  Tracker& tracker_;
  ImageLink link_;
  checkpoint::NoLink no_link_;
  bool has_link_ = false;
  std::optional<store::Loader> loader_;
  std::optional<checkpoint::ImageSender> sender_;
  std::optional<checkpoint::ImageReceiver> receiver_;
  Time step_at_;
  Time busy_until_{};
  bool waits_for_message_ = false;
  uint64_t rests_ = 0;
  uint32_t states_counted_ = 0;
  Buffer proof_;  // of the checkpoint that is arriving, if its sender proves it
};

}  // namespace abreast::sim
