#pragma once

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "base/error.h"

namespace abreast::doctor {

// For as long as it lasts, this thread uses no capability that the packaged service lacks. So what
// works only for root is not reported to work.
class ServicePrivileges {
 public:
  ServicePrivileges() {
    or_throw(syscall(SYS_capget, &header_, own_.data()), "read its own capabilities");
    Sets fewer = own_;
    for (auto& set : fewer) set.effective = 0;
    for (int each : {ABREAST_SERVICE_CAPABILITIES}) {
      fewer[CAP_TO_INDEX(each)].effective |= own_[CAP_TO_INDEX(each)].effective & CAP_TO_MASK(each);
    }
    or_throw(syscall(SYS_capset, &header_, fewer.data()), "take the service's capabilities");
  }
  ServicePrivileges(const ServicePrivileges&) = delete;
  ~ServicePrivileges() { syscall(SYS_capset, &header_, own_.data()); }

 private:
  using Sets = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

  __user_cap_header_struct header_{_LINUX_CAPABILITY_VERSION_3, 0};
  Sets own_{};
};

}  // namespace abreast::doctor
