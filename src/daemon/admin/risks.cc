#include "daemon/admin/risks.h"

namespace abreast::admin {

std::vector<std::string> risks_of(const replica::Status& status) {
  std::vector<std::string> risks;
  if (status.role != "primary" && status.role != "backup") return risks;
  const replica::StorageStatus& storage = status.storage;
  if (!storage.is_on()) risks.emplace_back(kRiskOfNoStorage);
  if (storage.disks_that_count.size() == 1) {
    risks.push_back("Only the disk of " + storage.disks_that_count.front() +
                    " counts. If it is lost, the service can come back only with what a keeper "
                    "holds.");
  }
  if (status.record && status.record->serves_alone) risks.emplace_back(kRiskOfServingAlone);
  return risks;
}

}  // namespace abreast::admin
