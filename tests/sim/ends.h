// How far each of a guest's connections had got when it ended. Only the oracle reads these.
//
// They are part of the guest's state, and go wherever a checkpoint takes that. But an image has
// room for only the latest, and a RST is repeated for longer. So the rest are kept outside, and the
// image names the place of its own.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "protocol/wire/guest_records.h"
#include "protocol/wire/sequence.h"

namespace abreast::sim {

struct End {
  wire::Incarnation incarnation;
  uint32_t written_end;
  uint32_t received;
  wire::Sequence peer_initial;
  uint32_t was_aborted;  // by the server
};

// Those that no longer fit, for all guests: a tree, since histories fork. A place stands for an end
// and all before it, and 0 for none. Twins with the same history get the same place.
class OlderEnds {
 public:
  uint32_t add(uint32_t before, const End& end) {
    const Key key{before,
                  end.incarnation,
                  end.written_end,
                  end.received,
                  end.peer_initial.distance_from({}),
                  end.was_aborted};
    const auto [entry, is_new] = places_.try_emplace(key, nodes_.size() + 1);
    if (is_new) nodes_.push_back({before, end});
    return entry->second;
  }

  // Or null. It is good until the next add().
  const End* find(uint32_t place, wire::Incarnation incarnation) const {
    for (; place != 0; place = nodes_.at(place - 1).before) {
      if (const End& end = nodes_.at(place - 1).end; end.incarnation == incarnation) return &end;
    }
    return nullptr;
  }

 private:
  using Key = std::tuple<uint32_t, wire::Incarnation, uint32_t, uint32_t, uint32_t, uint32_t>;
  struct Node {
    uint32_t before;
    End end;
  };

  std::vector<Node> nodes_;
  std::map<Key, uint32_t> places_;
};

// The part that is in the image. All zeros is none.
struct Ends {
  // Calls `dirty` with each field before it writes that.
  template <typename Dirty>
  void add(const End& end, OlderEnds& older_ends, Dirty dirty) {
    End& slot = latest[count % latest.size()];
    if (count >= latest.size()) dirty(older) = older_ends.add(older, slot);
    ++dirty(count);
    dirty(slot) = end;
  }

  // Or null.
  const End* find(wire::Incarnation incarnation, const OlderEnds& older_ends) const {
    const auto* found = std::ranges::find(latest, incarnation, &End::incarnation);
    return found != latest.end() ? found : older_ends.find(older, incarnation);
  }

  uint32_t count;
  uint32_t older;  // a place in OlderEnds
  std::array<End, 128> latest;
};

}  // namespace abreast::sim
