// What an operator's command makes of the machines' words, when none has a state in memory and the
// service does not come back by itself. journal/three-seats.md
#pragma once

#include "protocol/membership/testimony.h"

namespace abreast::replica {

class Revival {
 public:
  // `remembered` are all records that the arbiter or this machine's disk tells of. `witnesses` are
  // the words of all machines that answer.
  Revival(const std::vector<Record>& remembered, std::vector<Testimony> witnesses);

  // The latest that anybody knows, unless its service has never run.
  const std::optional<Record>& record() const { return latest_; }
  // The rest is only for when there is one. These give null if there is no such machine.
  const Testimony* recovering() const;
  const Testimony* undecided() const;
  const Testimony* furthest() const;  // which could bring back the latest state
  // The record's machines that have not answered, by their names.
  std::vector<std::string> silent() const;
  // All of the record's holders have answered, and the furthest has all that any knows to have been
  // cleared. So only a silent seat could show that the state is old.
  bool lacks_only_bystanders() const;
  // From which the furthest then brings the service back, with its connections.
  Record without_silent() const;
  // From which the furthest revives the service.
  Record revived() const;

 private:
  bool knows_history(const Testimony& witness) const;

  const std::vector<Testimony> witnesses_;
  std::optional<Record> latest_;
};

}  // namespace abreast::replica
