#include "guest/filesystem/disk/disk_number.h"

#include <fcntl.h>

#include <boost/intrusive/set.hpp>
#include <charconv>
#include <tuple>

#include "guest/core/heap.h"
#include "guest/core/image.h"
#include "guest/core/immortal.h"
#include "guest/core/machine.h"

namespace abreast::guest {
namespace {

constexpr ino_t kBeyondRealNumbers = ino_t{1} << 48;

Immortal<boost::intrusive::set<DiskNumber, boost::intrusive::constant_time_size<false>>> taken;

// One that the loader mapped before the runtime began, so that it has no node.
struct Library : heap::Allocated {
  int64_t size = 0;
  Digest path{};
  Digest first_page{};
  DiskNumber number;
};
std::array<Library*, kMaxBinaries> libraries;
size_t library_count = 0;

// Empty if it is no file on the disk.
std::string_view real_path_of(const char* name, std::array<char, PATH_MAX>& room) {
  const long fd = kernel(SYS_open, name, O_PATH);
  if (fd < 0) return {};
  std::array<char, 32> link{"/proc/self/fd/"};
  std::to_chars(&link[std::string_view(link.data()).size()], &link.back(), fd);
  const long length = kernel(SYS_readlink, link.data(), room.data(), room.size());
  kernel(SYS_close, fd);
  return {room.data(), static_cast<size_t>(std::max(length, 0L))};
}

}  // namespace

Digest first_page_of(const char* path) {
  const MutableBytes page = std::span(machine().file_block).first(kPageBytes);
  const long fd = kernel(SYS_open, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  const long count = kernel(SYS_pread64, fd, page.data(), page.size(), 0);
  kernel(SYS_close, fd);
  return digest_of(page.first(std::max(count, 0L)));
}

void DiskNumber::keep_libraries_numbers() {
  for_each_loaded_object([](const dl_phdr_info& object, auto) {
    std::array<char, PATH_MAX> room;
    struct stat status {};
    if (is_vdso(object) || kernel(SYS_stat, object.dlpi_name, &status) != 0) return;
    auto& library = *(libraries[library_count++] = new Library);
    library.size = status.st_size;
    library.path = digest_of(real_path_of(object.dlpi_name, room));
    library.first_page = first_page_of(object.dlpi_name);
    library.number.number_ = {status.st_dev, status.st_ino};
    taken->insert(library.number);
  });
}

bool DiskNumber::choose(const char* path, struct stat& status) {
  DiskNumber wanted;
  wanted.number_ = {status.st_dev, status.st_ino};
  for (const Library* library : std::span(libraries).first(library_count)) {
    if (library->size != status.st_size || !S_ISREG(status.st_mode)) continue;
    const auto& number = library->number.number_;
    if ((number == wanted.number_ || library->path == digest_of(std::string_view(path))) &&
        library->first_page == first_page_of(path)) {
      std::tie(status.st_dev, status.st_ino) = number;
      return false;
    }
  }
  while (taken->count(wanted) != 0) wanted.number_.second += kBeyondRealNumbers;
  status.st_ino = wanted.number_.second;
  return true;
}

void DiskNumber::take(const char* path, struct stat& status) {
  if (!choose(path, status)) return;
  number_ = {status.st_dev, status.st_ino};
  taken->insert(*this);
}

}  // namespace abreast::guest
