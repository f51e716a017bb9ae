// Decides which files this machine's guests are started from: those on its disk or, for a service
// that is older than an update, the copies that it kept of the earlier ones.
#pragma once

#include <functional>
#include <set>
#include <utility>

#include "io/launch/file_store.h"
#include "io/launch/guest_process.h"
#include "io/launch/update_watch.h"

namespace abreast::daemon {

class GuestOrigin {
 public:
  // The store is in the folder that systemd gives a service for its state.
  GuestOrigin();

  // Ends the guest that is there, starts another, and keeps its files. Throws as GuestProcess does.
  void start(std::optional<launch::GuestProcess>& guest, launch::GuestProcess::Options options);
  // The same, from the set of that name if it is here, and otherwise from the disk, and no other.
  void start_only_from(const std::string& name, std::optional<launch::GuestProcess>& guest,
                       launch::GuestProcess::Options options);
  // Waits until the present guest's set is on the disk. Throws Error if it is not kept.
  void secure_files() const;
  const launch::FileStore& store() const { return store_; }
  // See GuestPort::choose_guest_files().
  bool choose(const std::string& twins_folder);
  // See GuestPort::keeps_other_guest_files().
  bool keeps_other(const std::string& twins_folder) const;
  // See GuestPort::fall_back_on_kept_files().
  bool fall_back();

  // The present guest's files are known, and in the store.
  bool has_kept_files() const { return held_ && !not_kept_; }
  // Whether prune() could remove anything.
  bool has_old_sets() const { return held_ && !store_.old_names(prefix_).empty(); }
  // Removes this server's sets but for the newest few, the present guest's, and those `in_use`. The
  // caller must know that no service needs any other.
  void prune(const std::set<std::string>& in_use = {}) const;

  // The present guest has said something, and so has come to its first park.
  void note_started() {
    if (!std::exchange(has_started_, true)) on_started();
  }

  // The name of the present guest's set, and where it is kept. Nothing if its loader has failed.
  const std::string& name() const { return name_; }
  const std::string& folder() const { return folder_; }
  // Gives sentences for the status. It looks at the disk, and any thread may call it at any time.
  std::function<std::vector<std::string>()> adviser() const;
  const std::shared_ptr<launch::UpdateWatch>& updates() const { return updates_; }

 private:
  void on_started();
  void keep(const launch::GuestFiles& files);

  const launch::FileStore store_;
  std::string prefix_;  // of the names of this server's sets
  std::string chosen_;  // the name of a kept set, or empty for the disk's files

  // These two last until a guest has started.
  bool needs_disks_ = false;     // the service that is wanted has no kept set
  std::set<std::string> tried_;  // the sets that have had their turn

  // Of the present guest.
  std::string name_;
  Descriptor held_;  // its set
  std::string folder_;
  bool is_of_copies_ = false;
  bool has_started_ = false;
  std::optional<std::string> not_kept_;
  std::shared_ptr<launch::UpdateWatch> updates_ = std::make_shared<launch::UpdateWatch>();

  std::string found_outdated_;  // a name. Should the disk give it again, a new start won't help
};

}  // namespace abreast::daemon
