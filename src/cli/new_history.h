// How `abreast restore` and `abreast rewind` put an earlier state in the service's place.
//
// It begins a history of its own, so no disk or replica of the old one can seem later. Until one
// swap of the record the old history is untouched, and from then on the new one is whole.
// journal/an-archive-is-restored-as-a-new-history.md
#pragma once

#include "cli/archives.h"
#include "io/disk/folder.h"

namespace abreast::cli {

// All of it throws Error. Nothing is left of one that is dropped before begin().
class NewHistory {
 public:
  // `config` must outlive it.
  NewHistory(const config::Config& config, replica::ServiceDescription service,
             const store::Mark& mark, std::string reason);
  ~NewHistory();

  // Where the state is to be copied, and as what.
  store::NewLineage target();
  const replica::Record& record() const { return record_; }
  // Ends the histories of `ended`, of which no replica may live. Throws daemon::RecordChanged if
  // etcd no longer has `old`.
  void begin(const std::optional<std::string>& old, const std::deque<replica::Record>& ended);

 private:
  const config::Config& config_;
  replica::ServiceDescription service_;
  store::Mark mark_;
  replica::Record record_;
  const config::Path path_;  // within the store's folder, whose own lock a replica may hold
  disk::Folder staging_;
};

}  // namespace abreast::cli
