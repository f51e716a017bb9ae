#include "protocol/store/store.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <utility>

#include "protocol/store/entries.h"

namespace abreast::store {

using Kind = Store::Job::Kind;

constexpr int kMostDoublings = 5;
constexpr Duration kCheckSegmentsEvery = 1s;

Store::Store(Disk& disk, const Key& key, Tuning tuning, std::function<void()> on_work)
    : JobQueue(tuning, std::move(on_work)), disk_(disk), key_(key) {}

Store::~Store() { OPENSSL_cleanse(key_.data(), key_.size()); }

void Store::open(uint64_t lineage, std::vector<uint64_t> ended) {
  {
    const std::lock_guard lock(mutex_);
    open_log_ = 0;
    lineage_ = lineage;
    ++opens_queued_;
    manifests_.clear();
    status_.found.reset();
    ++changes_;
  }
  post({.kind = Kind::kOpen, .lineage = lineage, .ended = std::move(ended)});
}

void Store::note_paired(uint64_t lineage) {
  if (paired_lineage_.exchange(lineage) != lineage) on_work_();
}

void Store::pin_cleared(const Position& commit) {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(cleared_, commit) == commit) return;
  }
  if (awaits_pin_) on_work_();
}

Status Store::status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

std::vector<Place> Store::chain() const {
  const std::lock_guard lock(mutex_);
  return chain_;
}

void Store::search(const Reach& reach) {
  {
    const std::lock_guard lock(mutex_);
    search_.reset();
    ++searches_queued_;
  }
  post({.kind = Kind::kFind, .reach = reach});
}

std::optional<Survey> Store::take_search() {
  const std::lock_guard lock(mutex_);
  return std::exchange(search_, std::nullopt);
}

SegmentReader Store::read_segment(uint64_t number) const {
  std::unique_lock lock(mutex_);
  const SegmentName name{lineage_, number};
  lock.unlock();
  return {disk_, key_, name};
}

void Store::condemn(const Unusable& error) {
  const std::lock_guard lock(mutex_);
  status_.found = {error.condition, error.what()};
  if (!chain_.empty()) condemned_ = {chain_.back(), *status_.found};
  ++changes_;
}

void Store::note_unfit_tail(const Position& last) {
  const std::lock_guard lock(mutex_);
  status_.unfit_tail = last;
  ++changes_;
}

Time Store::step(Time now) {
  try {
    if (now >= retry_at_) {
      retry_at_ = Time::max();
      last_open_ ? open_now(*last_open_) : publish([&](Status&) {
        if (opens_queued_ == 0) open_log_ = ++last_log_;
      });
    }
    if (writer_ && ((writer_->has_unsynced_commit() && jobs_before_sync_ == 0) ||
                    writer_->unsynced_bytes() >= tuning_.max_unsynced_bytes)) {
      if (now >= check_segments_at_) {
        check_segments_at_ = now + kCheckSegmentsEvery;
        writer_->check_segments();
      }
      sync();
      return now;
    }
    follow_pin();
    if (!ended_files_.empty() && !is_second_copy()) remove_ended();
    std::optional<Job> job = take_job();
    if (!job) return retry_at_;
    count_taken(*job);
    run(*job);
  } catch (const Error& error) {
    fail(error, now);
  }
  return now;
}

// The checkpoints that have queued behind one sync share the next.
void Store::count_taken(const Job& job) {
  const std::lock_guard lock(mutex_);
  if (jobs_before_sync_ > 0) {
    --jobs_before_sync_;
  } else if (job.kind == Kind::kCommit) {
    const auto last = std::ranges::find(jobs_.rbegin(), jobs_.rend(), Kind::kCommit, &Job::kind);
    jobs_before_sync_ = jobs_.rend() - last;
  }
  if (job.kind == Kind::kOpen) --opens_queued_;
}

void Store::run(Job& job) {
  if (job.kind == Kind::kOpen) return open_now(last_open_.emplace(std::move(job)));
  if (job.kind == Kind::kDescribe) return take_manifest(job.manifest);
  if (job.kind == Kind::kFind) return search_now(job.reach);
  if (!writer_) return;
  const bool begins = job.kind == Kind::kBeginLog || job.kind == Kind::kResumeLog;
  if (job.log != last_log_ || (begins ? retry_at_ != Time::max() : !writer_->is_open())) return;
  if (job.kind != Kind::kAppend && job.kind != Kind::kCommit) sync();
  switch (job.kind) {
    case Kind::kBeginLog:
    case Kind::kBeginBase:
      return writer_->begin_base(job.kind == Kind::kBeginBase);
    case Kind::kResumeLog:
      return job.reach.ends.empty() ? writer_->resume() : writer_->resume_from(searched_);
    case Kind::kEndBase:
      writer_->end_base();
      return publish([](Status& status) { ++status.bases; });
    case Kind::kCommit:
      committed_ = next_;
      return writer_->commit(job.entries, committed_.mark, committed_.descent);
    default:
      return writer_->append(job.entries);
  }
}

// Each builds on the last, so it counts even while the disk can't be written.
void Store::take_manifest(const Manifest& manifest) {
  next_ = {.ticket = manifest.ticket, .mark = manifest.mark, .descent = manifest.descent};
  if (writer_) writer_->describe(manifest);
}

void Store::open_now(const Job& job) {
  writer_.reset();
  vouched_for_ = {};
  retry_at_ = Time::max();
  open_lineage_ = job.lineage;
  has_checkpoint_ = false;
  find_ended(job);
  Survey found = survey(disk_, key_, job.lineage);
  Condition& condition = found.found.condition;
  if (condition == Condition::kForeign && !ended_files_.empty()) condition = Condition::kEmpty;
  if (condition != Condition::kWrongKey && condition != Condition::kTooNew)
    writer_.emplace(disk_, key_, described_, job.lineage, found, tuning_.segment_bytes,
                    keeps_way_back_);
  has_checkpoint_ = condition == Condition::kWhole;
  if (has_checkpoint_) on_saved({SavedState::Kind::kFound, job.lineage, found.found.mark});
  last_open_.reset();
  publish([&](Status& status) {
    if (opens_queued_ > 0) return;
    const bool is_condemned = condemned_ && condemned_->first == found.commit;
    status.found = is_condemned ? condemned_->second : found.found;
    chain_ = found.chain;
    ++last_log_;
    if (writer_) open_log_ = last_log_;
  });
}

void Store::find_ended(const Job& job) {
  ended_files_.clear();
  std::map<uint64_t, std::vector<std::string>> ended;
  for (const std::string& file : disk_.list()) {
    const std::optional<SegmentName> name = SegmentName::parse(file);
    if (name && name->lineage != job.lineage && std::ranges::count(job.ended, name->lineage) > 0)
      ended[name->lineage].push_back(file);
  }
  for (const auto& [lineage, files] : ended) {
    const Found last = survey(disk_, key_, lineage).found;
    if (last.condition == Condition::kWhole)
      on_saved({SavedState::Kind::kEnded, lineage, last.mark});
    const bool has_none =
        last.condition == Condition::kEmpty || last.condition == Condition::kForeign;
    for (const std::string& file : files)
      has_none ? disk_.remove(file) : ended_files_.push_back(file);
  }
}

bool Store::is_second_copy() const {
  const bool is_writing = writer_ && writer_->is_open();
  return !has_checkpoint_ && (is_writing || paired_lineage_ != open_lineage_);
}

// If that fails, the next open() tries again.
void Store::remove_ended() {
  for (const std::string& file : std::exchange(ended_files_, {})) disk_.remove(file);
}

void Store::search_now(const Reach& reach) {
  std::unique_lock lock(mutex_);
  const uint64_t lineage = lineage_;
  lock.unlock();
  searched_ = survey_base(disk_, key_, lineage, reach);
  lock.lock();
  if (--searches_queued_ == 0) search_ = searched_;
}

// The commit that is left as the earliest must be one that the disk vouches for: see survey_base().
void Store::follow_pin() {
  if (!writer_ || !writer_->awaits_pin()) return;
  awaits_pin_ = true;
  std::unique_lock lock(mutex_);
  const auto [cleared, later] = std::minmax({cleared_, vouched_for_});
  lock.unlock();
  // A later epoch may have left this disk's last commits out, and so clears none of them.
  if (cleared.leads_to(later) && writer_->pin_cleared(cleared)) publish([](Status&) {});
  awaits_pin_ = writer_->awaits_pin();
}

void Store::sync() {
  const bool commits = writer_.value().has_unsynced_commit();
  writer_.value().sync();
  has_checkpoint_ |= commits;
  if (commits) {
    failures_ = 0;
    const bool is_own = committed_.descent != Descent{};
    vouched_for_ = is_own ? committed_.descent.cleared() : committed_.mark.position;
  }
  follow_pin();
  publish([&](Status& status) {
    if (!commits) return;
    status.saved_ticket = committed_.ticket;
    status.saved = committed_.mark.position;
    status.trouble.clear();
  });
  if (commits) on_saved({SavedState::Kind::kSynced, open_lineage_, committed_.mark});
}

void Store::fail(const Error& error, Time now) {
  retry_at_ = now + tuning_.retry_after * (1 << std::min(failures_++, kMostDoublings));
  try {
    if (writer_) writer_->abandon();
  } catch (const Error&) {  // What it could not remove, it tries to again with the next base.
  }
  publish([&](Status& status) {
    open_log_ = 0;
    status.trouble = error.what();
  });
}

void Store::publish(const std::function<void(Status&)>& change) {
  const std::lock_guard lock(mutex_);
  change(status_);
  if (writer_) {
    status_.written_bytes += writer_->take_written_bytes();
    status_.stored_bytes = writer_->stored_bytes();
    status_.writes_base = writer_->writes_base();
  }
  ++changes_;
}

}  // namespace abreast::store
