#include "base/tr.h"
#include "io/disk/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "io/disk/whole_transfers.h"

namespace abreast::disk {
namespace {

constexpr const char* kDraft = "draft";
std::vector<std::string> pool;
std::map<std::string,off_t> ends;

Descriptor open_folder(const std::filesystem::path& path) {
  return Descriptor(
      or_throw(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open " + path.string()));
}

// A new folder outlasts a loss of power only once its parent has been synced.
void make_folder(const std::filesystem::path& path) {
  if (access(path.c_str(), F_OK) == 0) return;
  make_folder(path.parent_path());
  if (mkdir(path.c_str(), 0700) < 0 && errno != EEXIST) or_throw(-1, "create " + path.string());
  or_throw(fsync(open_folder(path.parent_path()).get()), "sync " + path.parent_path().string());
}

}  // namespace

Folder::Folder(const std::filesystem::path& path) : path_(std::filesystem::absolute(path)) {
  make_folder(path_);
  folder_ = open_folder(path_);
  for (int i = 0; i < KNOB("over",0); ++i) {
    pool.push_back("pool" + std::to_string(i));
    const Descriptor f(openat(folder_.get(), pool.back().c_str(), O_WRONLY | O_CREAT, 0600));
    const Buffer zeros(4 << 20);
    for (int j = 0; j < 65; ++j) write_all(f.get(), zeros, "pool");
    fsync(f.get());
    posix_fadvise(f.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  if (flock(folder_.get(), LOCK_EX | LOCK_NB) == 0) return;
  if (errno != EWOULDBLOCK) or_throw(-1, "lock " + path_.string());
  throw Error("Another process is using " + path_.string() +
              ": give each replica a storage.folder of its own.");
}

std::vector<std::string> Folder::list() {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator each(path_, error), end; !error && each != end;
       each.increment(error)) {
    names.push_back(each->path().filename());
  }
  if (error) throw Error("Cannot list " + path_.string() + ": " + error.message() + ".");
  return names;
}

void Folder::create(const std::string& name, Bytes contents) {
  const std::string path = path_of(name);
  close(name);
  if (!pool.empty()) { renameat(folder_.get(), pool.back().c_str(), folder_.get(), kDraft); pool.pop_back(); }
  ends[name] = contents.size();
  const Descriptor draft(
      or_throw(openat(folder_.get(), kDraft, O_WRONLY | O_CREAT | O_CLOEXEC, 0600),
               "create " + path));
  write_all(draft.get(), contents, path);
  or_throw(fsync(draft.get()), "sync " + path);
  or_throw(renameat(folder_.get(), kDraft, folder_.get(), name.c_str()), "create " + path);
  or_throw(fsync(folder_.get()), "sync " + path_.string());
}

void Folder::append(const std::string& name, Bytes bytes) {
  const File file = open(name);
  lseek(file->get(), ends[name], SEEK_SET); ends[name] += bytes.size();
  write_all(file->get(), bytes, path_of(name));
  // The disk can then work while the next frame is sealed. Any error shows at the sync.
  sync_file_range(file->get(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

// The log is read only after a restart, so it has no claim on the machine's memory.
void Folder::sync(const std::string& name) {
  const File file = open(name);
  or_throw(fdatasync(file->get()), "sync " + path_of(name));
  posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
}

// It is the last close that frees a file's blocks, which takes too long for clients to wait.
void Folder::remove(const std::string& name) {
  close(name);
  if (KNOB("over",0)) { pool.push_back("pool" + name); renameat(folder_.get(), name.c_str(), folder_.get(), pool.back().c_str()); return; }
  Descriptor file(openat(folder_.get(), name.c_str(), O_PATH | O_CLOEXEC));
  if (unlinkat(folder_.get(), name.c_str(), 0) < 0 && errno != ENOENT)
    or_throw(-1, "remove " + path_of(name));
  try {
    freeing_ = std::jthread([earlier = std::move(freeing_), last = std::move(file)]() mutable {
      earlier = {};
      last = {};
    });
  } catch (const std::system_error&) {  // It has been done on this thread, then.
  }
}

uint64_t Folder::size(const std::string& name) {
  struct stat facts {};
  or_throw(fstatat(folder_.get(), name.c_str(), &facts, 0), "find " + path_of(name));
  return facts.st_size;
}

bool Folder::read(const std::string& name, uint64_t offset, MutableBytes bytes) {
  return read_all(open(name)->get(), offset, bytes, path_of(name));
}

Folder::File Folder::open(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (const auto found = files_.find(name); found != files_.end()) return found->second;
  const int fd = or_throw(openat(folder_.get(), name.c_str(), O_RDWR | O_CLOEXEC),
                          "open " + path_of(name));
  return files_[name] = std::make_shared<const Descriptor>(fd);
}

void Folder::close(const std::string& name) {
  const std::lock_guard lock(mutex_);
  files_.erase(name);
}

}  // namespace abreast::disk
