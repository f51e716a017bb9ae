// One machine's disk, and the thread that writes it. The store on it is the real one.
//
// It also keeps the image of each checkpoint that it may hold, so that the oracle can tell what a
// loss of power would leave without reading the store each time.
#pragma once

#include <deque>
#include <map>

#include "protocol/store/memory_disk.h"
#include "protocol/store/store.h"
#include "sim/log_disk.h"

namespace abreast::sim {

inline std::string text_of(const store::Position& commit) {
  return fmt::format("{}.{}.{}", commit.restoration, commit.epoch, commit.batch);
}

// What a machine has as a keeper: see Keeping. Without storage it is the process's.
struct KeptFiles {
  store::MemoryDisk promise;
  store::MemoryDisk log;
  // What those have synced.
  store::Term promised;
  store::Holding holding;
  std::shared_ptr<const GuestMemory> image;
  std::map<store::Position, std::shared_ptr<const GuestMemory>> sent;  // that it may yet sync
};

class Disk final : store::Disk {
 public:
  static constexpr store::Key kKey{1, 2, 3};
  // In proportion to these images, so that most runs compact several times.
  static constexpr store::Tuning kTuning{.segment_bytes = 64 << 10,
                                         .frame_bytes = 8 << 10,
                                         .max_queued_bytes = 32 << 10,
                                         .max_unsynced_bytes = 32 << 10,
                                         .slack_bytes = 32 << 10,
                                         .base_bytes_per_second = 4 << 20,
                                         .retry_after = 100ms};

  struct Checkpoint {
    store::Position position;
    std::shared_ptr<const GuestMemory> image;
  };
  struct Contents {
    store::MemoryDisk files;
    store::MemoryRingDisk ring;
    KeptFiles kept;
    std::string kept_record;
    std::shared_ptr<const GuestMemory> synced;
    store::Position synced_at;
    std::deque<Checkpoint> later;  // that may have been written
    // The machine was reverted then, and has not found out. So the commits of that epoch which it
    // has not seen cleared seem to be others than its keeper's.
    std::optional<store::Position> reverted_at;
  };

  Disk(World& world, Host& host);

  // A process starts, or has ended. What the last had queued is gone.
  void start();
  void stop() { is_running_ = false; }
  store::Store& store() { return *store_; }
  LogDisk& log() { return log_; }
  const LogDisk& log() const { return log_; }
  Duration time_for_sync();
  // As of the last step that has taken its time.
  const store::Status& status() const { return status_; }
  void open(uint64_t lineage, const std::vector<uint64_t>& ended);
  // The store is about to be given that checkpoint.
  void note_image(const store::Position& position, std::shared_ptr<const GuestMemory> image);
  KeptFiles& kept() { return contents_.kept; }
  std::string& kept_record() { return contents_.kept_record; }
  const Contents& contents() const { return contents_; }
  uint64_t lineage() const { return lineage_; }
  // For roll_back().
  void copy_now_and_then();
  void check_loaded(Bytes live);
  void set_reverted(bool is_reverted);
  // By what the process has found on it.
  bool is_forked_from(const store::Holding& kept) const;

  // What it would bring back after a loss of power. Null if it has no checkpoint.
  const GuestMemory* synced_image() const { return contents_.synced.get(); }
  const store::Position& synced_at() const { return contents_.synced_at; }
  // No fault has taken a synced checkpoint from it, or it has synced another since.
  bool is_intact() const { return is_intact_; }

  // Faults. All but the last are for a machine that is off.
  void lose_power();
  void wipe();
  // As a release without seats would have left it, with that record.
  void forget_seat(std::string record);
  bool has_copy() const { return !copies_.empty(); }
  void roll_back();  // to any of those
  void set_trouble(int change, bool is_full);

 private:
  void step();
  void take_status();
  bool has_found_fork() const;
  void note_synced(const store::Position& position);
  void audit();

  std::vector<std::string> list() override { return contents_.files.list(); }
  void create(const std::string& name, Bytes contents) override;
  void append(const std::string& name, Bytes bytes) override;
  void sync(const std::string& name) override;
  void remove(const std::string& name) override { contents_.files.remove(name); }
  uint64_t size(const std::string& name) override { return contents_.files.size(name); }
  bool read(const std::string& name, uint64_t offset, MutableBytes bytes) override {
    return contents_.files.read(name, offset, bytes);
  }

  World& world_;
  Host& host_;
  Scheduler::Alarm& alarm_;
  Contents contents_;
  LogDisk log_;
  std::vector<Contents> copies_;  // that an operator might put back
  Time next_copy_at_{};
  bool is_intact_ = true;
  std::array<int, 2> troubles_{};  // it fails, and it is full

  bool is_running_ = false;
  std::optional<store::Store> store_;
  store::Status status_;
  uint64_t changes_ = 0;
  uint64_t lineage_ = 0;
  Time busy_until_{};
  bool has_synced_ = false;  // in this step
  bool has_appended_ = false;
};

}  // namespace abreast::sim
