#include "guest/filesystem/aliases.h"

#include <boost/container/static_vector.hpp>

#include "guest/core/cores.h"
#include "guest/core/frame.h"
#include "guest/core/immortal.h"
#include "guest/filesystem/file_mappings.h"

namespace abreast::guest::aliases {
namespace {

// Each splits the real mappings, of which Linux allows only so many.
constexpr size_t kMaxOwnedPages = 128;
// No instruction touches more: two operands, each across the end of a page.
constexpr size_t kMaxVisitors = 4;

using Page = std::array<uint8_t, kPageBytes>;

struct OwnedPage {
  Node* file;
  int64_t offset;
  Page* page;       // in the owner's mapping
  greg_t taken_at;  // the instruction that made it the owner
};

// One instruction may need a page through two mappings at once, as a store across the seam of a
// ring buffer does. Taking turns would never end, so the processor is made to trap after that
// instruction, and until then the second mapping has a copy too.
struct Visitor {
  Page* page;
  Page* owner;
  Page before;
};

// The arrays are never allocated, since the fault may have interrupted anything.
Immortal<boost::container::static_vector<OwnedPage, kMaxOwnedPages>> owned;  // the oldest first
Immortal<boost::container::static_vector<Visitor, kMaxVisitors>> visitors;
bool stepping = false;

void allow(const Page* page, int protection) {
  protect_on_this_machine(reinterpret_cast<uintptr_t>(page), protection);
}

// Calls `visit(page)` for each shared mapping's copy, but for the owner's.
template <typename Visit>
void for_each_other_copy(const OwnedPage& owner, Visit visit) {
  owner.file->mappings().visit_while([&](const Mapping& mapping) {
    auto* page = reinterpret_cast<Page*>(mapping.part(owner.offset, owner.offset + 1).data());
    if (mapping.shared && page != nullptr && page != owner.page) visit(page);
    return true;
  });
}

void put_at_rest(const Page* page) {
  allow(page, protection_at(reinterpret_cast<uintptr_t>(page)));
}

void dismiss_visitors() {
  for (Visitor& visitor : *visitors) {
    for (size_t index = 0; index < kPageBytes; ++index) {
      uint8_t byte = (*visitor.page)[index];
      if (byte != visitor.before[index]) (*visitor.owner)[index] = byte;
    }
    allow(visitor.page, PROT_NONE);
  }
  visitors->clear();
}

auto release(decltype(owned->begin()) owner) {
  dismiss_visitors();
  owner->file->take_back(*owner->page, owner->offset);
  for_each_other_copy(*owner, [&](Page* copy) {
    allow(copy, kReadWrite);
    *copy = *owner->page;
    put_at_rest(copy);
  });
  put_at_rest(owner->page);
  return owned->erase(owner);
}

void take(const OwnedPage& owner, int protection) {
  if (owned->size() == kMaxOwnedPages) release(owned->begin());
  owned->push_back(owner);
  for_each_other_copy(owner, [](Page* copy) { allow(copy, PROT_NONE); });
  allow(owner.page, protection);
}

void visit(const OwnedPage& owner, Page* page, int protection) {
  Visitor& visitor = visitors->emplace_back();
  visitor.page = page;
  visitor.owner = owner.page;
  allow(page, kReadWrite);
  *page = visitor.before = *owner.page;
  allow(page, protection);
}

bool resolve_access(uintptr_t address, greg_t* registers) {
  Mapping* mapping = mapping_at(address);
  if (mapping == nullptr || !mapping->aliased) return false;
  bool writing = (registers[REG_ERR] & kWasWrite) != 0;
  int needed = writing                                 ? PROT_WRITE
               : (registers[REG_ERR] & kWasFetch) != 0 ? PROT_EXEC
                                                       : kReadWrite;
  if ((mapping->protection & needed) == 0) return false;

  address -= address % kPageBytes;
  OwnedPage wanted{mapping->file, mapping->offset_of(address), reinterpret_cast<Page*>(address),
                   registers[REG_RIP]};
  auto owner = std::ranges::find_if(*owned, [&](const OwnedPage& other) {
    return other.file == wanted.file && other.offset == wanted.offset;
  });
  if (owner == owned->end()) {
    if (!writing) return false;
  } else if (owner->taken_at == wanted.taken_at && visitors->size() < kMaxVisitors) {
    visit(*owner, wanted.page, mapping->protection | PROT_READ);
    stepping = true;
    registers[REG_EFL] |= kTrapFlag;
    return true;
  } else {
    release(owner);
  }
  if (writing) take(wanted, mapping->protection);
  return true;
}

}  // namespace

bool resolve_fault(const siginfo_t& details, mcontext_t& context) {
  if (details.si_signo == SIGSEGV && details.si_code == SEGV_ACCERR &&
      resolve_access(reinterpret_cast<uintptr_t>(details.si_addr), context.gregs)) {
    return true;
  }
  if (!std::exchange(stepping, false)) return false;
  dismiss_visitors();
  context.gregs[REG_EFL] &= ~kTrapFlag;
  return details.si_signo == SIGTRAP;
}

void settle(const Node& file) {
  if (file.is_mapped()) cores::stop_others();
  for (auto owner = owned->begin(); owner != owned->end();) {
    owner = owner->file == &file ? release(owner) : std::next(owner);
  }
}

void settle_all() {
  while (!owned->empty()) release(std::prev(owned->end()));
}

}  // namespace abreast::guest::aliases
