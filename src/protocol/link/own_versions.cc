#include "protocol/link/own_versions.h"

#include "protocol/link/messages.h"
#include "protocol/store/segment.h"

namespace abreast::replica {

LinkVersions own_link_versions() {
  // From 0.2.0 on, `oldest` is the previous release's kLinkVersion.
  return {.oldest = kLinkVersion, .newest = kLinkVersion};
}

Versions own_versions(std::string interface) {
  return {ABREAST_VERSION, own_link_versions(), store::kFormatVersion, std::move(interface)};
}

}  // namespace abreast::replica
