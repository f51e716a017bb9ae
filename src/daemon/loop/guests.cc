#include "daemon/loop/guests.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "daemon/loop/file_courier.h"
#include "daemon/loop/mount_advice.h"
#include "daemon/loop/releases.h"

namespace abreast::daemon {
namespace {

using checkpoint::kPageBytes;
using checkpoint::PageNumber;
using replica::Work;

constexpr Duration kGuestParksWithin = 20s;
constexpr Duration kLookEvery = 10ms;

void await_first_park(launch::GuestProcess& guest, const std::stop_token& stop) {
  Buffer record(wire::kMaxRecordBytes);
  for (const Time end = Clock::now() + kGuestParksWithin; !guest.output().read(record);) {
    if (const auto why = guest.unprotectable())
      throw Error(fmt::format("The new build cannot be protected: {}.", *why));
    if (const auto how = guest.exit_reason())
      throw Error(fmt::format("The new build {} before it could start.", *how));
    if (stop.stop_requested() || Clock::now() > end) throw Error("The new build did not load.");
    guest.await_output(Clock::now() + kLookEvery);
  }
}

// The guest may have written anything there.
checkpoint::Extents kept_by(const launch::GuestProcess& guest) {
  const guest::Bequest bequest = guest.bequest();
  const launch::Region window = guest.layout().back();
  checkpoint::Extents kept;
  for (const launch::Region& region :
       std::span(bequest.kept).first(std::min<size_t>(bequest.kept_count, bequest.kept.size()))) {
    const uint64_t start = region.guest_address - window.guest_address;
    if (start > window.bytes || region.bytes > window.bytes - start)
      throw Error("The old build stored memory that it does not have.");
    const auto first = static_cast<PageNumber>((window.image_offset + start) / kPageBytes);
    kept.push_back({first, static_cast<PageNumber>(first + region.bytes / kPageBytes)});
  }
  std::ranges::sort(kept, {}, &checkpoint::Extent::first);
  return kept;
}

}  // namespace

replica::Fingerprint Guests::One::fingerprint() const {
  replica::Fingerprint print = process.value().fingerprint();
  print.files = origin.folder();
  print.release = release;
  return print;
}

void Guests::start(Options options) {
  old_.reset();
  if (!std::exchange(has_started_one_, true)) forget_release();
  options = with_release(std::move(options), release());
  if (options.last_volumes) note_new_volumes(config_, options.volumes, *options.last_volumes, true);
  present_->origin.start(present_->process, std::move(options));
}

void Guests::choose_placeholder() {
  present_->release = placeholder_release();
  present_->origin.choose("");
}

bool Guests::forget_release() {
  const replica::Release own = config_.in_fleet() ? replica::Release{} : release_in(config_.guest);
  return std::exchange(present_->release, own) != own;
}

replica::Release Guests::whole_release() const {
  return release().command.empty() ? release_in(config_.guest) : release();
}

void Guests::end_deploy() {
  discard_next();
  if (trial_work_.valid()) std::exchange(trial_work_, {}).wait();
  trial_.reset();
  is_passing_ = false;
}

void Guests::prepare(const replica::NextGuest& next, Options options,
                     const Credentials& credentials, bool follows_service) {
  discard_next();
  next_ = std::make_shared<One>();
  next_->release = next.release;
  if (next.is_heir || follows_service) options.last_volumes = present().volume_paths();
  // The present guest may be gone before the job is.
  Descriptor image(fcntl(present().image_fd(), F_DUPFD_CLOEXEC, 0));
  preparation_ = jobs_.add(JobThread::Job(
      [this, one = next_, next, options = std::move(options), credentials, image = std::move(image),
       window = present().layout().back()](const std::stop_token&) mutable {
        options.image_fd = or_throw(image.get(), "share the image with the new build");
        launch(*one, next, with_release(options, next.release), credentials);
        if (one->process->layout().back() != window)
          throw Error(
              "The new build's static data is too large for it to take the old one's place.");
      }));
}

void Guests::launch(One& one, const replica::NextGuest& next, Options options,
                    const Credentials& credentials) const {
  const std::stop_token stop = one.unwanted.get_token();
  const launch::FileStore& store = one.origin.store();
  const std::string name = std::filesystem::path(next.files).filename();
  // A disk is about to have a checkpoint that only these files can run, or a backup to ask for
  // them.
  const bool needs_copies = config_.storage.is_on() || next.is_heir;
  if (!name.empty() && !next.source.empty() && !store.find(name)) {
    spdlog::info("Fetching the server's files from {}.", next.source);
    const ConfigWithCredentials config(config_, credentials);
    const launch::GuestFiles files = fetch_files(config.get().link, next.source, name, stop);
    try {
      store.keep(name, files);
    } catch (const Error& error) {
      if (needs_copies) throw;
      spdlog::warn("{} Trying the files that are installed here.", error.what());
    }
  }
  // The files that are installed here may do as well.
  for (const std::string& seat : next.seats) {
    if (name.empty() || store.find(name)) break;
    spdlog::info("Asking {} for the server's files.", seat);
    try {
      const ConfigWithCredentials config(config_, credentials);
      store.keep(name, fetch_files(config.get().link, seat, name, stop));
    } catch (const Error& error) {
      spdlog::warn(error.what());
    }
  }
  if (next.is_heir) {
    one.inheritance = memory_file_with("");
    options.last_files_fd = one.inheritance.get();
    options.drops_store = next.drops_store;
  }
  options.may_lack_folder = !next.is_heir;
  if (options.last_volumes)
    note_new_volumes(config_, options.volumes, *options.last_volumes, next.is_heir);
  one.origin.start_only_from(name, one.process, std::move(options));
  await_first_park(*one.process, stop);
  one.origin.note_started();
  if (needs_copies || one.origin.has_kept_files()) one.origin.secure_files();
  one.process->watch_cores();
  if (!dirty::tracks_by_unmapping(*one.process, config_.checkpoint.tracking))
    dirty::fill_page_tables(*one.process);
  one.protection.emplace(*one.process, config_.checkpoint.tracking);
}

Work Guests::preparation() const {
  const Work work = progress_of(preparation_);
  const auto how = work.state == Work::kDone ? next_->process->exit_reason() : std::nullopt;
  return how ? Work{Work::kFailed, fmt::format("The waiting guest {}.", *how)} : work;
}

void Guests::discard_next() {
  if (next_) std::exchange(next_, nullptr)->unwanted.request_stop();
  preparation_ = {};
}

void Guests::take_up_next(dirty::TrackedImage* image, bool is_being_received) {
  std::shared_ptr<One> old = std::exchange(present_, std::exchange(next_, nullptr));
  preparation_ = {};
  dirty::ProtectedGuest next = std::exchange(present_->protection, std::nullopt).value();
  present().forget_first_image();
  if (image == nullptr) return;
  is_being_received ? image->follow_after_install(std::move(next), std::move(old))
                    : image->follow(std::move(next));
}

replica::Legacy Guests::legacy() const {
  const guest::Bequest bequest = present().bequest();
  return {bequest.stored_sockets, bequest.stored_files, bequest.lost_connections,
          bequest.exit_status, bequest.refused_descriptors};
}

void Guests::pass_to_heir() {
  is_passing_ = true;
  trial_work_ = jobs_.add(JobThread::Job([this, old = present_, heir = next_](const auto&) {
    old->process->copy_state_to(heir->inheritance, heir->unwanted.get_token());
    trial_->pass_to(std::exchange(heir->protection, std::nullopt).value(), kept_by(*old->process));
  }));
}

bool Guests::heir_took_store() const {
  const guest::Bequest bequest = old_->process->bequest();
  return bequest.stored_sockets + bequest.stored_files == 0 || present().took_store();
}

void Guests::roll_back() {
  if (old_) next_ = std::exchange(present_, std::exchange(old_, nullptr));
  trial_work_ = jobs_.add(JobThread::Job([this, old = present_, heir = next_](const auto&) {
    if (heir) heir->process->end();  // A rehearsal has none.
    trial_->roll_back(config_.checkpoint.tracking);
  }));
}

Work Guests::trial_work() {
  Work work = progress_of(trial_work_);
  if (work.state != Work::kUnderWay && std::exchange(is_passing_, false) &&
      work.state == Work::kDone)
    old_ = std::exchange(present_, std::exchange(next_, nullptr));
  return work;
}

void Guests::thaw() {
  trial_->thaw();
  end_deploy();
  old_.reset();
  present().forget_first_image();
  // To free what may be all of the server's files takes a while.
  jobs_.add(JobThread::Job(
      [files = std::move(present_->inheritance)](const auto&) mutable { files = Descriptor(); }));
}

}  // namespace abreast::daemon
