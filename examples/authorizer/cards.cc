#include "authorizer/cards.h"

#include <sys/mman.h>
#include <unistd.h>

#include <memory>

#include "authorizer/checked.h"
#include "authorizer/iso8583.h"
#include "authorizer/scramble.h"

namespace authorizer {
namespace {

constexpr size_t kCardNumberDigits = 16;
constexpr uint64_t kFnvPrime = 0x100000001b3;

bool passes_luhn(std::string_view digits) {
  int sum = 0;
  for (size_t i = 0; i < digits.size(); ++i) {
    int digit = digits[digits.size() - 1 - i] - '0';
    sum += i % 2 == 0 ? digit : digit * 2 % 10 + digit / 5;
  }
  return sum % 10 == 0;
}

void* map(void* address, size_t bytes, int flags, int fd) {
  void* memory = mmap(address, bytes, PROT_READ | PROT_WRITE, flags, fd, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return memory;
}

// Only a private mapping is refused at once if there is not the memory for it, so one comes first.
void* map_new(size_t bytes, int fd) {
  void* memory = map(nullptr, bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  if (fd < 0) return memory;
  checked(ftruncate(fd, static_cast<off_t>(bytes)), "Cannot make room for the cards");
  return map(memory, bytes, MAP_SHARED | MAP_FIXED, fd);
}

}  // namespace

ApprovalCode approval_code_from(uint64_t random) {
  constexpr std::string_view kAlphabet = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
  ApprovalCode code;
  for (char& character : code) {
    character = kAlphabet[random % kAlphabet.size()];
    random /= kAlphabet.size();
  }
  return code;
}

Cards::Cards(size_t count, int fd) : bytes_(sizeof(Header) + kJournalBytes + count * sizeof(Card)) {
  const size_t stored = fd < 0 ? 0 : checked(lseek(fd, 0, SEEK_END), "Cannot read the cards");
  if (stored != 0 && stored != bytes_)
    throw std::runtime_error("The last build had another number of --cards");
  header_ = stored == 0 ? new (map_new(bytes_, fd)) Header
                        : static_cast<Header*>(map(nullptr, bytes_, MAP_SHARED, fd));
  if (header_->version != Header().version)
    throw std::runtime_error("This build can't read the last one's cards");
  journal_ = {reinterpret_cast<JournalEntry*>(header_ + 1), kJournalBytes / sizeof(JournalEntry)};
  cards_ = {reinterpret_cast<Card*>(journal_.data() + journal_.size()), count};
  if (stored != 0) return;
  std::uninitialized_value_construct(journal_.begin(), journal_.end());
  std::uninitialized_value_construct(cards_.begin(), cards_.end());
}

Cards::~Cards() { munmap(header_, bytes_); }

// Some processors take a microsecond for each random word, which for 4 GiB would be minutes.
void Cards::fill(uint64_t (*random)()) {
  constexpr size_t kCardsInPage = 4096 / sizeof(Card);
  uint64_t state = 0;
  for (size_t index = 0; index < cards_.size(); ++index) {
    if (index % kCardsInPage == 0) state = random();
    for (uint64_t& word : cards_[index].filling) word = scramble(state += kGoldenRatio);
  }
}

Card* Cards::find(std::string_view number) {
  if (number.size() != kCardNumberDigits || number.front() != '4') return nullptr;
  auto digits = parse_number(number.substr(1));
  if (!digits || !passes_luhn(number)) return nullptr;
  uint64_t index = *digits / 10;
  return index < cards_.size() ? &cards_[index] : nullptr;
}

void Cards::approve(Card& card, int64_t change_cents, const ApprovalCode& code) {
  ++card.sequence;
  card.balance_cents += change_cents;
  for (char byte : code) card.digest = (card.digest ^ static_cast<uint8_t>(byte)) * kFnvPrime;

  JournalEntry& entry = journal_[header_->approvals++ % journal_.size()];
  entry.card = &card - cards_.data();
  entry.sequence = card.sequence;
  entry.change_cents = change_cents;
  entry.code = code;
}

}  // namespace authorizer
