#include "protocol/health/second_path.h"

namespace abreast::replica {

void SecondPath::on_arp(const wire::Arp& arp, bool is_timed, Time arrived_at) {
  if (!neighbour_ || arp.sender_mac != neighbour_->mac || arp.sender == wire::Ipv4Address{}) return;
  neighbour_->address = arp.sender;
  if (!is_timed) return;
  answered_at_ = arrived_at;
  queue_.on_gateway_heard(arrived_at);
  queue_.on_answer(arrived_at);
}

std::optional<SecondPath::Neighbour> SecondPath::advance(Time now,
                                                         const wire::MacAddress& gateways_mac,
                                                         const QueueProbe& gateways_queue,
                                                         bool congested) {
  if (std::exchange(gateways_mac_, gateways_mac) != gateways_mac) {
    neighbour_.reset();
    others_packets_ = 0;
  }
  if (now >= next_choice_) {
    next_choice_ = now + tuning::kQueueProbeLostAfter;
    choose_neighbour(gateways_queue);
  }
  return neighbour_ && queue_.advance(now, congested) ? neighbour_ : std::nullopt;
}

void SecondPath::choose_neighbour(const QueueProbe& gateways_queue) {
  if (others_packets_ <= packets_ / tuning::kSecondPathCarriesOneIn) {
    neighbour_.reset();
  } else if (!neighbour_is_used_) {
    neighbour_ = last_other_;
    queue_ = gateways_queue.for_another_neighbour();
    answered_at_ = Time::min();
  }
  packets_ = others_packets_ = 0;
  neighbour_is_used_ = false;
}

std::optional<Duration> SecondPath::queueing(Time now) const {
  if (!neighbour_ || now >= answered_at_ + tuning::kQueueProbeLostAfter) return std::nullopt;
  return queue_.most_queueing(now);
}

}  // namespace abreast::replica
