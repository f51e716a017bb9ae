// This machine's store, and the image's way to and from it. Without Settings::stores, only
// keep_image_aside() is called.
//
// The store takes every checkpoint that ImagePort captures or installs, and follows a spare's feed.
#pragma once

#include <vector>

#include "protocol/store/logged_input.h"
#include "protocol/store/state.h"

namespace abreast::replica {

class StorePort {
 public:
  virtual ~StorePort() = default;

  // As the methods of store::Store. The node comes round whenever the status has changed.
  virtual void open_store(uint64_t /*lineage*/, const std::vector<uint64_t>& /*ended*/) {}
  virtual const store::Status& store_status() {
    static const store::Status none;
    return none;
  }
  virtual void describe_checkpoint(const store::Manifest& /*manifest*/) {}
  virtual void insist_on_store(bool /*insists*/) {}
  virtual store::Connections take_loaded_connections() { return {}; }

  // Starts a sender that has no link, unless a sender is at work. It lasts until hang_up() or
  // start_sending_image(). The guest's writes stay tracked from one sender or receiver to the next.
  virtual void keep_saving_image() {}
  // Before a link's first checkpoint, with the guest parked: one for the store alone. Leads to
  // kCaptured, unless the sender is ended first.
  virtual void save_image() {}
  // In place of ImagePort::install_image(): the store takes the checkpoint, and the guest doesn't.
  // The guest may be running, and no event follows.
  virtual void keep_image_aside() {}
  // Fills a guest that has never run from the store. Leads to kInstalled or Node::on_link_down().
  virtual void load_image() {}
  // A hint that this machine is about to join one that has nearly its store's checkpoint. The
  // shadow may be filled with that meanwhile, so that most pages cross as hashes.
  virtual void preload_shadow() {}
  // After load_image() and hang_up(): as start_guest(), but when the new guest starts empty, it has
  // the files that the loaded one had. It runs the program that is on the disk now. False if
  // that can't be started: the guest is then of no use.
  virtual bool start_guest_on_files() { return true; }
  // After load_image(), with the guest parked: it becomes the checkpoint again. Leads to the same.
  virtual void rewind_image() {}

  // As append(), status() and take_found() of store::InputRing, which open_store() opens too.
  virtual bool log_input(const store::Stretch& /*stretch*/, Bytes /*entries*/,
                         const store::Position& /*checkpoint*/) {
    return false;
  }
  virtual store::RingStatus ring_status() { return {}; }
  virtual std::optional<store::LoggedInput> take_logged_input(
      const store::Position& /*checkpoint*/) {
    return store::LoggedInput{};
  }
};

}  // namespace abreast::replica
