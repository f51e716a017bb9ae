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
    join(*place.previous_, *this);
    join(*this, place);
  }
  void unlink() {
    if (!is_linked()) return;
    join(*previous_, *next_);
    join(*this, *this);
  }

 private:
  static void join(ListLink& first, ListLink& second) {
    noted(first).next_ = &second;
    noted(second).previous_ = &first;
  }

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
