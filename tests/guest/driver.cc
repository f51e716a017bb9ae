#include "driver.h"

#include <pwd.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/check.h"
#include "base/process_end.h"

namespace abreast::launch {
namespace {

constexpr Duration kPatience = 60s;

GuestProcess::Options logging_to(const Descriptor& log, GuestProcess::Options options) {
  if (options.log_fd == STDERR_FILENO) options.log_fd = log.get();
  return options;
}

template <typename Record>
Record take(Reader& reader) {
  auto record = reader.take<Record>();
  ABREAST_CHECK(record.has_value());
  return *record;
}

Sent take_packet(Reader& reader) {
  auto record = take<wire::OutPacket>(reader);
  auto packet = wire::parse_packet(reader.rest());
  ABREAST_CHECK(packet.has_value());
  Bytes payload = std::exchange(packet->segment.payload, {});
  return {record, packet->segment, {payload.begin(), payload.end()}};
}

}  // namespace

GuestProcess::Options options_for(std::vector<std::string> command, Inject inject) {
  command.front().insert(0, BUILD_FOLDER "/tests/");
  guest::LimitSettings limits = guest::kUsualLimits;
  limits[Limit::kMemory] = 1024;
  return {.command = std::move(command),
          .user = geteuid() == 0 ? "nobody" : getpwuid(geteuid())->pw_name,
          .limits = limits,
          .inject = inject,
          .runtime = BUILD_FOLDER "/libabreast-guest.so",
          .service = kService};
}

Driver::Driver(GuestProcess::Options options)
    : log_(memfd_create("log", MFD_CLOEXEC)), process_(logging_to(log_, std::move(options))) {
  size_t bytes = guest::kImageBytes;
  void* image = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, process_.image_fd(), 0);
  ABREAST_CHECK(image != MAP_FAILED);
  image_.reset(static_cast<uint8_t*>(image), [bytes](void* mapped) { munmap(mapped, bytes); });
  Output none;
  read_until(wire::RecordKind::kParked, none);
  process_.set_secret({1, 2, 3});
}

void Driver::queue(const wire::InPacket& record, const wire::Segment& segment) {
  Buffer& bytes = queued_.emplace_back();
  append(bytes, bytes_of(record));
  wire::append_packet(bytes, segment);
}

void Driver::feed(uint8_t flags) {
  if (std::exchange(parked_, false)) process_.resume();
  flags |= flags_;
  if (time_) flags |= wire::Batch::kSetsTime;
  wire::Batch batch{.flags = flags,
                    .order_count = static_cast<uint8_t>(orders_.size()),
                    .file_answer = file_answer_,
                    .packet_count = static_cast<uint32_t>(queued_.size()),
                    .number = ++batch_,
                    .stamp_ns = now_ns_};
  ABREAST_CHECK(process_.input().write(
      {bytes_of(batch), time_ ? bytes_of(*time_) : Bytes{}, bytes_of_all(orders_)}));
  time_.reset();
  orders_.clear();
  for (const Buffer& record : queued_) ABREAST_CHECK(process_.input().write({record}));
  queued_.clear();
  process_.publish();
}

Output Driver::run(uint8_t flags) {
  if (notes_ && parked_) notes_->start_over();
  feed(flags);
  Output output;
  read_until(wire::RecordKind::kConsumed, output);
  parked_ = (flags & wire::Batch::kCut) != 0;
  if (parked_) read_until(wire::RecordKind::kParked, output);
  // A thread that runs on between batches has writes that only the next will tell of.
  if (notes_ && (parked_ || runaway_threads_ == 0)) notes_->check(batch_);
  return output;
}

void Driver::read_until(wire::RecordKind last, Output& output) {
  for (Time deadline = Clock::now() + kPatience;;) {
    auto record = process_.output().read(scratch_);
    if (!record) {
      if (auto reason = process_.exit_reason()) throw Error("The guest " + *reason + ": " + log());
      ABREAST_CHECK(Clock::now() < deadline);
      process_.await_output(deadline);
      continue;
    }
    Reader reader(*record);
    auto kind = static_cast<wire::RecordKind>(record->front());
    if (kind == wire::RecordKind::kOutPacket) {
      output.packets.push_back(take_packet(reader));
    } else if (kind == wire::RecordKind::kClosed) {
      output.closed.push_back(take<wire::Closed>(reader).incarnation);
    } else {
      ABREAST_CHECK(kind == last);
      if (kind == wire::RecordKind::kParked) return;
      auto consumed = take<wire::Consumed>(reader);
      ABREAST_CHECK(consumed.batch == batch_);
      next_timer_ns_ = consumed.next_timer_ns;
      phase_ = consumed.phase;
      is_listening_ = consumed.not_listening == 0;
      if (consumed.ending != wire::Consumed::Ending::kNone)
        endings_.push_back(
            describe_end(consumed.ending == wire::Consumed::Ending::kExit, consumed.ending_number));
      repeats_ = consumed.repeats;
      for (draws_.clear(); const auto draw = reader.take<uint64_t>();) draws_.push_back(*draw);
      runaway_threads_ = consumed.runaway_threads;
      has_paused_call_ = consumed.has_paused_call != 0;
      has_sole_file_ = consumed.has_sole_file != 0;
      has_inner_waits_ = consumed.has_inner_waits != 0;
      return;
    }
  }
}

Output Driver::wait(Duration duration) {
  Output all;
  int64_t end_ns = now_ns_ + duration.count();
  while (next_timer_ns_ <= end_ns && now_ns_ < end_ns) {
    now_ns_ = std::min(end_ns, std::max(now_ns_ + 1'000'000, next_timer_ns_));
    Output more = run();
    all.packets.insert(all.packets.end(), more.packets.begin(), more.packets.end());
    all.closed.insert(all.closed.end(), more.closed.begin(), more.closed.end());
  }
  now_ns_ = end_ns;
  return all;
}

std::string Driver::run_to_exit() {
  try {
    // How many batches a busy guest needs depends on the machine's speed.
    Time deadline = Clock::now() + kPatience;
    do {
      wait(10s);
    } while (wants_a_batch() && Clock::now() < deadline);
  } catch (const Error&) {
    return process_.exit_reason().value_or("");
  }
  return "is still running";
}

void Driver::for_each_extent(const std::function<void(uint64_t, Bytes)>& visit) const {
  int fd = process_.image_fd();
  for (off_t begin = 0, end = 0; (begin = lseek(fd, end, SEEK_DATA)) >= 0;) {
    end = lseek(fd, begin, SEEK_HOLE);
    visit(begin, {image_.get() + begin, image_.get() + end});
  }
}

void Driver::erase_image() {
  ABREAST_CHECK(parked_);
  for_each_extent([&](uint64_t at, Bytes bytes) { std::memset(&image_[at], 0, bytes.size()); });
}

void Driver::overwrite_with(const Driver& twin) {
  ABREAST_CHECK(twin.parked_);
  erase_image();
  twin.for_each_extent([&](uint64_t at, Bytes bytes) { std::ranges::copy(bytes, &image_[at]); });
  now_ns_ = twin.now_ns_;
  next_timer_ns_ = twin.next_timer_ns_;
}

std::unique_ptr<Driver> Driver::hand_over(GuestProcess::Options options,
                                          const std::function<void(MutableBytes)>& alter,
                                          guest::HandOver how) {
  ABREAST_CHECK(parked_);
  const guest::Bequest bequest =
      how == guest::HandOver::kInPlace ? process_.bequest() : guest::Bequest{};
  const Descriptor stream = process_.hand_over_files(how);
  Buffer state;
  for (bool is_sending = true; is_sending; std::this_thread::sleep_for(100us)) {
    is_sending = process_.is_checking_files() && !process_.exit_reason();
    for (ssize_t count = 0;
         (count = recv(stream.get(), scratch_.data(), scratch_.size(), MSG_DONTWAIT)) > 0;)
      append(state, Bytes(scratch_).first(count));
  }
  kill(process_.pid(), SIGKILL);
  if (alter) alter(state);
  const Descriptor copy(memfd_create("state", MFD_CLOEXEC));
  ABREAST_CHECK(pwrite(copy.get(), state.data(), state.size(), 0) == std::ssize(state));
  options.last_files_fd = copy.get();
  options.last_volumes = process_.volume_paths();
  auto next = std::make_unique<Driver>(std::move(options));
  const Region window = next->process_.layout().back();
  for (const Region& kept : std::span(bequest.kept).first(bequest.kept_count)) {
    const uint64_t offset = window.image_offset + kept.guest_address - window.guest_address;
    std::memcpy(&next->image_[offset], &image_[kept.image_offset], kept.bytes);
  }
  next->now_ns_ = now_ns_;
  next->batch_ = batch_;
  return next;
}

std::string Driver::log() const {
  std::ostringstream text;
  text << std::ifstream("/proc/self/fd/" + std::to_string(log_.get())).rdbuf();
  return text.str();
}

}  // namespace abreast::launch
