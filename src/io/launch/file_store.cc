#include "io/launch/file_store.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/random.h"
#include "base/sync.h"
#include "io/launch/runtime_interface.h"

namespace abreast::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kList = "list";
constexpr const char* kDeployed = "deployed";
constexpr ptrdiff_t kNewestSetsKept = 8;

void write_whole(const fs::path& path, Bytes bytes) {
  const fs::path draft = fs::path(path).concat(".new" + std::to_string(random_number()));
  std::ofstream file(draft, std::ios::binary);
  file.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  file.close();
  if (file && rename(draft.c_str(), path.c_str()) == 0) return;
  const int error = errno;
  unlink(draft.c_str());
  errno = error;
  or_throw(-1, "write " + path.string());
}

void sync_set(const fs::path& folder) {
  std::error_code error;
  for (fs::directory_iterator file(folder, error), end; !error && file != end;
       file.increment(error)) {
    sync_to_disk(file->path());
  }
  sync_to_disk(folder);
  sync_to_disk(folder.parent_path());
}

// Nothing if another has a lock that is in the way.
Descriptor lock(const fs::path& folder, int kind) {
  Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return opened && flock(opened.get(), kind | LOCK_NB) == 0 ? std::move(opened) : Descriptor();
}

}  // namespace

// The set is synced in the background, since a slow disk must not hold up a start. After a power
// cut that comes first, the next start finds the set damaged, and writes it again.
void FileStore::keep(const std::string& name, const GuestFiles& files) const {
  if (find(name)) return;
  const std::string interface = interface_of(files);
  if (!hosted_interfaces().contains(interface)) {
    throw Error(
        "The runtime is of another release than this machine's abreast can host. Upgrade every "
        "machine before a deploy.");
  }
  const fs::path folder = folder_of(name);
  std::error_code error;
  fs::create_directories(folder, error);
  errno = error.value();
  or_throw(error ? -1 : 0, "create " + folder.string());
  std::string list = interface + "\n";
  for (const GuestFile& file : files) {
    write_whole(folder / hex_of(file.digest()), file.bytes());
    list += hex_of(file.digest()) + " " + file.path() + "\n";
  }
  write_whole(folder / kList, Buffer(list.begin(), list.end()));
  std::thread(sync_set, folder).detach();
}

void FileStore::sync(const std::string& name) const { sync_set(folder_of(name)); }

std::vector<std::string> FileStore::names(const std::string& prefix) const {
  std::vector<std::string> found;
  std::error_code ignored;
  for (const fs::directory_entry& set : fs::directory_iterator(folder_, ignored)) {
    if (std::string name = set.path().filename(); name.starts_with(prefix)) found.push_back(name);
  }
  std::ranges::sort(found, std::greater{}, [&](const std::string& name) {
    return fs::last_write_time(folder_of(name), ignored);
  });
  return found;
}

std::optional<GuestFiles> FileStore::find(const std::string& name) const {
  std::ifstream list(folder_of(name) / kList);
  std::string line;
  if (!std::getline(list, line) || !hosted_interfaces().contains(line)) return std::nullopt;
  GuestFiles files;
  for (std::string hex, path; std::getline(list, hex, ' ') && std::getline(list, path);) {
    const Descriptor file(open((folder_of(name) / hex).c_str(), O_RDONLY | O_CLOEXEC));
    try {
      if (hex_of(files.emplace_back(path, file).digest()) != hex) return std::nullopt;
    } catch (const Error&) {
      return std::nullopt;
    }
  }
  if (files.size() <= kFirstOpenedFile || !name.ends_with(contents_name(files)))
    return std::nullopt;
  return files;
}

Descriptor FileStore::hold(const std::string& name) const { return lock(folder_of(name), LOCK_SH); }

std::vector<std::string> FileStore::old_names(const std::string& prefix) const {
  std::vector<std::string> sets = names(prefix);
  sets.erase(sets.begin(), sets.begin() + std::min(std::ssize(sets), kNewestSetsKept));
  return sets;
}

void FileStore::remove_unless_held(const std::string& name) const {
  std::error_code ignored;
  if (const Descriptor unheld = lock(folder_of(name), LOCK_EX))
    fs::remove_all(folder_of(name), ignored);
}

void FileStore::note_deployed(const std::string& name) const {
  write_whole(folder_of(name) / kDeployed, {});
  ptrdiff_t count = 0;
  std::error_code ignored;
  for (const std::string& each : names("")) {
    if (fs::exists(folder_of(each) / kDeployed, ignored) && ++count > kNewestSetsKept)
      remove_unless_held(each);
  }
}

}  // namespace abreast::launch
