// This machine's guest, and during a deploy the other one: see replica::DeployPort.
#pragma once

#include "daemon/loop/credentials.h"
#include "daemon/loop/guest_origin.h"
#include "daemon/loop/job_thread.h"
#include "io/dirty/trial_image.h"
#include "protocol/environment/deploy_port.h"

namespace abreast::daemon {

// For the main loop. Whatever takes long is done on other threads.
class Guests {
 public:
  using Options = launch::GuestProcess::Options;

  // Both must outlive it.
  Guests(const config::Config& config, const Doorbell& doorbell)
      : config_(config), jobs_("deploy", doorbell) {}
  ~Guests() { end_deploy(); }

  launch::GuestProcess& present() const { return present_->process.value(); }
  GuestOrigin& origin() const { return present_->origin; }
  const replica::Release& release() const { return present_->release; }
  // Replaces the present guest with another of its release. `options` are the configuration's.
  void start(Options options);
  // The next start() is of the configuration's command. Says whether that is a change.
  bool forget_release();
  // A fleet's service has no release of its own until it is first restarted.
  replica::Release whole_release() const;
  // Or else of that release.
  void set_release(replica::Release release) { present_->release = std::move(release); }
  void choose_placeholder();  // see placeholder_release()
  // Waits for any work on the image, and ends any trial as it stands.
  void end_deploy();

  // Unless the present guest `follows_service`, the deploy may have been long ago.
  void prepare(const replica::NextGuest& next, Options options, const Credentials& credentials,
               bool follows_service);
  replica::Work preparation() const;
  void discard_next();
  replica::Fingerprint fingerprint() const { return present_->fingerprint(); }
  replica::Fingerprint next_fingerprint() const { return next_->fingerprint(); }
  // `image` may be null. If it `is_being_received`, the change is part of its next install.
  void take_up_next(dirty::TrackedImage* image, bool is_being_received);

  // `image` must last until thaw() or end_deploy().
  void freeze(dirty::TrackedImage& image) { trial_.emplace(image); }
  bool is_frozen() const { return trial_.has_value(); }
  replica::Legacy legacy() const;
  void pass_to_heir();
  bool heir_took_store() const;
  void roll_back();
  replica::Work trial_work();
  void thaw();

 private:
  struct One {
    replica::Fingerprint fingerprint() const;

    replica::Release release;
    GuestOrigin origin;
    std::optional<launch::GuestProcess> process;
    // These are only of one that has been prepared.
    std::optional<dirty::ProtectedGuest> protection;
    Descriptor inheritance;  // which an heir reads once it is resumed
    std::stop_source unwanted;
  };

  void launch(One& one, const replica::NextGuest& next, Options options,
              const Credentials& credentials) const;

  const config::Config& config_;
  std::shared_ptr<One> present_ = std::make_shared<One>();
  std::shared_ptr<One> next_;  // the job's alone, until `preparation_` is over
  std::shared_ptr<One> old_;   // while its heir is on trial
  std::shared_future<void> preparation_;
  std::optional<dirty::TrialImage> trial_;  // likewise, while there is `trial_work_`
  std::shared_future<void> trial_work_;
  bool has_started_one_ = false;
  bool is_passing_ = false;
  JobThread jobs_;
};

}  // namespace abreast::daemon
