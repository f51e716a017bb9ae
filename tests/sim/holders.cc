#include "sim/holders.h"

#include "protocol/membership/history.h"
#include "sim/host.h"
#include "sim/oracle.h"

namespace abreast::sim {

// Without storage a guest counts only if the record lets it claim the service, or did until an
// operator gave it up.
std::vector<const GuestMemory*> Holders::wholes_of(const Host& host) const {
  const replica::Record& record = world_.oracle->record();
  std::vector<const GuestMemory*> images;
  if (world_.scenario.settings.stores) {
    images = {host.disk().synced_image(), host.disk().log().image_after(host.disk().synced_at())};
  } else if (host.is_in(record) || (record.reason == replica::kRevivedReason && host.running() &&
                                    host.follows() && !host.follows_in(record.epoch))) {
    images = {host.believed_state()};
  }
  if (host.kept_holding().is_whole) images.push_back(host.kept_image());
  std::erase(images, nullptr);
  return images;
}

const Holders::Past& Holders::past_of(const Host& host) const {
  static const Past kNone;
  const auto found = pasts_.find(host.index());
  return found == pasts_.end() ? kNone : found->second;
}

bool Holders::holds_whole(const Host& host, const HasSegment& has_segment) const {
  return std::ranges::any_of(wholes_of(host),
                             [&](const GuestMemory* image) { return has_segment(*image); }) ||
         std::ranges::any_of(past_of(host).wholes, has_segment);
}

std::vector<const store::Holding*> Holders::tails_of(const Host& host,
                                                     const HasSegment& has_segment) const {
  std::vector<const store::Holding*> tails;
  if (host.kept_image() != nullptr && has_segment(*host.kept_image()))
    tails.push_back(&host.kept_holding());
  for (const auto& [image, tail] : past_of(host).tails) {
    if (has_segment(image)) tails.push_back(&tail);
  }
  return tails;
}

bool Holders::has_base(const Host& host, const store::Holding& tail) const {
  return host.keeping().fits(tail) ||
         std::ranges::any_of(past_of(host).bases, [&](const auto& fits) { return fits(tail); });
}

// Where only one machine holds it whole, the others must be able to do without that one.
void Holders::check(uint16_t port, const HasSegment& has_segment) {
  std::vector<const Host*> others;
  for (const auto& host : world_.hosts) {
    if (!holds_whole(*host, has_segment)) others.push_back(host.get());
  }
  const size_t wholes = world_.hosts.size() - others.size();
  if (wholes >= 2) return;
  world_.count("segments that a keeper's tail held");
  world_.require(wholes >= 1, "P7: port {} was sent what no machine holds whole", port);
  bool has_tail = false;
  for (const Host* keeper : others) {
    for (const store::Holding* tail : tails_of(*keeper, has_segment)) {
      if (std::ranges::any_of(others, [&](const Host* host) { return has_base(*host, *tail); }))
        return;
      has_tail = true;
    }
  }
  world_.require(has_tail, "P8: port {} was sent what only one machine holds", port);
  world_.require(false, "P8: port {} was sent what is only in a tail that no other copy fits",
                 port);
}

void Holders::before_loss(const Host& host) {
  Past& past = pasts_[host.index()];
  for (const GuestMemory* image : wholes_of(host)) past.wholes.push_back(*image);
  if (host.kept_image() != nullptr)
    past.tails.emplace_back(*host.kept_image(), host.kept_holding());
  past.bases.push_back(host.keeping().fits_as_now());
}

void Holders::before_putting_back(const Host& host) {
  before_loss(host);
  pasts_[host.index()].is_put_back = true;
}

bool Holders::is_put_back(size_t machine) const {
  return past_of(*world_.hosts.at(machine)).is_put_back;
}

bool Holders::nothing_is_beyond(const Host& claimant, const store::Position& state) const {
  const auto knows_better = [&](const auto& host) {
    if (!host->answers(claimant)) return false;
    const std::optional<replica::Word> word = host->last_word();
    return std::max({host->disk().synced_at(), host->kept_holding().last(), host->synced_floor(),
                     word ? word->stock.floor : store::Position{}}) > state;
  };
  return pasts_.size() > 1 &&
         std::ranges::any_of(pasts_, [](const auto& each) { return each.second.is_put_back; }) &&
         std::ranges::none_of(world_.hosts, knows_better);
}

}  // namespace abreast::sim
