// Fills a guest that has never run with the checkpoint that its store has found.
//
// It tells of kInstalled, or of a failure, after which the guest is of no use. Its steps wait for
// the disk.
#pragma once

#include "protocol/checkpoint/image_endpoint.h"
#include "protocol/store/journal.h"
#include "protocol/store/log_reader.h"

namespace abreast::store {

class Loader final : public checkpoint::ImageEndpoint {
 public:
  // `journal` must be new, and the tracker's. It and `store` must outlive the loader.
  Loader(Setup setup, Store& store, Journal& journal);

  Wait step(Time now) override;
  void hand_over() override;
  // After kInstalled, with the guest parked: undoes all that it has done since, and tells of
  // kInstalled again.
  void rewind() { state_ = State::kRewinding; }

 private:
  enum class State { kStarting, kReading, kInstalling, kInstalled, kRewinding, kFailed };

  void start();
  void begin_install();
  void install_part();
  void undo_writes();

  Store& store_;
  Journal& journal_;
  const checkpoint::Image image_ = tracker_.image();
  LogReader log_{store_, image_.shadow, setup_.pool};
  State state_ = State::kStarting;
  checkpoint::Extents extents_;
  checkpoint::PageList to_install_;
  size_t installed_ = 0;
};

}  // namespace abreast::store
