#include "io/dirty/vessel_scan.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/sysinfo.h>

#include <fstream>
#include <sstream>

#include "base/shortage.h"
#include "io/dirty/write_protection.h"

namespace abreast::dirty {
namespace {

using checkpoint::kPageBytes;
using checkpoint::PageNumber;
using guest::PagemapScan;
using launch::Region;

constexpr uint64_t kProtectSharedMemoryAsynchronously = 1 << 12 | 1 << 13 | 1 << 15;
constexpr uint64_t kIsTracked = 1 << 0;
constexpr uint64_t kIsMigrating = 1 << 4;
constexpr Duration kRestBetweenScans = 200ms;  // of one vessel, unless a cut needs it
constexpr size_t kPagesLikeAScan = 150;        // as ThreadPool weighs its jobs
constexpr size_t kRangesInScan = 512;          // the kernel gathers so many at a time
// A page that stays unprotected is compared at each cut, which costs about a tenth of a fault.
constexpr size_t kOpenPagesAlwaysAllowed = 32;
// Or a burst, such as a query that reads a whole table, would stay unprotected for good.
constexpr size_t kMostHotPages = 256;

// A page that Linux unmaps takes the sign of its write with it. That happens as it is swapped out,
// and as a huge page is made or split.
void check_that_pages_stay_mapped() {
  std::string choices;
  std::getline(std::ifstream("/sys/kernel/mm/transparent_hugepage/shmem_enabled"), choices);
  for (const char* unasked : {"[always]", "[within_size]", "[force]"}) {
    if (choices.find(unasked) != std::string::npos)
      throw Error("Linux gives shared memory huge pages unasked: see shmem_enabled.");
  }
}

bool has_swap() {
  struct sysinfo system {};
  return sysinfo(&system) != 0 || system.totalswap != 0;
}

// Where the process has the image, in order, but for the noted memory. That never changes.
std::vector<Region> read_regions(pid_t process) {
  const std::string path = "/proc/" + std::to_string(process) + "/maps";
  const Descriptor file(acquire(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path));
  std::stringstream text;
  std::array<char, kPageBytes> piece;
  while (const auto count = or_throw(read(file.get(), piece.data(), piece.size()), "read " + path))
    text.write(piece.data(), count);
  std::vector<Region> regions;
  for (std::string line; std::getline(text, line);) {
    if (line.find(guest::kImageName) == std::string::npos) continue;
    uint64_t begin = 0;
    uint64_t end = 0;
    uint64_t offset = 0;
    std::string permissions;
    std::istringstream fields(line);
    (fields >> std::hex >> begin).ignore() >> end >> permissions >> offset;
    if (!fields || offset + (end - begin) > guest::kImageBytes) throw Error("Cannot read " + path);
    Region* last = regions.empty() ? nullptr : &regions.back();
    if (last != nullptr && begin - last->guest_address == offset - last->image_offset &&
        begin <= last->guest_address + last->bytes) {
      last->bytes = end - last->guest_address;
    } else {
      regions.push_back({begin, offset, end - begin});
    }
  }
  if (regions.empty()) throw GuestGone{};
  return regions;
}

}  // namespace

// One vessel's.
class VesselScan::Tables {
 public:
  Tables(const launch::GuestProcess& guest, size_t slot) {
    const pid_t process = guest.pid_of_vessel(slot);
    const std::string path = "/proc/" + std::to_string(process) + "/pagemap";
    pagemap_ = Descriptor(acquire(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path));
    regions_ = read_regions(process);
    const Descriptor userfault = guest.userfault_fd_of_vessel(slot);
    // This fails too if an earlier try had come so far. The calls below tell the two apart.
    uffdio_api api{.api = UFFD_API, .features = kProtectSharedMemoryAsynchronously};
    ioctl(userfault.get(), UFFDIO_API, &api);
    for (Region& region : regions_) {
      if (region.guest_address == guest.layout().back().guest_address) {
        region = {region.guest_address + guest::kNotedBytes,
                  region.image_offset + guest::kNotedBytes, region.bytes - guest::kNotedBytes};
      }
      uffdio_register request{.range = {region.guest_address, region.bytes},
                              .mode = UFFDIO_REGISTER_MODE_WP};
      acquire(ioctl(userfault.get(), UFFDIO_REGISTER, &request),
              "track the writes of the server's processes, which needs Linux 6.7 with userfaultfd");
    }
  }

  // Pages that are written all the time are best left unprotected. So all are protected only once
  // there are twice as many as just after the last time.
  void scan(PageList& pages) {
    const bool protects = open_pages_ > 2 * hot_pages_ + kOpenPagesAlwaysAllowed;
    const size_t before = pages.size();
    find_unprotected(protects, pages);
    const size_t found = pages.size() - before;
    if (open_pages_ == 0)
      hot_pages_ = std::exchange(is_new_, false) ? 0 : std::min(found, kMostHotPages);
    open_pages_ = protects ? 0 : found;
  }

  uint64_t turns_at_last_scan = 0;
  Time scanned_at{};

 private:
  void find_unprotected(bool protects, PageList& pages) const {
    std::array<PagemapScan::Range, kRangesInScan> ranges;
    PagemapScan scan{.flags = protects ? PagemapScan::kProtectMatching : 0,
                     .start = regions_.front().guest_address,
                     .end = regions_.back().guest_address + regions_.back().bytes,
                     .ranges = ranges.data(),
                     .range_count = ranges.size(),
                     .category_mask = kIsTracked | PagemapScan::kWritten,
                     .category_anyof_mask = PagemapScan::kPresent | kIsMigrating};
    for (; scan.start < scan.end; scan.start = scan.walk_end) {
      const int count = ioctl(pagemap_.get(), guest::kPagemapScan, &scan);
      if (count < 0 && errno == ESRCH) throw GuestGone{};
      or_throw(count, "scan the guest's memory");
      for (const PagemapScan::Range& range : std::span(ranges).first(count)) append(range, pages);
      if (scan.walk_end <= scan.start) throw GuestGone{};
    }
    // A scan of a process that has gone may succeed, having looked at nothing.
    uint64_t entry = 0;
    if (pread(pagemap_.get(), &entry, sizeof entry, 0) != sizeof entry) throw GuestGone{};
  }

  void append(const PagemapScan::Range& range, PageList& pages) const {
    auto end_of = [](const Region& region) { return region.guest_address + region.bytes; };
    auto region = std::ranges::upper_bound(regions_, range.start, {}, end_of);
    for (; region != regions_.end() && region->guest_address < range.end; ++region) {
      const uint64_t end = std::min(range.end, end_of(*region));
      for (uint64_t at = std::max(range.start, region->guest_address); at < end; at += kPageBytes)
        pages.push_back((at - region->guest_address + region->image_offset) / kPageBytes);
    }
  }

  Descriptor pagemap_;
  std::vector<Region> regions_;
  size_t open_pages_ = 0;  // that the last scan left unprotected
  size_t hot_pages_ = 0;
  bool is_new_ = true;
};

VesselScan::VesselScan(const launch::GuestProcess& guest)
    : guest_(guest),
      notes_(guest.note_ring(), guest.layout().back().image_offset / kPageBytes),
      declared_taken_(guest.declared_writes().pushed) {}

VesselScan::~VesselScan() = default;

bool VesselScan::take(PageList& pages, Scope scope) {
  const auto before = static_cast<ptrdiff_t>(pages.size());
  bool has_all = !std::exchange(has_missed_some_, false);
  has_all &= take_declared(pages);
  has_all &= scan_those_that_ran(pages, scope);
  if (!has_all) return pages.resize(before), false;
  std::sort(pages.begin() + before, pages.end());
  pages.erase(std::unique(pages.begin() + before, pages.end()), pages.end());
  return true;
}

std::vector<size_t> VesselScan::slots_to_scan(Scope scope) {
  const std::span turns = guest_.turns_of_vessels();
  if (turns.front() == 0) throw Error("The guest's runtime is too old to fork.");
  tables_.resize(turns.size());
  std::vector<size_t> slots;
  for (size_t slot = 0; slot < turns.size(); ++slot) {
    const uint64_t count = turns[slot];
    if (count != (tables_[slot] ? tables_[slot]->turns_at_last_scan : 0) || count % 2 != 0)
      slots.push_back(slot);
  }
  if (scope == Scope::kAll || slots.empty()) return slots;
  auto scanned_at = [&](size_t slot) { return tables_[slot] ? tables_[slot]->scanned_at : Time{}; };
  const size_t stalest = std::ranges::min(slots, {}, scanned_at);
  if (Clock::now() < scanned_at(stalest) + kRestBetweenScans) return {};
  return {stalest};
}

void VesselScan::scan(size_t slot, PageList& pages) {
  const uint64_t count = guest_.turns_of_vessels()[slot];  // first, since the vessel may be running
  if (!tables_[slot]) tables_[slot] = std::make_unique<Tables>(guest_, slot);
  tables_[slot]->scan(pages);
  tables_[slot]->turns_at_last_scan = count;
  tables_[slot]->scanned_at = Clock::now();
}

bool VesselScan::scan_those_that_ran(PageList& pages, Scope scope) {
  if (has_failed_) return false;
  try {
    if (tables_.empty()) check_that_pages_stay_mapped();
    if (has_swap()) throw Error("This machine has swap.");
    const std::vector<size_t> slots = slots_to_scan(scope);
    std::vector<PageList> found(slots.size());
    std::atomic<size_t> taken = 0;
    pool_.run(slots.size() * kPagesLikeAScan, [&](checkpoint::Share) {
      for (size_t job = taken++; job < slots.size(); job = taken++) scan(slots[job], found[job]);
    });
    for (const PageList& own : found) pages.insert(pages.end(), own.begin(), own.end());
    return true;
  } catch (const Shortage&) {  // The next cut tries again.
    return false;
  } catch (const Error& error) {
    if (guest_.exit_reason()) throw GuestGone{};
    spdlog::warn("{} Each checkpoint will compare the whole image.", error.what());
    has_failed_ = true;
    return false;
  }
}

// A guest that lies here spoils only its own checkpoints.
bool VesselScan::take_declared(PageList& pages) {
  const guest::DeclaredWrites& queue = guest_.declared_writes();
  const uint64_t first = std::exchange(declared_taken_, queue.pushed);
  if (declared_taken_ - first >= queue.entries.size()) return false;
  for (uint64_t at = first; at != declared_taken_; ++at) {
    const auto [offset, bytes] = queue.entries[at % queue.entries.size()];
    if (bytes - 1 >= guest::HoleQueue::kMaxHoleBytes || offset > guest::kImageBytes - bytes)
      return false;
    checkpoint::append_pages({{static_cast<PageNumber>(offset / kPageBytes),
                               static_cast<PageNumber>((offset + bytes - 1) / kPageBytes + 1)}},
                             pages);
  }
  return queue.pushed - first < queue.entries.size();
}

}  // namespace abreast::dirty
