// This machine's store, and the image's way to and from it. Only if Settings::stores is any of this
// called.
//
// The store takes every checkpoint that ImagePort captures or installs, and follows a spare's feed.
#pragma once

#include <vector>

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
  // After that and hang_up(): as start_guest(), but when the new guest starts empty, it has the
  // files that the loaded one had. It runs the program that is on the disk now.
  virtual void start_guest_on_files() {}
};

}  // namespace abreast::replica
