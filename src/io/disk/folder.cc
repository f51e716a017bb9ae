#include "io/disk/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/check.h"
#include "base/sync.h"
#include "io/disk/abandoned.h"
#include "io/disk/still_named.h"
#include "io/disk/stored_bytes.h"
#include "io/disk/whole_transfers.h"

namespace abreast::disk {
namespace {

constexpr const char* kDraft = "draft";

class InUse : public Error {
 public:
  using Error::Error;
};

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

Descriptor lock_folder(const std::filesystem::path& path) {
  make_folder(path);
  Descriptor folder = open_folder(path);
  if (flock(folder.get(), LOCK_EX | LOCK_NB) == 0) return folder;
  if (errno != EWOULDBLOCK) or_throw(-1, "lock " + path.string());
  throw InUse("Another process is using " + path.string() +
              ": give each replica a storage.folder of its own.");
}

std::vector<std::string> names_in(const std::filesystem::path& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator each(path, error), end; !error && each != end;
       each.increment(error)) {
    names.push_back(each->path().filename());
  }
  if (error) throw Error("Cannot list " + path.string() + ": " + error.message() + ".");
  return names;
}

}  // namespace

Folder::Folder(const std::filesystem::path& path) : path_(std::filesystem::absolute(path)) {
  attach();
}

Folder::Folder(const std::filesystem::path& path, MayBeFailing)
    : path_(std::filesystem::absolute(path)) {
  try {
    attach();
  } catch (const InUse&) {
    throw;
  } catch (const Error&) {  // list() will tell.
  }
}

void Folder::attach() {
  Descriptor folder = lock_folder(path_);
  remove_if_abandoned(path_ / kStagingFolder);
  blanks_.emplace(folder.get(), names_in(path_));
  const std::lock_guard lock(mutex_);
  folder_ = std::move(folder);
  files_.clear();
}

// The state may be in memory alone now, so the store must be able to go on in a new folder.
void Folder::check_place() {
  if (is_still_named(folder_, path_)) return;
  attach();
  throw removed_while_in_use(path_);
}

std::vector<std::string> Folder::list() {
  if (!blanks_ || !is_still_named(folder_, path_)) attach();
  std::vector<std::string> names = names_in(path_);
  std::erase_if(names, Blanks::is_blank);
  return names;
}

void Folder::create(const std::string& name, Bytes contents) {
  const std::string path = path_of(name);
  last_created_.reset();
  close_all();
  check_place();
  const std::optional<std::string> blank = blanks_.value().take();
  // If anything fails from here on, the next draft takes its room.
  const bool has_blank =
      blank && renameat(folder_.get(), blank->c_str(), folder_.get(), kDraft) == 0;
  const int flags = O_RDWR | O_CLOEXEC | (has_blank ? 0 : O_CREAT | O_TRUNC);
  Descriptor draft(or_throw(openat(folder_.get(), kDraft, flags, 0600), "create " + path));
  write_all(draft.get(), contents, path);
  or_throw(fdatasync(draft.get()), "sync " + path);
  const Descriptor replaced = hold_blocks(path);
  or_throw(renameat(folder_.get(), kDraft, folder_.get(), name.c_str()), "create " + path);
  or_throw(fsync(folder_.get()), "sync " + path_.string());
  last_created_.emplace(std::move(draft), path);
}

void Folder::append(const std::string& name, Bytes bytes) {
  ABREAST_CHECK(is_last_created(name));
  last_created_.value().append(bytes);
}

void Folder::sync(const std::string& name) {
  if (!is_last_created(name)) return sync_file(*open(name), path_of(name));
  Appender& last = last_created_.value();
  last.write_gathered();
  sync_file(last.file(), last.path());
}

void Folder::sync_file(const Descriptor& file, const std::string& path) {
  or_throw(fdatasync(file.get()), "sync " + path);
  if (is_still_named(file, path)) return;
  check_place();
  throw removed_while_in_use(path);
}

bool Folder::is_last_created(const std::string& name) const {
  return last_created_ && last_created_->path() == path_of(name);
}

// No later sync may bring a commit to the disk that a survey has not seen.
void Folder::drop_cache(const std::string& name) {
  if (is_last_created(name)) last_created_.value().write_behind();
  posix_fadvise(open(name)->get(), 0, 0, POSIX_FADV_DONTNEED);
}

// To free a file's blocks takes too long for clients to wait, so that too is left to the blanks.
void Folder::remove(const std::string& name) {
  before_removal();
  close(name);
  if (is_last_created(name)) last_created_.reset();
  const std::string blank = Blanks::new_name();
  if (renameat(folder_.get(), name.c_str(), folder_.get(), blank.c_str()) == 0)
    return blanks_.value().adopt(blank);
  // A full disk may have no room for the name.
  const Descriptor removed = hold_blocks(path_of(name));
  if (unlinkat(folder_.get(), name.c_str(), 0) < 0 && errno != ENOENT)
    or_throw(-1, "remove " + path_of(name));
  if (removed) fsync(folder_.get());
}

uint64_t Folder::size(const std::string& name) {
  struct stat facts {};
  or_throw(stat(path_of(name).c_str(), &facts), "find " + path_of(name));
  return facts.st_size;
}

bool Folder::read(const std::string& name, uint64_t offset, MutableBytes bytes) {
  return read_stored(open(name)->get(), offset, bytes, path_of(name));
}

Folder::File Folder::open(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (const auto found = files_.find(name); found != files_.end()) return found->second;
  const int fd =
      or_throw(openat(folder_.get(), name.c_str(), O_RDONLY | O_CLOEXEC), "open " + path_of(name));
  return files_[name] = std::make_shared<const Descriptor>(fd);
}

void Folder::close(const std::string& name) {
  const std::lock_guard lock(mutex_);
  files_.erase(name);
}

void Folder::close_all() {
  const std::lock_guard lock(mutex_);
  files_.clear();
}

}  // namespace abreast::disk
