#include "daemon/loop/guest_origin.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "daemon/loop/file_courier.h"
#include "io/launch/starter.h"

namespace abreast::daemon {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostNamed = 4;

// The loader is given copies by their paths, which these decide.
std::string prefix_for(const launch::GuestProcess::Options& options) {
  constexpr size_t kLetters = 8;
  Digest digest = digest_of(options.command.at(0));
  for (const std::string& variable : options.environment) digest = digest_of(variable, digest);
  return launch::hex_of(digest).substr(0, kLetters) + "-";
}

// Where a guest that started now would find its like.
fs::path path_on_disk(const launch::GuestFiles& files, size_t index,
                      const launch::GuestProcess::Options& options) {
  const std::string& path = files[index].path();
  const std::string& command = options.command.front();
  if (index == launch::kProgramFile) return command.find('/') != std::string::npos ? command : path;
  if (path == fmt::format("/proc/self/fd/{}", guest::kRuntimeFd)) return options.runtime;
  return fs::path(options.folder) / path;
}

}  // namespace

GuestOrigin::GuestOrigin() : store_(machines_file_store()) {}

void GuestOrigin::start(std::optional<launch::GuestProcess>& guest,
                        launch::GuestProcess::Options options) {
  prefix_ = prefix_for(options);
  for (guest.reset(); !guest;) {
    options.copies = chosen_.empty() ? launch::GuestFiles{}
                                     : store_.find(chosen_).value_or(launch::GuestFiles{});
    try {
      guest.emplace(options);
    } catch (const Error& error) {
      if (!fall_back()) throw;
      spdlog::warn("{} Trying files that were kept earlier.", error.what());
    }
  }
  has_started_ = false;
  is_of_copies_ = !options.copies.empty();
  const launch::GuestFiles files = guest->take_files();
  if (files.empty()) {
    name_.clear();
  } else {
    name_ = is_of_copies_ ? chosen_ : prefix_ + paths_name(files) + "-" + contents_name(files);
  }
  tried_.insert(name_);
  updates_ = std::make_shared<launch::UpdateWatch>();
  for (size_t index = 0; index < files.size(); ++index) {
    const launch::GuestFile& file = files[index];
    if (!file.is_elf() || launch::is_starter(file)) continue;
    // Where the program really is decides what $ORIGIN means.
    updates_->add(path_on_disk(files, index, options), file.digest(),
                  index == launch::kProgramFile ? file.path() : "");
  }
  keep(files);
  held_ = name_.empty() ? Descriptor() : store_.hold(name_);
  folder_ = name_.empty() ? "" : store_.folder_of(name_).string();
}

void GuestOrigin::start_only_from(const std::string& name,
                                  std::optional<launch::GuestProcess>& guest,
                                  launch::GuestProcess::Options options) {
  chosen_ = name;
  needs_disks_ = true;
  start(guest, std::move(options));
}

void GuestOrigin::secure_files() const {
  if (not_kept_) throw Error(*not_kept_);
  store_.note_deployed(name_);
  store_.sync(name_);
}

void GuestOrigin::keep(const launch::GuestFiles& files) {
  not_kept_.reset();
  try {
    if (files.empty()) throw Error("The guest's loader has failed.");
    if (!is_of_copies_) store_.keep(name_, files);
  } catch (const Error& error) {
    not_kept_ = fmt::format(
        "This machine keeps no copy of the server's program and libraries, so after an update of "
        "those it can't be a backup. {}",
        error.what());
  }
}

// Until now, there may have been no files because the loader has failed, and says so itself.
void GuestOrigin::on_started() {
  ABREAST_CHECK(!name_.empty());  // or FileCopies would take it that there are none to give
  needs_disks_ = false;
  tried_.clear();
  if (not_kept_) spdlog::warn(*not_kept_);
}

bool GuestOrigin::choose(const std::string& twins_folder) {
  const std::string name = fs::path(twins_folder).filename();
  if (!name.empty() && name == name_) return false;
  chosen_ = name.starts_with(prefix_) && store_.find(name) ? name : "";
  if (!chosen_.empty()) return true;
  needs_disks_ = is_of_copies_ ||
                 (!updates_->replaced().empty() && std::exchange(found_outdated_, name_) != name_);
  return needs_disks_;
}

bool GuestOrigin::keeps_other(const std::string& twins_folder) const {
  const std::string name = fs::path(twins_folder).filename();
  return !name_.empty() && name != name_ && name.starts_with(prefix_) && store_.find(name);
}

// Any that starts will do, since it is then told which one the service runs.
bool GuestOrigin::fall_back() {
  if (needs_disks_) return false;
  for (const std::string& name : store_.names(prefix_)) {
    if (!tried_.insert(name).second) continue;
    chosen_ = name;
    return true;
  }
  return false;
}

void GuestOrigin::prune(const std::set<std::string>& in_use) const {
  if (!held_) return;
  for (const std::string& name : store_.old_names(prefix_)) {
    if (!in_use.contains(name)) store_.remove_unless_held(name);
  }
}

std::function<std::vector<std::string>()> GuestOrigin::adviser() const {
  return [updates = updates_, not_kept = not_kept_] {
    std::vector<std::string> advice;
    if (not_kept) advice.push_back(*not_kept);
    std::vector<std::string> replaced = updates->replaced();
    if (replaced.empty()) return advice;
    if (replaced.size() > kMostNamed) {
      replaced[kMostNamed - 1] = fmt::format("and {} more", replaced.size() - kMostNamed + 1);
      replaced.resize(kMostNamed);
    }
    advice.push_back(fmt::format(
        "The server still runs the old {}. This machine's disk has been updated since, and the "
        "service takes the new files with `abreast deploy`.",
        fmt::join(replaced, ", ")));
    return advice;
  };
}

}  // namespace abreast::daemon
