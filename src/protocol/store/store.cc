#include "protocol/store/store.h"

#include "base/span.h"
#include <openssl/crypto.h>

#include <algorithm>
#include <utility>

#include "protocol/store/entries.h"

namespace abreast::store {

using Kind = Store::Job::Kind;

constexpr int kMostDoublings = 5;
constexpr Duration kCheckSegmentsEvery = 1s;

static void add_to(Connections& connections, const Store::Job& job) {
  if (job.kind == Kind::kResumeLog) connections = job.connections;
  if (job.kind != Kind::kDescribe) return;
  if (job.manifest.replaces_table) connections = {};
  for (const Row& row : job.manifest.rows) apply_row(row, connections.table);
  for (const Reset& reset : job.manifest.resets) connections.add(reset);
}

static size_t rows_in(const Manifest& manifest) {
  return manifest.rows.size() + manifest.resets.size();
}

Store::Store(Disk& disk, const Key& key, Tuning tuning, std::function<void()> on_work)
    : disk_(disk), key_(key), tuning_(tuning), on_work_(std::move(on_work)) {}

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

void Store::describe(Manifest manifest) {
  const std::lock_guard lock(mutex_);
  manifests_.push_back(std::move(manifest));
}

Status Store::status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

Connections Store::take_loaded_connections() {
  const std::lock_guard lock(mutex_);
  return std::exchange(loaded_, {});
}

void Store::keep_loaded_connections(Connections connections) {
  const std::lock_guard lock(mutex_);
  loaded_ = std::move(connections);
}

void Store::post(Job job) {
  {
    const std::lock_guard lock(mutex_);
    queued_bytes_ += job.entries.size();
    jobs_.push_back(std::move(job));
    ++queued_jobs_;
  }
  on_work_();
}

bool Store::post_manifests() {
  bool is_wanted = false;
  bool has_piled_up = false;
  {
    const std::lock_guard lock(mutex_);
    is_wanted = !manifests_.empty() && !manifests_.back().is_left_out;
    has_piled_up = !jobs_.empty() &&
                   rows_in(jobs_.back().manifest) > tuning_.max_queued_rows + 2 * condensed_rows_;
    for (Manifest& manifest : std::exchange(manifests_, {})) queue_manifest(std::move(manifest));
  }
  if (has_piled_up) condense_last_manifest();
  on_work_();
  return is_wanted;
}

// Manifests with nothing between them, as of checkpoints that were left out, become one.
void Store::queue_manifest(Manifest manifest) {
  if (jobs_.empty() || jobs_.back().kind != Kind::kDescribe) {
    ++queued_jobs_;
    return jobs_.push_back({.kind = Kind::kDescribe, .manifest = std::move(manifest)});
  }
  Manifest& last = jobs_.back().manifest;
  if (!manifest.description) manifest.description = std::move(last.description);
  if (!manifest.replaces_table) {
    last.rows.insert(last.rows.end(), manifest.rows.begin(), manifest.rows.end());
    last.resets.insert(last.resets.end(), manifest.resets.begin(), manifest.resets.end());
    manifest.replaces_table = last.replaces_table;
    manifest.rows = std::move(last.rows);
    manifest.resets = std::move(last.resets);
  }
  last = std::move(manifest);
}

// Connections that have come and gone behind a disk that hangs then take no memory.
void Store::condense_last_manifest() {
  const std::scoped_lock lock(described_mutex_, mutex_);
  if (jobs_.empty() || jobs_.back().kind != Kind::kDescribe) return;
  Connections connections = described_.connections;
  for (const Job& job : jobs_) add_to(connections, job);
  Manifest& last = jobs_.back().manifest;
  last.replaces_table = true;
  last.rows.clear();
  for (const auto& [tuple, row] : connections.table) last.rows.push_back(row);
  last.resets.assign(connections.resets.begin(), connections.resets.end());
  condensed_rows_ = rows_in(last);
}

std::vector<Place> Store::chain() const {
  const std::lock_guard lock(mutex_);
  return chain_;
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
      trace::Span span{"sync", {}, uint32_t(writer_->unsynced_bytes() >> 10)};
      sync();
      return now;
    }
    std::optional<Job> job = take_job();
    if (!job) return retry_at_;
    trace::Span span{"seal-write", 20us, uint32_t(job->entries.size() >> 10)};
    run(*job);
  } catch (const Error& error) {
    fail(error, now);
  }
  return now;
}

// The checkpoints that have queued behind one sync share the next.
std::optional<Store::Job> Store::take_job() {
  const std::lock_guard described_lock(described_mutex_);
  std::unique_lock lock(mutex_);
  if (jobs_.empty()) return std::nullopt;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  --queued_jobs_;
  queued_bytes_ -= job.entries.size();
  if (jobs_before_sync_ > 0) {
    --jobs_before_sync_;
  } else if (job.kind == Kind::kCommit) {
    const auto last = std::ranges::find(jobs_.rbegin(), jobs_.rend(), Kind::kCommit, &Job::kind);
    jobs_before_sync_ = jobs_.rend() - last;
  }
  if (job.kind == Kind::kOpen) --opens_queued_;
  lock.unlock();
  add_to(described_.connections, job);
  return job;
}

void Store::run(Job& job) {
  if (job.kind == Kind::kOpen) return open_now(last_open_.emplace(std::move(job)));
  if (job.kind == Kind::kDescribe) return take_manifest(job.manifest);
  if (!writer_) return;
  const bool begins = job.kind == Kind::kBeginLog || job.kind == Kind::kResumeLog;
  if (job.log != last_log_ || (begins ? retry_at_ != Time::max() : !writer_->is_open())) return;
  if (job.kind != Kind::kAppend && job.kind != Kind::kCommit) sync();
  switch (job.kind) {
    case Kind::kBeginLog:
    case Kind::kBeginBase:
      return writer_->begin_base(job.kind == Kind::kBeginBase);
    case Kind::kResumeLog:
      return writer_->resume();
    case Kind::kEndBase:
      writer_->end_base();
      return publish([](Status& status) { ++status.bases; });
    case Kind::kCommit:
      committed_ = next_;
      return writer_->commit(job.entries, committed_.mark);
    default:
      return writer_->append(job.entries);
  }
}

// Each builds on the last, so it counts even while the disk can't be written.
void Store::take_manifest(const Manifest& manifest) {
  next_ = {manifest.ticket, manifest.mark};
  if (manifest.description) described_.description = *manifest.description;
  if (writer_) writer_->describe(manifest);
}

void Store::open_now(const Job& job) {
  writer_.reset();
  retry_at_ = Time::max();
  for (const std::string& file : disk_.list()) {
    const std::optional<SegmentName> name = SegmentName::parse(file);
    if (name && name->lineage != job.lineage && std::ranges::count(job.ended, name->lineage) > 0)
      disk_.remove(file);
  }
  const Survey found = survey(disk_, key_, job.lineage);
  const Condition condition = found.found.condition;
  if (condition != Condition::kWrongKey && condition != Condition::kTooNew)
    writer_.emplace(disk_, key_, described_, job.lineage, found, tuning_.segment_bytes);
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

void Store::sync() {
  const bool commits = writer_.value().has_unsynced_commit();
  writer_.value().sync();
  if (commits) failures_ = 0;
  publish([&](Status& status) {
    if (!commits) return;
    status.saved_ticket = committed_.ticket;
    status.saved = committed_.mark.position;
    status.trouble.clear();
  });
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
