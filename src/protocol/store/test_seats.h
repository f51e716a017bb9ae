// Machines with real senders, receivers, stores and keepers, on disks and a network that lose all
// that real ones may. The test plays their nodes.
#pragma once

#include <random>

#include "protocol/checkpoint/no_link.h"
#include "protocol/checkpoint/test_pair.h"
#include "protocol/store/loader.h"
#include "protocol/store/memory_disk.h"

namespace abreast::store {

struct TestState {
  Buffer image;
  Table table;

  bool operator==(const TestState&) const = default;
};

class TestSeats {
 public:
  static constexpr size_t kPages = 24;
  static constexpr uint64_t kLineage = 0xabc;
  static constexpr Key kKey{1, 2, 3};
  static constexpr Tuning kTuning{.segment_bytes = 64 << 10,
                                  .frame_bytes = 8 << 10,
                                  .max_queued_bytes = 32 << 10,
                                  .max_unsynced_bytes = 32 << 10,
                                  .slack_bytes = 32 << 10,
                                  .base_bytes_per_second = 4 << 20,
                                  .retry_after = 2ms};

  // All that dies with a process.
  struct Process {
    std::optional<Store> store;
    std::optional<Keeping> keeping;
    checkpoint::TestImage guest{kPages};
    std::optional<Journals> journals;
    std::optional<checkpoint::ImageSender> sender;
    std::optional<checkpoint::ImageReceiver> receiver;
    checkpoint::TestLink link{10us};
    Table table;
    std::vector<Row> rows;  // that have changed
  };

  struct Seat {
    Process* operator->() const { return process.get(); }

    std::string address;
    MemoryDisk own_disk;
    MemoryDisk promise_disk;
    MemoryDisk log_disk;
    Key key = kKey;
    uint64_t room_bytes = UINT64_MAX;
    bool is_cut_off = false;
    bool disk_hangs = false;
    std::unique_ptr<Process> process;
  };

  TestSeats(uint64_t seed, bool stores) : random(seed), stores_(stores) {
    for (Seat& seat : seats) {
      seat.address = std::string(1, static_cast<char>('a' + (&seat - seats.data())));
      start(seat);
      promise(seat, 1);
    }
  }

  void start(Seat& seat) {
    Process& process = *(seat.process = std::make_unique<Process>());
    if (stores_) process.store.emplace(seat.own_disk, kKey, kTuning);
    process.keeping.emplace(
        Keeping::Setup{.promise_disk = seat.promise_disk,
                       .log_disk = seat.log_disk,
                       .key = seat.key,
                       .store = stores_ ? &*process.store : nullptr,
                       .own_address = seat.address,
                       .room_bytes = seat.room_bytes,
                       .tuning = kTuning,
                       .send = [this, &seat](const std::string& to, Buffer bytes) {
                         sent_bytes += bytes.size();
                         on_way.push_back({&seat, &seats.at(to.at(0) - 'a'), std::move(bytes)});
                       }});
    process.journals.emplace(*process.keeping, process.guest);
    if (stores_) {
      process.store->open(kLineage);
      process.store->insist(true);
      while (process.store->step(now) <= now) {
      }
    }
    process.keeping->step_keeper(now);
  }
  // The process and its shadow stay.
  void start_guest(Seat& seat) {
    hang_up();
    end_endpoint(seat);
    seat->journals.value().leave_shadow();
    seat->guest.leftovers().reset();
    seat->guest.shadow_log().begin(0, {});
    std::ranges::fill(seat->guest.live, 0);
    write(seat);
    seat->journals.emplace(*seat->keeping, seat->guest);
  }
  void lose_power(Seat& seat) {
    hang_up();
    for (MemoryDisk* disk : {&seat.own_disk, &seat.promise_disk, &seat.log_disk})
      disk->lose_power([&](uint64_t bound) { return random() % bound; });
    start(seat);
  }
  void destroy(Seat& seat) {
    hang_up();
    seat.process.reset();
    seat.own_disk = seat.promise_disk = seat.log_disk = {};
    start(seat);
  }

  // Each thread may do one thing.
  void step() {
    now += 100us;
    for (Seat& seat : seats) {
      if (seat->sender) seat->sender->step(now);
      if (seat->receiver) seat->receiver->step(now);
      if (seat->store && !seat.disk_hangs && chance(70)) seat->store->step(now);
      if (chance(70)) seat->keeping->step_keeper(now);
      if (chance(70)) seat->keeping->step_sender(now);
    }
    for (; !on_way.empty() && chance(70); on_way.pop_front()) {
      auto& [from, to, bytes] = on_way.front();
      if (from->is_cut_off || to->is_cut_off || random() % 1000 < loss_per_mille) continue;
      on_delivery(bytes);
      (*to)->keeping->deliver(from->address, std::move(bytes));
    }
  }
  // Says whether that came about.
  bool run_until(const std::function<bool()>& done, Duration most = 20s) {
    for (const Time end = now + most; !done(); step()) {
      if (now >= end) return false;
    }
    return true;
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }
  bool chance(uint64_t percent) { return random() % 100 < percent; }

  bool promise(Seat& seat, uint64_t promised) {
    const Promise promise{{kLineage, 0, promised}, "promise " + std::to_string(promised)};
    seat->keeping->write_promise(promise);
    while (seat->keeping->step_keeper(now) <= now &&
           seat->keeping->keeper_status().promise != promise) {
    }
    return seat->keeping->keeper_status().promise == promise;
  }
  Term term() const { return {kLineage, restoration, epoch}; }

  void write(Seat& seat, int times = 3) {
    constexpr size_t kImageBytes = kPages * checkpoint::kPageBytes;
    for (; times > 0; --times) {
      const size_t at = random() % kImageBytes;
      Buffer bytes(std::min<size_t>(chance(6) ? 9000 : 40, kImageBytes - at));
      if (chance(75)) std::ranges::generate(bytes, [&] { return random(); });
      seat->guest.write(at, bytes);
      seat->rows.push_back({random() % 20, random() % 3, random()});
      apply_row(seat->rows.back(), seat->table);
    }
  }
  void serve(Seat& seat, checkpoint::ImageLink& link) {
    end_endpoint(seat);
    seat->sender.emplace(
        checkpoint::ImageSender::Setup{seat->guest, link, checkpoint::WorkerPool::alone(), 1},
        checkpoint::PageHashKey{1}, random(), false);
  }
  void serve_alone(Seat& seat) { serve(seat, no_link_); }
  // `backup` keeps its guest through the resync, if it has one.
  void link(Seat& primary, Seat& backup, bool has_state = false) {
    hang_up();
    primary->link = backup->link = checkpoint::TestLink(10us);
    primary->link.peer = &backup->link;
    backup->link.peer = &primary->link;
    serve(primary, primary->link);
    end_endpoint(backup);
    backup->guest.guest_has_state() = has_state;
    backup->receiver.emplace(checkpoint::ImageReceiver::Setup{backup->guest, backup->link,
                                                              checkpoint::WorkerPool::alone(), 1},
                             true, nullptr);
    pair_ = {&primary, &backup};
    checkpoints_ = 0;
  }
  void hang_up() {
    for (Seat* seat : std::exchange(pair_, {})) end_endpoint(*seat);
  }

  // Gives the next checkpoint's position to a machine's stores.
  Manifest describe(Seat& seat) {
    Manifest manifest{.ticket = ++batch,
                      .mark = {{restoration, epoch, batch}, now.time_since_epoch().count()},
                      .description = "as of " + std::to_string(batch / 4),
                      .rows = std::exchange(seat->rows, {})};
    if (cleared) descent.extend(manifest.mark.position, manifest.mark.stamp_ns, *cleared);
    manifest.descent = descent;
    states[manifest.mark.position] = {seat->guest.live, seat->table};
    seat->keeping->describe_checkpoint(manifest);
    return manifest;
  }
  // Of a primary with no backup. It returns once the guest may run again, if it may.
  std::optional<Position> save(Seat& seat, Duration most = 20s) {
    const Position position = describe(seat).mark.position;
    seat->sender.value().save();
    return await(*seat->sender, checkpoint::ImageEvent::kCaptured, most) ? std::optional(position)
                                                                         : std::nullopt;
  }
  // Of the pair. Unless it `arrives`, only the primary has it.
  Position checkpoint(bool arrives = true) {
    Seat& primary = *pair_.at(0);
    Seat& backup = *pair_.at(1);
    primary->sender.value().prepare_cut();
    await(*primary->sender, checkpoint::ImageEvent::kReadyToCut);
    Manifest manifest = describe(primary);
    primary->sender->capture(++checkpoints_);
    await(*primary->sender, checkpoint::ImageEvent::kCaptured);
    if (!arrives) return manifest.mark.position;
    await(backup->receiver.value(), checkpoint::ImageEvent::kArrived);
    backup->table = primary->table;
    backup->rows.clear();
    manifest.replace_table({backup->table});
    manifest.descent = {};
    backup->keeping->describe_checkpoint(manifest);
    backup->receiver->install();
    await(*backup->receiver, checkpoint::ImageEvent::kInstalled);
    return manifest.mark.position;
  }
  bool has_saved(Seat& seat, const Position& commit) const {
    return !stores_ || seat->store->status().saved >= commit;
  }
  bool await_kept(Seat& seat, const Position& commit) {
    return run_until([&] { return seat->keeping->kept_status().kept >= commit; });
  }

  // Gives the failure, if any. After `most` it gives the load up.
  std::optional<std::string> load(Seat& seat, std::optional<LoadPlan> plan, Duration most = 60s) {
    end_endpoint(seat);
    Loader loader({seat->guest, no_link_, checkpoint::WorkerPool::alone(), 1}, *seat->journals,
                  std::move(plan));
    std::optional<checkpoint::ImageNews> news;
    run_until(
        [&] {
          loader.step(now);
          return (news = loader.take_news()).has_value();
        },
        most);
    loader.hand_over();
    if (!news || news->failure) return news ? news->failure : "It was given up.";
    seat->table = seat->keeping->take_loaded_connections().table;
    seat->rows.clear();
    return std::nullopt;
  }
  static TestState state_of(const Seat& seat) { return {seat->guest.live, seat->table}; }

  struct Parcel {
    Seat* from;
    Seat* to;
    Buffer bytes;
  };

  std::mt19937_64 random;
  Time now{1h};
  std::deque<Parcel> on_way;
  std::function<void(Buffer& message)> on_delivery = [](Buffer&) {};
  uint64_t loss_per_mille = 0;
  uint64_t sent_bytes = 0;
  std::array<Seat, 3> seats;
  uint64_t restoration = 0;
  uint64_t epoch = 1;
  uint64_t batch = 0;
  std::optional<Position> cleared;  // with this, commits have a descent
  Descent descent;
  std::map<Position, TestState> states;  // of every checkpoint

 private:
  static void end_endpoint(Seat& seat) {
    if (seat->sender) seat->sender->hand_over();
    if (seat->receiver) seat->receiver->hand_over();
    seat->sender.reset();
    seat->receiver.reset();
  }
  bool await(checkpoint::ImageEndpoint& endpoint, checkpoint::ImageEvent event,
             Duration most = 20s) {
    return run_until(
        [&] {
          const std::optional<checkpoint::ImageNews> news = endpoint.take_news();
          if (news && news->failure) throw Error(*news->failure);
          return news && news->event == event;
        },
        most);
  }

  const bool stores_;
  checkpoint::NoLink no_link_;
  std::vector<Seat*> pair_;
  uint64_t checkpoints_ = 0;
};

}  // namespace abreast::store
