#include "protocol/membership/latest_state.h"

#include "protocol/membership/history.h"

namespace abreast::replica {

static store::Position end_of(store::Position checkpoint, uint64_t logged_batch) {
  checkpoint.batch = std::max(checkpoint.batch, logged_batch);
  return checkpoint;
}

bool is_ahead_of(const store::Position& checkpoint, const Record& record) {
  return checkpoint > store::Position{record.restoration, record.epoch, UINT64_MAX};
}

void LatestState::hear_of(const std::optional<Record>& record) {
  knows_later_record_ |= record && record->is_later_than(record_);
}

void LatestState::hear(const Testimony& testimony) {
  hear_of(testimony.record);
  hear_of(testimony.latest_seen);
  a_disk_is_ahead_ |= testimony.disk_is_ahead && testimony.latest_seen == record_;
}

void LatestState::read_notice(std::string_view text) {
  const std::optional<SavedNotice> saved = decode_saved_notice(text);
  if (saved && saved->machine == machine_ && saved->lineage == record_.lineage &&
      end_of(saved->position, saved->logged_batch) >= end_of(told_.position, told_.logged_batch))
    told_ = *saved;
  if (const std::optional<Testimony> notice = decode_testimony(text)) hear_of(notice->record);
}

bool LatestState::is_revival(const StoredState& state) const {
  return state.is_archive ||
         (record_.reason == kRevivedReason && state.checkpoint.restoration < record_.restoration);
}

std::optional<std::string> LatestState::flaw_of(const StoredState& state) const {
  if (state.machine != machine_ && !is_revival(state)) return "is another machine's.";
  const Disk* listed = record_.disk_of(machine_);
  if (listed == nullptr) return "has an older state.";
  // A revival gives up what was stored before it, and nothing that has been stored since.
  const bool is_given_up = is_revival(state) && told_.position.restoration < record_.restoration;
  const SavedNotice told = is_given_up ? SavedNotice{} : told_;
  if (state.checkpoint < std::max(listed->since, told.position))
    return "has lost checkpoints, as if it had been put back to an older copy.";
  if (end_of(state.checkpoint, state.logged_batch) < end_of(told.position, told.logged_batch))
    return "has lost the end of its input log, as if it had been put back to an older copy.";
  return std::nullopt;
}

}  // namespace abreast::replica
