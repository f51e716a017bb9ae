// Seeded runs of calls on files and their mappings, with deploys and restarts in between. After
// each step every file and every mapping must read as a model of Linux says.
// `--gtest_random_seed=N` runs others.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <random>

#include "files.h"

namespace abreast::launch {
namespace {

constexpr int kFirstFd = 100;
constexpr long kFiles = 3;
constexpr long kCellsInFile = 12;
constexpr size_t kMaxViews = 5;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

// A file is modelled as cells, of which one word each is used.
struct View {
  struct Cell {
    bool is_writable = false;
    bool was_writable = false;
    bool may_be_stale = false;  // a private mapping doesn't follow stores through a shared one
    std::optional<long> own;    // what was stored to a private mapping
  };

  long end() const { return first + std::ssize(cells); }
  bool has(long cell) const { return cell >= first && cell < end(); }

  long file = 0;
  long first = 0;
  long address = 0;
  bool is_shared = false;
  std::vector<Cell> cells;
};

class Mappings : public Files {
 protected:
  void start(size_t cores) {
    cores_ = cores;
    guest_ = std::make_unique<Driver>(options());
    connect();
  }

  GuestProcess::Options options() const {
    auto made = in_volume({"mapping_server"});
    made.cores = cores_;
    return made;
  }

  void connect() {
    do {
      guest_->skip(1ms);
      guest_->run();
    } while (guest_->process().listening_port() == 0 ||
             guest_->phase() != wire::ServerPhase::kServing);
    client_.emplace(*guest_, ++clients_).connect();
  }

  void end_server() {
    guest_->give({.kind = wire::Order::kEndServer});
    while (guest_->phase() != wire::ServerPhase::kEnded) guest_->run();
  }

  void start_next(guest::HandOver how) {
    guest_->run(wire::Batch::kCut);
    guest_ = guest_->hand_over(options(), {}, how);
    connect();
  }

  void deploy() {
    end_server();
    start_next(guest::HandOver::kInPlace);
  }

  std::vector<long> ask_all(const std::string& lines) {
    const size_t before = client_->received.size();
    const auto answered = [&] { return std::string_view(client_->received).substr(before); };
    for (size_t sent = 0; sent < lines.size(); sent += 1000)
      client_->send(std::string_view(lines).substr(sent, 1000));
    while (std::ranges::count(answered(), '\n') < std::ranges::count(lines, '\n')) {
      guest_->skip(1ms);
      client_->run();
      client_->acknowledge();
    }
    std::istringstream text{std::string(answered())};
    return {std::istream_iterator<long>(text), {}};
  }

  long ask(const char* word, auto... numbers) {
    const std::string line =
        fmt::format("{} {}\n", word, fmt::join(std::array{static_cast<long>(numbers)...}, " "));
    const long answer = ask_all(line).at(0);
    steps_ += fmt::format("{} <- {}", answer, line);
    return answer;
  }

  long call(auto... numbers) { return ask("call", numbers...); }

  std::string steps_;
  size_t cores_ = 1;
  std::unique_ptr<Driver> guest_;

 private:
  std::optional<Client> client_;
  uint32_t clients_ = 0;
};

constexpr long kMib = 1 << 20;

TEST_F(Mappings, OneThatGrowsOverWhatTheLastBuildLeftReachesItsFile) {  // bug 1200
  start(2);
  ASSERT_EQ(call(SYS_ftruncate, kFirstFd, 4 * kMib), 0);
  for (long count = 1; count <= 3; ++count, deploy()) {
    const long small = call(SYS_mmap, 0, kMib, kReadWrite, MAP_SHARED, kFirstFd, 0);
    const long grown = call(SYS_mremap, small, kMib, 4 * kMib, MREMAP_MAYMOVE);
    ASSERT_GT(grown, 0);
    EXPECT_EQ(ask("load", grown + 3 * kMib), count - 1);
    ask("store", grown + 3 * kMib, count);
    EXPECT_EQ(ask("read", kFirstFd, 3 * kMib), count);
  }
}

TEST_F(Mappings, AtTheLimitOfProtectedRangesACallFailsAndChangesNothing) {
  start(1);
  constexpr long kPage = 4096;
  constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;
  const long guard = call(SYS_mmap, 0, 3 * kPage, PROT_READ, kAnonymous, -1, 0);
  const long area = call(SYS_mmap, 0, 256 * kMib, kReadWrite, kAnonymous, -1, 0);
  for (long page = 1, last = 0; last == 0;) {
    std::string lines;
    for (int count = 0; count < 200; ++count, page += 2)
      lines += fmt::format("call {} {} {} 1\n", SYS_mprotect, area + page * kPage, kPage);
    last = ask_all(lines).back();
  }
  // Each would cut a range in two, or add one.
  EXPECT_EQ(call(SYS_mremap, guard, 2 * kPage, kPage, 0), -ENOMEM);
  EXPECT_EQ(call(SYS_mremap, guard, kPage, 9 * kPage, MREMAP_MAYMOVE), -ENOMEM);
  EXPECT_EQ(ask("load", guard), 0);
}

struct Shape {
  size_t cores;  // or 0, for another number after each deploy
  long cell_bytes;
  int steps;
};

class MappingsAndModel : public Mappings, public testing::WithParamInterface<Shape> {
 protected:
  void run(uint64_t seed) {
    random_.seed(seed);
    steps_ = fmt::format("Seed {}:\n", seed);
    start(std::max<size_t>(GetParam().cores, 1));
    for (int step = 0; step < GetParam().steps && !HasFailure(); ++step) {
      take_step();
      if (!HasFailure()) compare();
    }
    ASSERT_FALSE(HasFailure()) << steps_;
  }

 private:
  long below(long bound) { return static_cast<long>(random_() % bound); }
  static long bytes(long cells) { return cells * GetParam().cell_bytes; }
  static long word_in(long cell) { return bytes(cell) + (cell % 2 == 0 ? 0 : bytes(1) - 8); }
  static long address_of(const View& view, long cell) {
    return view.address + word_in(cell) - bytes(view.first);
  }

  void take_step() {
    const long choice = below(100);
    if (choice < 7) return replace_server();
    if (choice < 12)
      return resize(below(kFiles), below(3) == 0 ? below(kCellsInFile) : kCellsInFile);
    if (choice < 20) return write(below(kFiles));
    if (views_.empty() || (choice < 40 && views_.size() < kMaxViews)) return map();
    const long index = below(std::ssize(views_));
    if (choice < 50) return unmap(index);
    if (choice < 65) return remap(index);
    if (choice < 75) return protect(index);
    if (choice < 78) return give_back(views_[index]);
    for (int count = 0; count < 3; ++count) store(views_[index]);
  }

  void replace_server() {
    if (GetParam().cores == 0) cores_ = 1 + below(2);
    const long way = below(8);
    steps_ += fmt::format("replace the server in way {}, on {} cores\n", way, cores_);
    if (way > 0) end_server();
    start_next(way > 1 ? guest::HandOver::kInPlace : guest::HandOver::kCopies);
    earlier_.insert(earlier_.end(), views_.begin(), views_.end());
    if (earlier_.size() > kMaxViews) earlier_.erase(earlier_.begin(), earlier_.end() - kMaxViews);
    views_.clear();
  }

  void resize(long file, long cells) {
    ASSERT_EQ(call(SYS_ftruncate, kFirstFd + file, bytes(cells)), 0);
    files_[file].resize(cells);
    for (View& view : views_) {
      for (long cell = std::max(cells, view.first); view.file == file && cell < view.end(); ++cell)
        view.cells[cell - view.first].own.reset();
    }
  }

  void write(long file) {
    if (files_[file].empty()) return resize(file, kCellsInFile);
    const long cell = below(std::ssize(files_[file]));
    ASSERT_EQ(ask("write", kFirstFd + file, word_in(cell), files_[file][cell] = ++last_value_), 8);
  }

  // `view` is to take the place of that one, if there is any.
  bool is_refused(const View& view, long index) const {
    for (long each = 0; each < std::ssize(views_) && cores_ > 1; ++each) {
      const View& other = views_[each];
      if (each == index || other.file != view.file || !other.is_shared || !view.is_shared) continue;
      for (long cell = view.first; cell < view.end(); ++cell) {
        if (other.has(cell) && (view.cells[cell - view.first].is_writable ||
                                other.cells[cell - other.first].is_writable))
          return true;
      }
    }
    return false;
  }

  // Often it is like one that the last build had, and at times it asks for that one's address.
  void map() {
    View view{.file = below(kFiles), .first = below(kCellsInFile), .is_shared = below(5) != 0};
    if (!earlier_.empty() && below(2) == 0) view = earlier_[below(std::ssize(earlier_))];
    const long hint = below(3) == 0 ? view.address : 0;
    const bool is_writable = below(4) != 0;
    view.cells.assign(1 + below(kCellsInFile - view.first), {is_writable, is_writable});
    view.address =
        call(SYS_mmap, hint, bytes(std::ssize(view.cells)), is_writable ? kReadWrite : PROT_READ,
             view.is_shared ? MAP_SHARED : MAP_PRIVATE, kFirstFd + view.file, bytes(view.first));
    ASSERT_EQ(view.address < 0, is_refused(view, -1));
    if (view.address > 0) views_.push_back(view);
  }

  void unmap(long index) {
    View& view = views_[index];
    const long count = below(2) == 0 ? std::ssize(view.cells) : 1 + below(std::ssize(view.cells));
    ASSERT_EQ(call(SYS_munmap, view.address, bytes(count)), 0);
    view.cells.erase(view.cells.begin(), view.cells.begin() + count);
    view.first += count;
    view.address += bytes(count);
    if (view.cells.empty()) views_.erase(views_.begin() + index);
  }

  void remap(long index) {
    const View& old = views_[index];
    View view = old;
    const bool is_writable = old.cells.front().is_writable;
    view.cells.resize(1 + below(kCellsInFile - view.first), {is_writable, is_writable});
    const bool may_move = below(4) != 0;
    view.address = call(SYS_mremap, old.address, bytes(std::ssize(old.cells)),
                        bytes(std::ssize(view.cells)), may_move ? MREMAP_MAYMOVE : 0);
    const bool can_grow = std::ranges::all_of(old.cells, [&](const View::Cell& cell) {
      return cell.is_writable == is_writable && (old.is_shared || !cell.was_writable);
    });
    const bool grows = view.end() > old.end();
    const bool must_fail = grows && (!can_grow || is_refused(view, index));
    if (may_move || !grows || must_fail) {
      ASSERT_EQ(view.address < 0, must_fail);
    }
    if (view.address > 0) views_[index] = view;
  }

  void protect(long index) {
    View view = views_[index];
    // Several cores may refuse a piece of a call, and like Linux then keep the earlier pieces.
    const long first = below(std::ssize(view.cells));
    const long count = cores_ > 1 ? 1 : 1 + below(std::ssize(view.cells) - first);
    const bool is_writable = below(2) == 0;
    for (View::Cell& cell : std::span(view.cells).subspan(first, count))
      cell.was_writable |= cell.is_writable = is_writable;
    const long result = call(SYS_mprotect, view.address + bytes(first), bytes(count),
                             is_writable ? kReadWrite : PROT_READ);
    ASSERT_EQ(result < 0, is_refused(view, index));
    if (result == 0) views_[index] = view;
  }

  void give_back(View& view) {
    ASSERT_EQ(call(SYS_madvise, view.address, bytes(std::ssize(view.cells)), MADV_DONTNEED), 0);
    for (View::Cell& cell : view.cells) cell.own.reset();
  }

  void store(View& view) {
    const long cell = view.first + below(std::ssize(view.cells));
    View::Cell& stored = view.cells[cell - view.first];
    if (!stored.is_writable || cell >= std::ssize(files_[view.file])) return;
    ask("store", address_of(view, cell), ++last_value_);
    (view.is_shared ? files_[view.file][cell] : stored.own.emplace()) = last_value_;
    for (View& other : views_) {
      if (view.is_shared && !other.is_shared && other.file == view.file && other.has(cell))
        other.cells[cell - other.first].may_be_stale = true;
    }
  }

  void compare() {
    std::string lines;
    std::vector<long> expected;
    for (const View& view : views_) {
      for (long cell = view.first; cell < std::min(view.end(), std::ssize(files_[view.file]));
           ++cell) {
        const View::Cell& seen = view.cells[cell - view.first];
        if (seen.may_be_stale && !seen.own) continue;
        lines += fmt::format("load {}\n", address_of(view, cell));
        expected.push_back(seen.own.value_or(files_[view.file][cell]));
      }
    }
    for (long file = 0; file < kFiles; ++file) {
      lines += fmt::format("call {} {} 0 {}\n", SYS_lseek, kFirstFd + file, SEEK_END);
      expected.push_back(bytes(std::ssize(files_[file])));
      for (long cell = 0; cell < std::ssize(files_[file]); ++cell) {
        lines += fmt::format("read {} {}\n", kFirstFd + file, word_in(cell));
        expected.push_back(files_[file][cell]);
      }
    }
    ASSERT_EQ(fmt::to_string(fmt::join(ask_all(lines), " ")),
              fmt::to_string(fmt::join(expected, " ")))
        << lines;
  }

  std::mt19937_64 random_;
  std::array<std::vector<long>, kFiles> files_;
  std::vector<View> views_;
  std::vector<View> earlier_;  // of earlier builds
  long last_value_ = 0;
};

TEST_P(MappingsAndModel, Agree) { run(GTEST_FLAG_GET(random_seed)); }

// A deploy leaves a named file's mapping in place from 1 MiB, and calls take steps from 8 MiB.
INSTANTIATE_TEST_SUITE_P(, MappingsAndModel,
                         testing::Values(Shape{1, kMib / 2, 500}, Shape{2, kMib / 2, 500},
                                         Shape{0, 4096, 500}, Shape{0, 4 * kMib, 500}),
                         [](const auto& shape) {
                           return fmt::format("{}Cores{}KiB", shape.param.cores,
                                              shape.param.cell_bytes >> 10);
                         });

}  // namespace
}  // namespace abreast::launch
