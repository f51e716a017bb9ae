// A queue in which clients' addresses take turns, so that one's flood delays only itself.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "protocol/wire/address.h"

namespace abreast::lockstep {

template <typename Item>
class FairQueue {
 public:
  bool empty() const { return size_ == 0; }

  void add(wire::Ipv4Address client, const Item& item) {
    std::list<Item>& own = items_[client.value];
    if (own.empty()) turns_.push_back(client.value);
    own.push_back(item);
    ++size_;
  }

  // Once `most` wait, it takes only those of an address that has less than its share of that. So
  // there are never more than twice as many.
  void add_if_room(wire::Ipv4Address client, const Item& item, size_t most) {
    if (size_ >= most) {
      const auto own = items_.find(client.value);
      const bool has_share = own != items_.end() && own->second.size() >= most / items_.size();
      if (has_share || size_ >= 2 * most) return;
    }
    add(client, item);
  }

  // Only if there is one.
  Item take() {
    const auto own = items_.find(turns_.front());
    turns_.pop_front();
    Item first = own->second.front();
    own->second.pop_front();
    --size_;
    if (own->second.empty()) {
      items_.erase(own);
    } else {
      turns_.push_back(own->first);
    }
    return first;
  }

 private:
  std::map<uint32_t, std::list<Item>> items_;  // a tree, since clients choose the keys
  std::deque<uint32_t> turns_;
  size_t size_ = 0;
};

}  // namespace abreast::lockstep
