#include "protocol/deploy/file_copies.h"

namespace abreast::replica {

constexpr size_t kMostKnown = 8;  // twice what two seats have of a deploy's two builds
constexpr Duration kGiveAgainAfter = 200ms;

void FileCopies::note_pair(const Record& record, const Member& self) {
  if (!record.backup || (record.primary != self && record.backup != self)) return;
  const std::string& partner = record.primary == self ? record.backup->name : record.primary.name;
  const auto seat = std::ranges::find(record.seats, partner, &Seat::name);
  if (seat != record.seats.end() && !is_known(port_.guest_files(), seat->id))
    note(port_.guest_files(), seat->id);
}

bool FileCopies::are_on_second_seat(const Record& record) const {
  const std::string& files = port_.guest_files();
  return files.empty() || std::ranges::any_of(record.seats, [&](const Seat& seat) {
           return is_known(files, seat.id);
         });
}

void FileCopies::supply(const OtherSeat& seat) {
  const bool is_on_its_way = progress().state == Work::kUnderWay && takers_id_ == seat.id;
  const std::string& files = port_.guest_files();
  if (files.empty() || is_known(files, seat.id) || clocks_.now < failed_at_ + kGiveAgainAfter ||
      (is_on_its_way && std::ranges::count(on_their_way_, files) != 0))
    return;
  begin(seat, {files});
}

void FileCopies::give(const OtherSeat& seat, const std::string& next) {
  std::vector<std::string> sets{port_.guest_files(), next};
  std::erase(sets, "");
  trouble_.clear();
  if (!sets.empty()) begin(seat, std::move(sets));
}

void FileCopies::begin(const OtherSeat& seat, std::vector<std::string> sets) {
  on_their_way_ = std::move(sets);
  takers_id_ = seat.id;
  port_.give_files(seat.address, on_their_way_);
}

Work FileCopies::progress() {
  if (on_their_way_.empty()) return {trouble_.empty() ? Work::kDone : Work::kFailed, trouble_};
  Work work = port_.giving();
  if (work.state == Work::kUnderWay) return work;
  trouble_ = work.failure;
  if (work.state == Work::kFailed) failed_at_ = clocks_.now;
  for (const std::string& files : std::exchange(on_their_way_, {})) {
    if (work.state == Work::kDone) note(files, takers_id_);
  }
  return work;
}

bool FileCopies::is_known(const std::string& files, uint64_t seat_id) const {
  return std::ranges::any_of(
      known_, [&](const Copy& copy) { return copy.seat_id == seat_id && copy.files == files; });
}

void FileCopies::note(const std::string& files, uint64_t seat_id) {
  known_.push_front({files, seat_id});
  if (known_.size() > kMostKnown) known_.pop_back();
}

}  // namespace abreast::replica
