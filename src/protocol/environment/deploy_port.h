// How a machine puts a guest of another release in the place of its own. The image stays where it
// is, and only the process changes: see journal/a-deploy-changes-the-process-and-not-the-image.md.
#pragma once

#include "protocol/environment/fingerprint.h"

namespace abreast::replica {

// Something that another thread does. The node comes round when it is over.
struct Work {
  enum State { kUnderWay, kDone, kFailed };

  State state = kUnderWay;
  std::string failure;  // a sentence
};

struct NextGuest {
  Release release;
  // If it is to be a twin: that one's Fingerprint::files, and a machine that has them, if any.
  std::string files;
  std::string source;
  // Or else it is the heir of the present guest, and starts from this machine's disk.
  bool is_heir = false;
  bool drops_store = false;
  // Or, for a state from a disk or a keeper: the other seats, one of which may have those files.
  std::vector<std::string> seats;
};

// What a server that has ended leaves to its heir.
struct Legacy {
  uint32_t stored_sockets = 0;
  uint32_t stored_files = 0;
  uint32_t lost_connections = 0;
  int32_t exit_status = 0;
  uint32_t refused_descriptors = 0;  // by the store
};

// The defaults are those of a machine that can prepare no other guest.
class DeployPort {
 public:
  virtual ~DeployPort() = default;

  // start_guest() keeps it.
  virtual const Release& guest_release() const {
    static const Release none;
    return none;
  }
  // The next start_guest() is of the configuration's command. Says whether that is a change.
  virtual bool forget_release() { return false; }

  // As Fingerprint::files, though this machine may have no copy to give. Empty if they aren't
  // known.
  virtual const std::string& guest_files() const {
    static const std::string none;
    return none;
  }
  // Sees to it that the machine at that address has those sets of files on its disk. It replaces
  // any other such work.
  virtual void give_files(const std::string& /*address*/,
                          const std::vector<std::string>& /*sets*/) {}
  virtual Work giving() { return {Work::kDone}; }

  // Starts a second guest, which parks and waits. It replaces any other such, and lasts until it is
  // used or discarded, or until start_guest().
  virtual void prepare_next_guest(const NextGuest& /*next*/) {}
  virtual Work preparation() { return {Work::kFailed, "This machine cannot deploy."}; }
  virtual void discard_next_guest() {}
  // The rest are only for one whose preparation is done.
  virtual Fingerprint next_fingerprint() { return {}; }
  // It takes the place of the present guest, which is parked, and has the image as that is. Either
  // no image is being received, or install_image() comes next. Any feed ends.
  virtual void take_up_next_guest() {}

  // A trial. From the next capture on the shadow stays as it is, and so do the twin and the disks.
  // Until thaw_shadow() there is neither another capture nor hang_up(), but before start_guest().
  virtual void freeze_shadow() {}
  // In a rehearsal: one on which clients could reach the server as that began, or 0.
  virtual uint16_t listening_port() { return 0; }
  virtual Legacy legacy() { return {}; }
  // The guest is parked, and its server has ended. Once this work is done the guest is the heir, in
  // its first park, and the old one is kept.
  virtual void pass_to_heir() {}
  virtual bool heir_took_store() { return false; }
  // The old guest must be parked, and nothing more is heard of the heir. Once this work is done the
  // old guest is as it was at the capture.
  virtual void roll_back() {}
  virtual Work trial_work() { return {}; }
  // The present guest stays, and the other is ended.
  virtual void thaw_shadow() {}
};

}  // namespace abreast::replica
