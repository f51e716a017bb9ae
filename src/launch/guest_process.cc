#include "launch/guest_process.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <xxhash.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/check.h"
#include "base/poll.h"
#include "base/random.h"
#include "launch/spawn.h"

namespace abreast::launch {
namespace {

using guest::Control;
using guest::kPageBytes;

// Room in the image beyond what the server may map: for its stack and static data, and for the
// runtime's buffers at their worst. Like the rest, it costs nothing until it is touched.
constexpr uint64_t kSpareImageBytes = (uint64_t{1} << 30) + guest::kNotedBytes;
constexpr uint64_t kImageBytesPerConnection = 16 << 10;
constexpr uint64_t kImageBytesPerFileByte = 2;  // a file's last piece may be half of its room
constexpr uint64_t kUserAddressEnd = uint64_t{1} << 47;
constexpr const char* kUnsoundLayout = "The guest reported an unsound memory layout.";

// Sealed, or the guest could shrink it and so crash the host.
Descriptor make_memory(const char* name, uint64_t bytes) {
  Descriptor memory(
      or_throw(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "create a memfd"));
  or_throw(ftruncate(memory.get(), static_cast<off_t>(bytes)), "size the guest's memory");
  or_throw(fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL),
           "seal the guest's memory");
  return memory;
}

Control* map_control(const Descriptor& memory) {
  void* address =
      mmap(nullptr, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  or_throw(address == MAP_FAILED ? -1 : 0, "map the guest's rings");
  madvise(address, sizeof(Control), MADV_DONTDUMP);  // they hold card data
  return static_cast<Control*>(address);
}

uint64_t hash_of(const std::vector<std::string>& strings, uint64_t hash) {
  for (const std::string& text : strings)
    hash = XXH3_64bits_withSeed(text.data(), text.size(), hash);
  return hash + strings.size();
}

// As the guest will see them: without dots or symbolic links.
std::string log_names(const std::vector<std::filesystem::path>& logs) {
  std::string names;
  for (const std::filesystem::path& log : logs) {
    std::string name = weakly_canonical(absolute(log));
    if (name.ends_with('/')) name.pop_back();
    if (name.empty()) throw Error("The root folder can't be one of guest.logs.");
    names.append(name).push_back(0);
  }
  if (names.size() >= guest::kMaxLogNameBytes) throw Error("The list guest.logs is too long.");
  return names;
}

// The guest may have written anything there.
std::string printable(std::span<const char> text) {
  std::string copy(text.begin(), text.end());
  copy.resize(std::strlen(copy.c_str()));
  std::ranges::replace_if(
      copy, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return copy;
}

}  // namespace

void GuestProcess::Unmap::operator()(Control* control) const { munmap(control, sizeof(Control)); }

GuestProcess::GuestProcess(const Options& options)
    : image_bytes_(((options.memory_mib + kImageBytesPerFileByte * options.files_mib) << 20) +
                   kSpareImageBytes + options.max_connections * kImageBytesPerConnection),
      image_(make_memory("abreast-image", image_bytes_)),
      control_fd_(make_memory("abreast-control", sizeof(Control))),
      control_(map_control(control_fd_)),
      input_(&control_->input),
      output_(&control_->output),
      command_hash_(hash_of(options.environment, hash_of(options.command, 0))),
      settings_hash_(hash_of({options.service.text(), std::to_string(options.memory_mib),
                              std::to_string(options.max_connections)},
                             0)),
      mtu_bytes_(options.mtu_bytes),
      processor_(options.portable, options.hidden_features) {
  control_->image_bytes = image_bytes_;
  control_->memory_bytes = options.memory_mib << 20;
  control_->file_bytes = options.files_mib << 20;
  std::string logs = log_names(options.logs);
  std::ranges::copy(logs, control_->logs.begin());
  files_hash_ = hash_of({logs}, options.files_mib);
  control_->spin_ns = options.spin.count();
  control_->service_address = options.service.value;
  control_->max_connections = options.max_connections;
  ABREAST_CHECK(options.destinations.size() <= wire::kMaxDestinations);
  control_->destination_count = options.destinations.size();
  std::ranges::copy(options.destinations, control_->destinations.begin());
  control_->inject = options.inject;
  control_->mtu_bytes = mtu_bytes_;
  control_->features_offered = processor_.offered;
  control_->features_shown = processor_.shown;
  control_->injection_seed = random_number();
  pid_ = spawn(options, processor_,
               {.control = control_fd_.get(), .image = image_.get(), .wake = wake_.fd()});
  pidfd_ = Descriptor(static_cast<int>(syscall(SYS_pidfd_open, pid_, 0)));
  if (!pidfd_) kill(pid_, SIGKILL);
  or_throw(pidfd_.get(), "watch the guest's process");
}

GuestProcess::~GuestProcess() {
  kill(pid_, SIGKILL);
  // Whoever closes the image last pays for freeing it.
  std::thread([pid = pid_, image = std::move(image_)] {
    TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  }).detach();
}

std::optional<std::string> GuestProcess::exit_reason() const {
  siginfo_t status{};
  // It stays unreaped, so that its pid can't be reused while this handle lives.
  or_throw(waitid(P_PID, pid_, &status, WEXITED | WNOHANG | WNOWAIT), "ask after the guest");
  if (status.si_pid == 0) return std::nullopt;
  std::string number = std::to_string(status.si_status);
  if (status.si_code == CLD_EXITED) return "exited with status " + number;
  return "was killed by signal " + number + " (" + strsignal(status.si_status) + ")";
}

bool GuestProcess::is_stopped() const {
  siginfo_t status{};
  return waitid(P_PID, pid_, &status, WSTOPPED | WNOHANG | WNOWAIT) == 0 && status.si_pid != 0;
}

Remarks GuestProcess::remarks() const {
  Remarks remarks;
  size_t count = std::min<size_t>(control_->remark_count, guest::kMaxRemarks);
  for (const guest::Remark& remark : std::span(control_->remarks).first(count)) {
    if (std::string call = printable(remark.call); call.empty()) {
      remarks.advice.push_back(printable(remark.text));
    } else {
      remarks.refusals.push_back({call, printable(remark.text)});
    }
  }
  return remarks;
}

std::optional<std::string> GuestProcess::reason_of(const guest::Verdict& verdict) {
  if (verdict.given == 0) return std::nullopt;
  return printable(verdict.reason);
}

void GuestProcess::set_host_asleep(bool asleep) {
  control_->host_asleep = asleep ? 1 : 0;
  // Whatever the flag said: the guest clears it before it rings, so a ring may land late.
  if (!asleep) wake_.clear();
}

void GuestProcess::await_output(Time deadline) {
  std::array<pollfd, 2> watched = {{{wake_fd(), POLLIN}, {exit_fd(), POLLIN}}};
  set_host_asleep(true);
  if (output_.empty()) poll_until(watched, deadline);
  set_host_asleep(false);
}

void GuestProcess::wake_guest() const {
  if (control_->guest_asleep != 0 && control_->guest_asleep.exchange(0) != 0) {
    syscall(SYS_futex, &control_->guest_asleep, FUTEX_WAKE, 1);
  }
}

void GuestProcess::publish() {
  input_.publish();
  wake_guest();
}

void GuestProcess::set_secret(const Secret& secret) { control_->secret = secret; }

void GuestProcess::resume() {
  ++control_->resumes;
  wake_guest();
}

uint64_t GuestProcess::used_bytes() const {
  uint64_t reported = std::min(control_->used_bytes.load(), image_bytes_) / kPageBytes * kPageBytes;
  uint64_t known = used_bytes_;
  while (known < reported && !used_bytes_.compare_exchange_weak(known, reported)) {
  }
  return std::max(known, reported);
}

std::vector<Region> GuestProcess::layout() const {
  size_t count = std::min<size_t>(control_->region_count, guest::kMaxRegions);
  std::vector<Region> regions(control_->regions.begin(), control_->regions.begin() + count);
  uint64_t covered = 0;
  for (const Region& region : regions) {
    if (region.image_offset < covered || region.image_offset > image_bytes_ ||
        region.bytes > image_bytes_ - region.image_offset || region.bytes == 0 ||
        (region.guest_address | region.image_offset | region.bytes) % kPageBytes != 0 ||
        region.guest_address > kUserAddressEnd - region.bytes) {
      throw Error(kUnsoundLayout);
    }
    covered = region.image_offset + region.bytes;
  }
  if (covered != image_bytes_ || regions.back().bytes < guest::kNotedBytes)
    throw Error(kUnsoundLayout);
  return regions;
}

Descriptor GuestProcess::userfault_fd() const {
  int guest_fd = control_->userfault_fd;
  if (guest_fd < 0) return {};
  return Descriptor(or_throw(static_cast<int>(syscall(SYS_pidfd_getfd, pidfd_.get(), guest_fd, 0)),
                             "take the guest's userfaultfd (that needs CAP_SYS_PTRACE)"));
}

Fingerprint GuestProcess::fingerprint() const {
  Fingerprint print{.hashes = {{"commands or environments", command_hash_},
                               {"service addresses, memory_mib or max_connections", settings_hash_},
                               {"logs or files_mib", files_hash_},
                               {"interfaces' MTUs", mtu_bytes_},
                               {"address layouts", control_->addresses_hash}},
                    .features_used = names_of(control_->features_used),
                    .features_offered = names_of(processor_.offered)};
  for (guest::Binary binary : control_->binaries) {
    std::string name = printable(binary.name);
    if (name.empty()) break;
    print.hashes["copies of " + name] ^= binary.hash;
  }
  return print;
}

}  // namespace abreast::launch
