#include "protocol/roles/role.h"

namespace abreast::replica {

Record Replica::eviction(const std::string& reason) const {
  const Record& pair = session.value().record();
  Record next = session.value().with_only(self, reason);
  next.standby = pair.primary == self ? pair.backup.value() : pair.primary;
  return next;
}

}  // namespace abreast::replica
