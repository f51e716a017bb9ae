// The backup's side of checkpoints. One is whole when its cut has come on the stream and its memory
// on the image's connection, in either order, and the guest has parked at that cut. Only then is
// the guest touched.
#pragma once

#include "protocol/replica/guest.h"

namespace abreast::replica {

class Installer {
 public:
  // The first three must outlive it. `confirmed` is the checkpoint that the guest has: 0 for
  // none.
  Installer(ImagePort& image, StorePort& store, Guest& guest, uint64_t confirmed)
      : image_(image), store_(store), guest_(guest), confirmed_(confirmed) {}

  // Whether a part of `checkpoint` may come on the stream now.
  bool expects(uint64_t checkpoint) const { return checkpoint == confirmed_ + 1 && !cut_; }
  // Returns false if there are more than any guest has.
  bool add(const Offsets& part);
  void on_cut(const Cut& cut) { cut_ = cut; }
  // Returns false if it is out of turn.
  bool on_arrived(uint64_t checkpoint);

  // The checkpoint's cut, once it is whole.
  std::optional<Cut> whole() const;
  // Begins to install the checkpoint, which must be whole. That needs nothing more from the
  // primary, and must be finished before a takeover, so the checkpoint counts as confirmed.
  // `with_offsets` is called once the guest has the checkpoint's, before its image is touched.
  void install(const std::function<void()>& with_offsets);
  // Likewise, but the guest goes on as it is. `with_changes` is given the primary's offsets that
  // have changed since the last checkpoint.
  void keep_aside(const std::function<void(const std::vector<lockstep::Offset>&)>& with_changes);
  void on_installed() { guest_state_ = GuestState::kSound; }
  bool installing() const { return guest_state_ == GuestState::kBeingOverwritten; }

  uint64_t confirmed() const { return confirmed_; }
  // The latest whose cut has come.
  uint64_t last_cut() const { return confirmed_ + (cut_ ? 1 : 0); }

 private:
  enum class GuestState { kSound, kBeingOverwritten };

  void confirm();

  ImagePort& image_;
  StorePort& store_;
  Guest& guest_;
  uint64_t confirmed_;
  uint64_t arrived_ = confirmed_;
  std::vector<lockstep::Offset> offsets_;
  // How the primary's differ from those of the last install.
  lockstep::Rewriter::Table offsets_aside_ = guest_.rewriter().empty_table();
  std::optional<Cut> cut_;
  GuestState guest_state_ = GuestState::kSound;
};

}  // namespace abreast::replica
