#include "protocol/store/job_queue.h"

#include <utility>

#include "protocol/store/entries.h"

namespace abreast::store {

using Kind = JobQueue::Job::Kind;

static void add_to(Connections& connections, const JobQueue::Job& job) {
  if (job.kind == Kind::kResumeLog) connections = job.connections;
  if (job.kind != Kind::kDescribe) return;
  if (job.manifest.replaces_table) connections = {};
  for (const Row& row : job.manifest.rows) apply_row(row, connections.table);
  for (const Reset& reset : job.manifest.resets) connections.add(reset);
}

static size_t rows_in(const Manifest& manifest) {
  return manifest.rows.size() + manifest.resets.size();
}

void JobQueue::describe(Manifest manifest) {
  const std::lock_guard lock(mutex_);
  manifests_.push_back(std::move(manifest));
}

void JobQueue::post(Job job) {
  {
    const std::lock_guard lock(mutex_);
    queued_bytes_ += job.entries.size();
    jobs_.push_back(std::move(job));
    ++queued_jobs_;
  }
  on_work_();
}

std::optional<Mark> JobQueue::post_manifests() {
  std::optional<Mark> wanted;
  bool has_piled_up = false;
  {
    const std::lock_guard lock(mutex_);
    if (!manifests_.empty() && !manifests_.back().is_left_out) wanted = manifests_.back().mark;
    has_piled_up = !jobs_.empty() &&
                   rows_in(jobs_.back().manifest) > tuning_.max_queued_rows + 2 * condensed_rows_;
    for (Manifest& manifest : std::exchange(manifests_, {})) queue_manifest(std::move(manifest));
  }
  if (has_piled_up) condense_last_manifest();
  return wanted;
}

// Manifests with nothing between them, as of checkpoints that were left out, become one.
void JobQueue::queue_manifest(Manifest manifest) {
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
void JobQueue::condense_last_manifest() {
  const std::scoped_lock lock(described_mutex_, mutex_);
  if (jobs_.empty() || jobs_.back().kind != Kind::kDescribe) return;
  Connections connections = described_.connections;
  for (const Job& job : jobs_) add_to(connections, job);
  Manifest& last = jobs_.back().manifest;
  last.replace_table(connections);
  condensed_rows_ = rows_in(last);
}

std::optional<JobQueue::Job> JobQueue::take_job() {
  const std::lock_guard described_lock(described_mutex_);
  std::unique_lock lock(mutex_);
  if (jobs_.empty()) return std::nullopt;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  --queued_jobs_;
  queued_bytes_ -= job.entries.size();
  lock.unlock();
  add_to(described_.connections, job);
  if (job.manifest.description) described_.description = *job.manifest.description;
  return job;
}

}  // namespace abreast::store
