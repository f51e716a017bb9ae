// An intrusive list that notes every link that it changes, its neighbours' included. See noted.h.
#pragma once

#include <boost/intrusive/parent_from_member.hpp>
#include <utility>

#include "guest/core/noted.h"

namespace abreast::guest {

// An object can leave its list without knowing it, and does so when it is destroyed.
class ListLink {
 public:
  ListLink() = default;
  ListLink(const ListLink&) = delete;
  ListLink& operator=(const ListLink&) = delete;
  ~ListLink() { unlink(); }

  bool is_linked() const { return next_ != this; }
  ListLink* next() const { return next_; }

  void link_before(ListLink& place) {
    noted(*this).next_ = &place;
    previous_ = std::exchange(noted(place).previous_, this);
    noted(*previous_).next_ = this;
  }
  void unlink() {
    if (!is_linked()) return;
    noted(*previous_).next_ = next_;
    noted(*next_).previous_ = previous_;
    noted(*this).next_ = previous_ = this;
  }

 private:
  ListLink* next_ = this;
  ListLink* previous_ = this;
};

template <typename T, ListLink T::*kLink>
class List {
 public:
  ~List() {
    while (!empty()) pop_front();
  }

  bool empty() const { return !head_.is_linked(); }
  T& front() { return noted(owner(head_.next())); }
  void pop_front() { head_.next()->unlink(); }
  void push_back(T& item) { (item.*kLink).link_before(head_); }
  // Moves all that come before `item` to the back, in their order.
  void rotate_to(T& item) {
    head_.unlink();
    head_.link_before(item.*kLink);
  }
  void push_front(T& item) { (item.*kLink).link_before(*head_.next()); }

  // Until `visit` returns false. It may unlink the item that it is given.
  template <typename Visit>
  void visit_while(Visit visit) {
    for (ListLink* link = head_.next(); link != &head_;) {
      if (!visit(noted(owner(std::exchange(link, link->next()))))) return;
    }
  }

  template <typename Predicate>
  T* find(Predicate wanted) {
    for (ListLink* link = head_.next(); link != &head_; link = link->next()) {
      if (wanted(owner(link))) return &noted(owner(link));
    }
    return nullptr;
  }

 private:
  static T& owner(ListLink* link) { return *boost::intrusive::get_parent_from_member(link, kLink); }

  ListLink head_;
};

}  // namespace abreast::guest
