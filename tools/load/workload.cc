#include "load/workload.h"

#include <numbers>
#include <numeric>

namespace abreast::load {
namespace {

struct Ingredient {
  double share;
  Kind kind;
  bool too_large = false;
};

// The rest are ordinary purchases.
constexpr std::array<Ingredient, 6> kMix{{
    {0.05, Kind::kRefund},
    {0.05, Kind::kInquiry},
    {0.03, Kind::kEcho},
    {0.015, Kind::kPurchase, true},
    {0.002, Kind::kRefund, true},
    {0.003, Kind::kMistypedCard},
}};
constexpr double kChipDataShare = 0.2;
constexpr int64_t kMaxOrdinaryAmountCents = 10'000;

Random seeded(uint64_t seed, uint64_t worker, uint64_t stream) {
  std::seed_seq sequence{seed, seed >> 32, worker, stream};
  return Random(sequence);
}

// Steps of this size visit every card once, and put neighbours in rank far apart.
uint64_t scattering_stride(uint64_t cards) {
  auto stride = static_cast<uint64_t>(static_cast<double>(cards) / std::numbers::phi);
  while (std::gcd(stride, cards) != 1) ++stride;
  return stride;
}

}  // namespace

Workload::Workload(const Options& options, uint32_t worker)
    : options_(options),
      random_(seeded(options.seed, worker, 0)),
      side_random_(seeded(options.seed, worker, 1)),
      shape_random_(seeded(options.seed, worker, 2)),
      card_ranks_(options.cards, options.card_skew),
      card_stride_(scattering_stride(options.cards)) {
  std::vector<double> own_weights;
  double total_weight = 0;
  for (uint32_t rank = 0; rank < options.connections; ++rank) {
    double weight = Zipf::weight(rank, options.connection_skew);
    total_weight += weight;
    if (rank % options.workers == worker) own_weights.push_back(weight);
  }
  connections_ = own_weights.size();
  double own_weight = std::accumulate(own_weights.begin(), own_weights.end(), 0.0);
  requests_per_second_ = options.requests_per_second * own_weight / total_weight;
  connection_picker_ = {own_weights.begin(), own_weights.end()};
}

Workload::Write Workload::draw_write() {
  // The option is a share of requests, and this is the share of writes.
  const double share = options_.pipelined_share;
  const double pipelined_writes = share / (share + kPipelined * (1 - share));
  Write write{.requests = draw_fraction(shape_random_) < pipelined_writes ? kPipelined : 1};
  if (draw_fraction(shape_random_) < options_.split_share)
    write.cut_at = draw_fraction(shape_random_);
  return write;
}

Duration Workload::draw_gap(Duration elapsed) {
  constexpr double kMaxGapSeconds = 1e8;
  auto steps = static_cast<double>(std::max(elapsed, 0ns) / options_.step_period);
  double growth = 1 + steps * options_.rate_step / options_.requests_per_second;
  double seconds = -std::log1p(-draw_fraction(random_)) / (requests_per_second_ * growth);
  return from_seconds(std::min(seconds, kMaxGapSeconds));
}

Exchange Workload::draw_request(Duration elapsed) {
  Exchange request = draw_purchase(random_);
  request.is_large = draw_fraction(shape_random_) < options_.large_share;
  const HardwareMix& mix = options_.hardware;
  bool is_on = hardware_is_on(elapsed);
  if (draw_fraction(random_) < (is_on ? mix.share : mix.calm_share)) {
    request.hardware_code = true;
    if (is_on && mix.busiest_cards > 0) request.card = card_of_rank(random_() % mix.busiest_cards);
    return request;
  }
  double draw = draw_fraction(random_);
  for (const Ingredient& ingredient : kMix) {
    draw -= ingredient.share;
    if (draw >= 0) continue;
    request.kind = ingredient.kind;
    if (ingredient.too_large) request.amount_cents = kMaxBalanceCents;
    request.chip_data = request.chip_data && request.moves_money();
    break;
  }
  return request;
}

bool Workload::hardware_is_on(Duration elapsed) const {
  const HardwareMix& mix = options_.hardware;
  if ((mix.from && elapsed < *mix.from) || (mix.until && elapsed >= *mix.until)) return false;
  if (mix.on == 0s) return true;
  Duration since_first_burst = elapsed - mix.from.value_or(0s);
  return since_first_burst >= 0s && since_first_burst % (mix.on + mix.off) < mix.on;
}

Exchange Workload::draw_purchase(Random& random) const {
  return {.card = card_of_rank(card_ranks_.draw(random)),
          .amount_cents = 1 + static_cast<int64_t>(random() % kMaxOrdinaryAmountCents),
          .kind = Kind::kPurchase,
          .chip_data = draw_fraction(random) < kChipDataShare};
}

uint64_t Workload::card_of_rank(uint64_t rank) const {
  uint64_t cards = options_.cards;
  return options_.first_card + (rank % cards * card_stride_ + options_.seed % cards) % cards;
}

}  // namespace abreast::load
