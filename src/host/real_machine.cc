#include "host/real_machine.h"

#include <openssl/rand.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "host/arbiter.h"
#include "host/settings.h"

namespace abreast::host {

// More than one connection can release at a time.
constexpr size_t kSendRoomBytes = 512 << 10;

RealMachine::RealMachine(const config::Config& config)
    : config_(config),
      port_(config.service, port_options(config)),
      etcd_(config.arbiter, config.arbiter.timeout, &doorbell_),
      link_(config, doorbell_) {}

void RealMachine::start_guest() {
  image_.reset();
  guest_.emplace(guest_options(config_, port_.mtu()));
}

mirror::TrackedImage& RealMachine::image() {
  if (!shadow_) shadow_.emplace(guest_->image_bytes());
  if (!image_) image_.emplace(*guest_, shadow_->bytes(), config_.checkpoint.tracking);
  return *image_;
}

bool RealMachine::guest_has_room(size_t records, size_t bytes) {
  return guest_->input().has_room(records * kRingRecordOverhead + bytes);
}

// This fails only if the guest has lied about its place in the ring, and then only it suffers.
void RealMachine::write_to_guest(std::initializer_list<Bytes> record) {
  guest_->input().write(record);
}

bool RealMachine::has_room_for_frames() { return port_.has_send_room(kSendRoomBytes); }

void RealMachine::hang_up() {
  link_.hang_up();
  if (image_) image_->stop_tracking();
}

void RealMachine::ask_arbiter(const replica::ArbiterRequest& request) {
  etcd_.submit(request.id, to_etcd(config_, request));
}

bool RealMachine::may_start_empty(uint64_t lineage) {
  std::optional<Permit> permit = read_permit(config_);
  return permit && permit->lineage == lineage;
}

void RealMachine::started_empty() { forget_permit(config_); }

void RealMachine::seed_guest() {
  launch::Secret seed;
  random_bytes(seed);
  guest_->set_secret(seed);
  explicit_bzero(seed.data(), seed.size());
}

void RealMachine::random_bytes(MutableBytes out) {
  ABREAST_CHECK(RAND_bytes(out.data(), static_cast<int>(out.size())) == 1);
}

uint32_t RealMachine::keyed_hash(const replica::Secret& secret, uint64_t value) {
  struct {
    replica::Secret secret;
    uint64_t value;
  } input{secret, value};
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest;
  SHA256(bytes_of(input).data(), sizeof input, digest.data());
  return Reader(digest).take<uint32_t>().value_or(0);
}

void RealMachine::log(const std::string& sentence) { spdlog::info(sentence); }

}  // namespace abreast::host
