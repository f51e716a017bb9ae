#include "io/launch/runtime_interface.h"

#include <algorithm>

#include "guest/control.h"
#include "io/launch/old_runtimes/old_runtimes.h"

namespace abreast::launch {

std::set<std::string> hosted_interfaces() {
  std::set<std::string> all{GUEST_INTERFACE};
  for (const Runtime& each : old_runtimes()) all.emplace(each.interface);
  return all;
}

std::string interface_of(const GuestFile& runtime) {
  constexpr std::string_view kMark = "guest interface ";
  std::string_view text(reinterpret_cast<const char*>(runtime.bytes().data()),
                        runtime.bytes().size());
  const size_t at = text.find(kMark);
  if (at == text.npos) return "";
  text.remove_prefix(at + kMark.size());
  return std::string(text.substr(0, text.find('\0')));
}

std::string interface_of(const GuestFiles& files) {
  const std::string path = "/proc/self/fd/" + std::to_string(guest::kRuntimeFd);
  const auto runtime = std::ranges::find(files, path, &GuestFile::path);
  return runtime == files.end() ? "" : interface_of(*runtime);
}

}  // namespace abreast::launch
