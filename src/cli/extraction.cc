#include "cli/extraction.h"

#include <fcntl.h>

#include <array>

#include "io/disk/whole_transfers.h"

namespace abreast::cli {
namespace {

constexpr mode_t kOpenFolder = 0755;  // within one that only root may enter

Descriptor enter(int folder, const char* name, const std::string& path) {
  if (mkdirat(folder, name, kOpenFolder) < 0 && errno != EEXIST) or_throw(-1, "create " + path);
  return Descriptor(or_throw(openat(folder, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC),
                             "create " + path));
}

}  // namespace

Extraction::Extraction(const std::filesystem::path& folder) {
  or_throw(mkdir(folder.c_str(), S_IRWXU), "create " + folder.string());
  root_ = enter(AT_FDCWD, folder.c_str(), folder);
}

std::pair<Descriptor, std::string> Extraction::place_of(const std::string& path) const {
  const std::filesystem::path whole(path);
  if (!whole.is_absolute() || !whole.has_filename() || whole.lexically_normal().string() != path ||
      path.find('\0') != std::string::npos) {
    throw Error("One of the server's files has too long a path, or an unsound one.");
  }
  Descriptor folder = enter(root_.get(), ".", path);
  for (const std::filesystem::path& name : whole.relative_path().parent_path())
    folder = enter(folder.get(), name.c_str(), path);
  return {std::move(folder), whole.filename()};
}

void Extraction::add(const std::string& path, const struct stat& status) {
  end_last();
  if (!S_ISDIR(status.st_mode) && !S_ISREG(status.st_mode) && !S_ISLNK(status.st_mode)) return;
  const auto [folder, name] = place_of(path);
  path_ = path;
  status_ = status;
  if (S_ISDIR(status.st_mode)) file_ = enter(folder.get(), name.c_str(), path);
  if (!S_ISREG(status.st_mode)) return;
  file_ = Descriptor(
      or_throw(openat(folder.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600),
               "create " + path));
  or_throw(ftruncate(file_.get(), status.st_size), "write " + path);
}

void Extraction::add_hard_link(const std::string& path, const std::string& earlier_path) {
  end_last();
  const auto [folder, name] = place_of(path);
  const auto [earlier_folder, earlier_name] = place_of(earlier_path);
  or_throw(linkat(earlier_folder.get(), earlier_name.c_str(), folder.get(), name.c_str(), 0),
           "create " + path);
}

void Extraction::write(int64_t offset, Bytes bytes) {
  if (path_.empty()) return;
  if (S_ISLNK(status_.st_mode)) return void(target_.append(bytes.begin(), bytes.end()));
  or_throw(lseek(file_.get(), offset, SEEK_SET), "write " + path_);
  disk::write_all(file_.get(), bytes, path_);
}

void Extraction::end_last() {
  if (path_.empty()) return;
  const std::string path = std::exchange(path_, {});
  const Descriptor file = std::exchange(file_, {});
  const auto [folder, name] = place_of(path);
  const int made = file ? fchmod(file.get(), status_.st_mode & ACCESSPERMS)
                        : symlinkat(std::exchange(target_, {}).c_str(), folder.get(), name.c_str());
  or_throw(made, "create " + path);
  const std::array times{status_.st_atim, status_.st_mtim};
  or_throw(utimensat(folder.get(), name.c_str(), times.data(), AT_SYMLINK_NOFOLLOW),
           "date " + path);
  or_throw(
      fchownat(folder.get(), name.c_str(), status_.st_uid, status_.st_gid, AT_SYMLINK_NOFOLLOW),
      "hand over " + path);
}

void Extraction::finish() {
  end_last();
  or_throw(syncfs(root_.get()), "sync the files");
}

}  // namespace abreast::cli
