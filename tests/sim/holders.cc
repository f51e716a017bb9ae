#include "sim/holders.h"

#include "sim/host.h"
#include "sim/oracle.h"

namespace abreast::sim {

// Without storage a guest counts only if the record lets it claim the service.
std::vector<const GuestMemory*> Holders::wholes_of(const Host& host) const {
  std::vector<const GuestMemory*> images;
  if (world_.scenario.settings.stores) {
    images = {host.disk().synced_image(), host.disk().log().image_after(host.disk().synced_at())};
  } else if (host.is_in(world_.oracle->record())) {
    images = {host.believed_state()};
  }
  if (host.kept_holding().is_whole) images.push_back(host.kept_image());
  std::erase(images, nullptr);
  return images;
}

Holders::Hold Holders::hold_of(const Host& host, const HasSegment& has_segment) const {
  const Past& past = pasts_.at(host.index());
  const auto has = [&](const GuestMemory* image) {
    return image != nullptr && has_segment(*image);
  };
  if (std::ranges::any_of(wholes_of(host), has) || std::ranges::any_of(past.wholes, has_segment))
    return Hold::kWhole;
  if (has(host.kept_image())) return has_base(host) ? Hold::kTail : Hold::kTailWithoutBase;
  return std::ranges::any_of(past.tails, has_segment) ? Hold::kTail : Hold::kNothing;
}

// One of the two that fit it is the whole holder, which P8 must do without.
bool Holders::has_base(const Host& keeper) const {
  const store::Holding& holding = keeper.kept_holding();
  return std::ranges::count_if(world_.hosts, [&](const auto& host) {
           return pasts_.at(host->index()).robbed_in_epoch >= holding.anchor().epoch ||
                  host->fits(keeper);
         }) >= 2;
}

void Holders::check(uint16_t port, const HasSegment& has_segment) {
  std::array<int, 4> counts{};
  for (const auto& host : world_.hosts)
    ++counts.at(static_cast<size_t>(hold_of(*host, has_segment)));
  const auto [nothing, baseless, tails, wholes] = counts;
  if (wholes >= 2) return;
  world_.count("segments that a keeper's tail held");
  world_.require(wholes >= 1, "P7: port {} was sent what no machine holds whole", port);
  world_.require(tails + baseless >= 1, "P8: port {} was sent what only one machine holds", port);
  world_.require(tails >= 1, "P8: port {} was sent what is only in a tail that no other copy fits",
                 port);
}

bool Holders::may_spoil_disk(const Host& host, bool puts_back) {
  const bool is_second = robbed_.size() > robbed_.count(host.index());
  if (is_second && (puts_back || one_is_put_back_)) return false;
  one_is_put_back_ |= puts_back;
  return true;
}

void Holders::before_loss(const Host& host) {
  Past& past = pasts_.at(host.index());
  for (const GuestMemory* image : wholes_of(host)) past.wholes.push_back(*image);
  if (host.kept_image() != nullptr) past.tails.push_back(*host.kept_image());
  past.robbed_in_epoch = world_.oracle->record().epoch;
  robbed_.insert(host.index());
}

}  // namespace abreast::sim
