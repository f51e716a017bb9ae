#include "guest/filesystem/log.h"

#include <unistd.h>

#include <boost/container/set.hpp>

#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/core/log_output.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/stored_file.h"

namespace abreast::guest {
namespace {

// The host makes a log a moment later, and only on the machines that are running then.
Immortal<boost::container::set<Digest, std::less<>, heap::Allocator<Digest>>> opened;

class Log final : public StoredFile {
 public:
  Log(Node& node, int flags) : StoredFile(node, flags | O_APPEND) {}

  long write_at(Bytes source, int64_t) override {
    write_to_log(node().origin().path().view(), source);
    return source.size();
  }
  long resize(int64_t) override { return 0; }  // it seems empty already
};

}  // namespace

bool was_opened_as_log(std::string_view path) { return opened->contains(digest_of(path)); }

long open_log(const Place& place, int flags) {
  if ((flags & O_ACCMODE) != O_WRONLY) {
    return refuse("open", "a log can't be read, since each machine has its own", EACCES);
  }
  // The host opens it, since that could wait for the disk. Asking whether it may does not.
  long allowed = kernel(SYS_access, place.path.for_kernel(), W_OK);
  if (allowed == -ENOENT) {
    Path folder = place.path;
    folder.cut_to(folder_of(folder.view()).size());
    allowed = kernel(SYS_access, folder.for_kernel(), W_OK);
  }
  if (allowed < 0) return allowed;
  opened->insert(digest_of(place.path.view()));
  write_to_log(place.path.view(), {});
  return install(new Log(*hold_node(place), flags), flags);
}

}  // namespace abreast::guest
