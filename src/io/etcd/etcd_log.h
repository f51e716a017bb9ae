// Notices that etcd has been restored from a snapshot since this client last wrote to it.
//
// `etcdctl snapshot restore` keeps the keys and their revisions, and may keep every ID, but it
// begins Raft's log again. In one log each revision takes an entry. So a member that is further on
// by its revision can't have gained fewer entries than revisions, however far it lags.
#pragma once

#include "io/etcd/etcd_messages.h"

namespace abreast::io {

class EtcdLog {
 public:
  bool is_known() const { return known_.has_value(); }
  bool has_begun_again() const { return has_begun_again_; }
  bool was_last_written(const std::string& value) const { return value == written_; }

  void note(const EtcdProgress& progress) {
    if (progress.log_index == 0 || (known_ && progress.revision < known_->revision)) return;
    // A member doesn't read its two numbers at one moment, hence the wide margin.
    has_begun_again_ |= known_ && progress.log_index - (progress.revision - known_->revision) <
                                      known_->log_index / 2;
    known_ = progress;
  }

  // A new `value` may be the repair of a restoration that was noticed in another way.
  // It says whether the log is to be learnt anew.
  bool on_written(const std::string& value) {
    has_begun_again_ = false;
    if (value == written_) return false;
    written_ = value;
    known_.reset();
    return true;
  }

 private:
  std::optional<EtcdProgress> known_;
  std::string written_;
  bool has_begun_again_ = false;
};

}  // namespace abreast::io
