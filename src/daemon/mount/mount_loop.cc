#include "daemon/mount/mount_loop.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/poll.h"
#include "base/random.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/kept_record.h"
#include "daemon/loop/mount_advice.h"
#include "io/launch/user.h"
#include "io/launch/volumes.h"
#include "protocol/wire/mount_address.h"

namespace abreast::daemon {
namespace {

constexpr Duration kFindOutEvery = 250ms;
constexpr Duration kLookForFindingsEvery = 2ms;
constexpr Duration kLookForPreparedCallsEvery = 100us;

mount::Client::Settings client_settings(const config::Config& config, wire::Ipv4Address address,
                                        const std::vector<config::Path>& volumes) {
  const launch::User user = launch::find_user(config.guest.user);
  std::string paths;
  for (const config::Path& path : volumes) paths += path.string() + '\0';
  return {.own = address,
          .service = config.service.address,
          .random = random_number(),
          .hello = {.kind = wire::FileCall::Kind::kHello,
                    .flags = wire::kFileCallsVersion,
                    .user = user.id,
                    .group = user.group},
          .volumes = Buffer(paths.begin(), paths.end())};
}

void log_refusal(const config::Path& volume, const io::CoverNotes::LeftOut& found) {
  constexpr size_t kMostNamed = 100;
  spdlog::error(advice_on_files_left_out(volume));
  for (const io::Holder& holder : found.holders) {
    spdlog::error("Process {} ({}) still holds the disk's {}", holder.pid, holder.program,
                  holder.path.string());
  }
  const std::span left_out(found.files);
  for (const config::Path& file : left_out.first(std::min(left_out.size(), kMostNamed)))
    spdlog::error("Not in the volume: {}", file.string());
  if (left_out.size() > kMostNamed) spdlog::error("And {} more.", left_out.size() - kMostNamed);
}

}  // namespace

std::vector<config::Path> MountLoop::volumes_of(const config::Config& config) {
  if (config.guest.volumes.size() > wire::kMaxMountedVolumes)
    throw Error(fmt::format("At most {} volumes can be mounted.", wire::kMaxMountedVolumes));
  std::vector<config::Path> paths;
  for (const config::Path& path : config.guest.volumes)
    paths.push_back(launch::real_volume_path(path));
  return paths;
}

MountLoop::MountLoop(const config::Config& config)
    : config_(config),
      volumes_(volumes_of(config)),
      address_{static_cast<uint32_t>(wire::kMountNetwork | random_number() % wire::kMountHostBits)},
      tunnels_(io::TlsContext(config.link), config.link.address.text(),
               {.mount = address_, .service = config.service.address}),
      client_(client_settings(config, address_, volumes_),
              [this](const wire::Segment& segment) { tunnels_.send(segment); }),
      mount_table_(or_throw(open(io::kMountTable, O_RDONLY | O_CLOEXEC), "watch the mounts")),
      latest_(volumes_.size()) {
  for (size_t volume = 0; volume < volumes_.size(); ++volume) mount(volume);
}

void MountLoop::mount(uint16_t volume) {
  const config::Path& path = volumes_[volume];
  const bool was_covered = !io::volume_mounts_at(path).empty();
  auto [device, id, mark] = mount_volume(path, launch::find_user(config_.guest.user));
  latest_[volume] = id;
  // Its path then stays covered and fails, so that no more is written astray, nor read stale.
  const auto left_out =
      cover_notes(config_).left_out(path, io::covered_folder_of(path), was_covered);
  if (!left_out.empty()) return log_refusal(path, left_out);
  served_.push_back({id, std::move(mark),
                     std::make_unique<FileSystem>(std::move(device), path, id, volume, client_,
                                                  tunnels_.file_server())});
  spdlog::info("The volume {} is mounted.", path.string());
}

// A disk that comes late would show its stale files at the volume's path.
void MountLoop::mount_hidden_volumes() {
  for (size_t volume = 0; volume < volumes_.size(); ++volume) {
    try {
      if (io::volume_mounts_at(volumes_[volume]).empty() && io::is_volume_mount(latest_[volume]))
        mount(volume);
    } catch (const std::exception& error) {
      spdlog::error("The volume {} stays hidden. {}", volumes_[volume].string(), error.what());
    }
  }
}

void MountLoop::run() {
  std::vector<pollfd> waits;
  for (Time next = Time::max();;) {
    waits.clear();
    for (const Served& each : served_)
      waits.push_back({each.files->fd(), static_cast<short>(client_.has_room() ? POLLIN : 0)});
    if (std::ranges::all_of(waits, [](const pollfd& each) { return each.fd < 0; })) return;
    waits.push_back({mount_table_.get(), POLLPRI});
    tunnels_.add_waits(waits);
    poll_until(waits, next);

    auto wait = waits.begin();
    bool is_preparing = false;
    for (Served& each : served_) {
      if ((wait++)->revents != 0) each.files->take_requests();
      is_preparing |= each.files->advance();
    }
    if (wait->revents != 0) mount_hidden_volumes();
    const Time now = Clock::now();
    if (client_.is_in_use()) {
      look_for_service(now);
      if (tunnels_.read(now, [&](const wire::Segment& segment) { client_.on_segment(segment); }))
        client_.on_new_primary();
    }
    next = client_.advance(now);
    if (is_preparing) next = std::min(next, now + kLookForPreparedCallsEvery);
    if (client_.is_in_use() && findings_.valid() && !tunnels_.has_primary())
      next = std::min(next, now + kLookForFindingsEvery);
    client_.is_in_use() ? tunnels_.flush() : tunnels_.hang_up();
    log_trouble();
  }
}

// While a primary speaks it names the machines, so a healthy pair needs no arbiter for this either.
void MountLoop::look_for_service(Time now) {
  if (findings_.valid() && findings_.wait_for(0s) == std::future_status::ready) {
    Findings found = findings_.get();
    config_ = std::move(found.config);
    if (found.context) tunnels_.take_up(std::move(*found.context));
    if (found.machines) tunnels_.suggest(std::move(*found.machines));
  }
  // That primary may have been replaced, and not know it.
  const bool is_served = tunnels_.reaches_all() && !client_.is_kept_waiting();
  if (is_served || findings_.valid() || now < find_out_at_) return;
  find_out_at_ = now + kFindOutEvery;
  findings_ = std::async(std::launch::async, find_out, config_);
}

// Certificates and passwords may have been renewed. The replica's log says if they can't be used.
MountLoop::Findings MountLoop::find_out(config::Config last) {
  Findings found{std::move(last)};
  config::Config& config = found.config;
  const auto attempt = [](const auto& step) {
    try {
      step();
    } catch (const std::exception&) {  // What was in use stays so.
    }
  };
  attempt([&] {
    config = config::load_config(config.machine.file, config.in_fleet() ? config.service.name : "",
                                 config.machine.text);
  });
  attempt([&] { found.context.emplace(config.link); });
  // Without the arbiter, a spare goes by the last record that it has seen.
  auto record = replica::decode_record(read_kept_record(kept_record_file(config)));
  attempt([&] {
    if (auto present = read_record(config, kTryEachMember).record) record = std::move(present);
  });
  if (!record) return found;
  found.machines = {{record->primary.address}};
  if (record->backup) found.machines->insert(record->backup->address);
  return found;
}

void MountLoop::log_trouble() {
  if (client_.trouble() == logged_trouble_) return;
  logged_trouble_ = client_.trouble();
  if (logged_trouble_.empty()) return spdlog::info("The volumes work again.");
  spdlog::warn(logged_trouble_);
  if (!tunnels_.last_failure().empty())
    spdlog::info("The last tunnel that failed was to {}.", tunnels_.last_failure());
}

}  // namespace abreast::daemon
