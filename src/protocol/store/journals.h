// The sink of a replica's shadow. It gives each checkpoint to the machine's own store, if there is
// one, and to a keeper while one is wanted. It lasts as long as the guest.
#pragma once

#include "protocol/checkpoint/tracker.h"
#include "protocol/store/journal.h"
#include "protocol/store/keeping.h"
#include "protocol/store/trail.h"

namespace abreast::store {

class Journals final : public checkpoint::Sink {
 public:
  // Both must outlive it. It makes itself the tracker's sink.
  Journals(Keeping& keeping, checkpoint::Tracker& tracker);

  // These two are for the node's thread, while no other drives it.
  // Its guest has ended. The next Journals of the same shadow take the way back up.
  void leave_shadow();
  // The shadow is being made zeros.
  void forget_shadow();

  const Trail& trail() const { return trail_; }
  Bytes shadow() const { return tracker_.image().shadow; }

  // For a Loader.
  Keeping& keeping() { return keeping_; }
  Journal* own() { return own_ ? &*own_ : nullptr; }  // with storage
  // As Trail::go_back().
  std::optional<Trail::Return> go_back(const Reach& reach);
  struct Loaded {
    Position commit;
    Connections connections;
    // These only if a keeper had the commit.
    std::string keeper;
    std::optional<std::string> description;
    std::optional<Trail::Changes> anchor;
  };
  void on_loaded(Loaded loaded);

  bool writes() const override { return own_ || tail_; }
  checkpoint::OldLines* old_lines() override { return trail_.old_lines(); }
  void break_off(bool is_fed) override;
  void keep_only(const checkpoint::Extents& extents) override;
  void note(checkpoint::PageNumber page, checkpoint::LineMask lines,
            std::span<const checkpoint::WordMask> words) override;
  void commit() override;
  bool holds_shadow() const override;
  Time step(Time now) override;

 private:
  void follow_sender();
  void begin_tail(uint64_t log);
  void tend_tail();
  void fit_tail_in_room(const Progress& progress);
  void tend_trail();

  Keeping& keeping_;
  TailSender& sender_ = keeping_.sender();
  checkpoint::Tracker& tracker_;
  std::optional<Journal> own_;
  Trail trail_;
  uint64_t lineage_ = keeping_.pins().lineage;
  bool knows_shadow_ = false;
  bool last_mark_is_described_ = false;  // so a keeper can be given it
  Time tend_at_{};

  std::optional<Journal> tail_;
  uint64_t tail_log_ = 0;
  bool has_heard_keeper_ = false;  // in that log's session
  uint64_t first_tail_bytes_ = 0;  // that it had sent when its first commit was kept
  bool wants_checkpoint_ = false;
};

}  // namespace abreast::store
