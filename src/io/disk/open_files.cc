#include "io/disk/open_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <set>

#include "io/disk/stored_bytes.h"
#include "io/disk/whole_transfers.h"
#include "protocol/store/segment.h"

namespace abreast::disk {
namespace {

namespace fs = std::filesystem;

std::set<std::string> list_segments(const fs::path& folder) {
  std::set<std::string> names;
  std::error_code error;
  for (fs::directory_iterator each(folder, error), end; !error && each != end;
       each.increment(error)) {
    if (store::SegmentName::parse(each->path().filename())) names.insert(each->path().filename());
  }
  if (error) throw Error("Cannot list " + folder.string() + ": " + error.message() + ".");
  return names;
}

}  // namespace

// A segment is removed only once a later one has the commit that makes it needless. So if none has
// come or gone while they were opened, they hold a whole checkpoint. The locks keep them from being
// reused.
OpenFiles OpenFiles::segments_in(const fs::path& folder) {
  for (std::set<std::string> names = list_segments(folder);;) {
    OpenFiles opened;
    for (const std::string& name : names) {
      const fs::path path = folder / name;
      const int fd = open(path.c_str(), O_RDONLY | O_CLOEXEC);
      if (fd < 0 && errno == ENOENT) continue;
      opened.add(name, Descriptor(or_throw(fd, "open " + path.string())), path);
      or_throw(flock(fd, LOCK_SH), "lock " + path.string());
    }
    const std::set<std::string> before = std::exchange(names, list_segments(folder));
    if (names == before) return opened;
  }
}

void OpenFiles::add(const std::string& name, Descriptor file, const fs::path& path) {
  struct stat status {};
  or_throw(fstat(file.get(), &status), "look at " + path.string());
  files_[name] = {std::move(file), path, static_cast<uint64_t>(status.st_size)};
}

std::vector<std::string> OpenFiles::list() {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, file] : files_) names.push_back(name);
  return names;
}

void OpenFiles::append(const std::string& name, Bytes bytes) {
  File& file = find(name);
  write_all(file.descriptor.get(), bytes, file.path);
  file.bytes += bytes.size();
}

void OpenFiles::sync(const std::string& name) {
  const File& file = find(name);
  or_throw(fdatasync(file.descriptor.get()), "sync " + file.path);
  drop_cache(name);
}

void OpenFiles::drop_cache(const std::string& name) {
  posix_fadvise(find(name).descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
}

bool OpenFiles::read(const std::string& name, uint64_t offset, MutableBytes bytes) {
  constexpr uint64_t kForgetEveryBytes = 16 << 20;
  const File& file = find(name);
  if (offset > file.bytes || bytes.size() > file.bytes - offset) return false;
  if (offset / kForgetEveryBytes != (offset + bytes.size()) / kForgetEveryBytes)
    posix_fadvise(file.descriptor.get(), 0, static_cast<off_t>(offset), POSIX_FADV_DONTNEED);
  return read_stored(file.descriptor.get(), offset, bytes, file.path);
}

OpenFiles::File& OpenFiles::find(const std::string& name) {
  const auto found = files_.find(name);
  if (found == files_.end()) throw Error("The segment " + name + " is missing.");
  return found->second;
}

}  // namespace abreast::disk
