// Measures what it costs to track a purchase's writes, by faults and by patched stores: the
// guest's processor time, and the time to take the writes and bring a shadow level.
//
// usage: tracking_cost CARDS REQUESTS_PER_BATCH CHURN_MIB_S
#include <cmath>
#include <iostream>
#include <random>

#include "base/check.h"
#include "client.h"
#include "io/dirty/tracked_image.h"
#include "protocol/checkpoint/worker_pool.h"

using namespace abreast;
using namespace abreast::launch;

namespace {

constexpr uint32_t kConnections = 1000;
constexpr int kRequestsInSpell = 200'000;
constexpr double kSkew = 0.9;

std::string purchase(uint64_t card) {
  using namespace std::string_literals;
  std::string number = std::to_string(400'000'000'000'000 + card);
  int sum = 0;
  for (size_t index = 0; index < number.size(); ++index) {
    const int digit = number[index] - '0';
    sum += index % 2 == 0 ? digit * 2 % 10 + digit / 5 : digit;
  }
  return "\x00Z0100r \x00\x00\x00\xc0\x80\x00"s + "16" + number + std::to_string(9 * sum % 10) +
         "0000000000000001000108175635000005TERMINALMERCHANT0000042840";
}

GuestProcess::Options authorizer_with(uint64_t cards, const std::string& churn) {
  auto options = options_for(
      {"../authorizer", "--port", "7000", "--cards", std::to_string(cards), "--churn", churn},
      Inject::kNone);
  options.limits = guest::kUsualLimits;
  return options;
}

class Trial {
 public:
  Trial(const std::string& way, uint64_t cards, int batch_size, const std::string& churn)
      : cards_(cards), batch_size_(batch_size), guest_(authorizer_with(cards, churn)) {
    guest_.run();
    clients_ = connect_clients(guest_, kConnections);
    if (way == "untracked") return;
    image_.emplace(guest_.process(), shadow_.bytes(), config::Tracking::kLog);
    if (way == "patched") image_->patch_stores();
    const checkpoint::Extents extents = image_->restart([] {});
    image_->prepare_for_resync(extents, false);
    checkpoint::append_pages(extents, pages_);
    level_shadow({pages_});
    image_->end_resync();
  }

  void run_spell() {
    const Duration before = *guest_.process().processor_time();
    const uint64_t faults = image_ ? image_->faults() : 0;
    const uint64_t notes = image_ ? image_->patched_writes() : 0;
    following_ = {};
    for (int left = kRequestsInSpell; left > 0; left -= batch_size_) run_batch();
    auto each = [](auto total) { return std::round(100.0 * total / kRequestsInSpell) / 100; };
    std::cout << " | guest_us=" << each((*guest_.process().processor_time() - before) / 1us);
    if (!image_) return;
    std::cout << " image_us=" << each(following_ / 1us)
              << " faults=" << each(image_->faults() - faults)
              << " notes=" << each(image_->patched_writes() - notes);
  }

  void check_shadow() {
    if (!image_) return;
    guest_.run(wire::Batch::kCut);
    image_->take_all(pages_);
    level_shadow({pages_, image_->lines_taken()});
    const Time began = Clock::now();
    image_->take_all(pages_);
    std::cout << " | cut_us=" << (Clock::now() - began) / 1us;
    pages_.clear();
    checkpoint::append_pages(image_->existing(), pages_);
    ABREAST_CHECK(level_shadow({pages_}) == 0);
  }

 private:
  void run_batch() {
    for (int count = 0; count < batch_size_; ++count) {
      const double top = std::pow(cards_, 1 - kSkew);
      const double rank =
          std::pow(std::uniform_real_distribution(1.0, top)(random_), 1 / (1 - kSkew));
      const uint64_t card = static_cast<uint64_t>(rank) * 2'654'435'761 % cards_;
      clients_[sent_++ % kConnections].send(purchase(card));
    }
    guest_.skip(1ms);
    int answers = 0;
    for (const Sent& sent : guest_.run().packets) {
      Client& client = clients_[sent.record.incarnation - 1];
      client.take(sent);
      if (sent.payload.empty()) continue;
      client.acknowledge();
      answers += sent.payload.substr(2, 4) == "0110" ? 1 : 0;
    }
    ABREAST_CHECK(answers == batch_size_);
    if (!image_) return;
    const Time began = Clock::now();
    image_->take_some(pages_);
    level_shadow({pages_, image_->lines_taken()});
    following_ += Clock::now() - began;
  }

  // Says how many pages differed.
  size_t level_shadow(checkpoint::Writes writes) {
    const checkpoint::Image both = image_->image();
    size_t differed = 0;
    compare_pages(both, writes, {}, [&](size_t index, checkpoint::LineMask lines) {
      const checkpoint::PageNumber page = writes.pages[index];
      checkpoint::copy_lines(both.shadow_page(page), both.live_page(page), lines);
      differed += lines != 0 ? 1 : 0;
    });
    return differed;
  }

  uint64_t cards_;
  int batch_size_;
  Driver guest_;
  std::vector<Client> clients_;
  dirty::Mapping shadow_{guest::kImageBytes};
  std::optional<dirty::TrackedImage> image_;
  checkpoint::PageList pages_;
  std::mt19937_64 random_{std::random_device()()};
  uint64_t sent_ = 0;
  Duration following_{};
};

}  // namespace

int main(int count, char** arguments) try {
  if (count != 4)
    return std::cerr << "usage: tracking_cost CARDS REQUESTS_PER_BATCH CHURN_MIB_S\n", 2;
  for (const char* way : {"untracked", "faulting", "patched"}) {
    Trial trial(way, std::stoull(arguments[1]), std::stoi(arguments[2]), arguments[3]);
    std::cout << way;
    for (int spell = 0; spell < 2; ++spell) trial.run_spell();  // the first is cold
    trial.check_shadow();
    std::cout << std::endl;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
