#include "sim/keeping.h"

#include "protocol/store/log_reader.h"
#include "sim/host.h"

namespace abreast::sim {
namespace {

using store::Keeper;

constexpr size_t kMostRecentImages = 32;
constexpr uint32_t kAuditedPercent = 5;
constexpr Duration kLongestQueue = 1s;

store::MemoryDisk after_loss_of_power(store::MemoryDisk disk) {
  for (auto& [name, file] : disk.files) file.bytes.resize(file.synced_bytes);
  return disk;
}

// Calls `visit` with the body of each frame that makes the commit which `reach` is given, if any.
bool read_log(const store::MemoryDisk& disk, const store::Key& key, uint64_t lineage,
              const store::Reach& reach, const std::function<void(Bytes)>& visit) {
  store::MemoryDisk left = after_loss_of_power(disk);
  const bool is_kept = key == Keeper::kOpenKey;
  const store::Survey found =
      (is_kept ? store::survey_back : store::survey_base)(left, key, lineage, reach);
  if (found.chain.empty() || (is_kept && Keeper::holding_of(found.found).is_empty())) return false;
  for (const store::Place& end : found.chain) {
    store::SegmentReader segment(left, key, {lineage, end.segment});
    for (uint64_t at = store::kBlockBytes; at < end.offset;) {
      const store::SegmentReader::Frame frame = segment.read(at).value();
      visit(frame.body);
      at = frame.end;
    }
  }
  return true;
}

std::optional<Buffer> kept_entries(const KeptFiles& files, const store::Reach& reach) {
  store::Opener opener(Disk::kKey);
  Buffer entries;
  const bool has_found =
      read_log(files.log, Keeper::kOpenKey, files.promised.lineage, reach, [&](Bytes frame) {
        for (Reader body(frame); !body.done();) {
          if (const store::Entry entry = store::take_entry(body); entry.tag == store::Tag::kSealed)
            opener.open_piece(entry.value, entries);
        }
      });
  return has_found ? std::optional(entries) : std::nullopt;
}

// These two give the image that a tail would be applied to, if it fits any.
std::optional<Buffer> base_in_store(const store::MemoryDisk& files, uint64_t lineage,
                                    const store::Reach& reach) {
  Buffer image(sizeof(GuestMemory));
  store::LogReader log(image, checkpoint::WorkerPool::alone());
  const bool has_found =
      read_log(files, Disk::kKey, lineage, reach, [&](Bytes body) { log.apply_entries(body); });
  return has_found ? std::optional(image) : std::nullopt;
}

// A recovery would refuse it, as it must if the machine had been reverted.
bool has_only_doubtful_base(const Disk& disk, const store::Reach& reach, Bytes tail) {
  store::MemoryDisk left = after_loss_of_power(disk.contents().files);
  const store::Survey base = store::survey_base(left, Disk::kKey, disk.lineage(), reach);
  if (base.chain.empty() || base.is_vouched_for) return false;
  Buffer image(sizeof(GuestMemory));
  store::LogReader log(image, checkpoint::WorkerPool::alone());
  log.look_for(base.found.mark);
  log.apply_tail(tail, nullptr);
  return log.misses_commit();
}

std::optional<Buffer> base_in_kept_log(const KeptFiles& files, const store::Reach& reach) {
  store::MemoryDisk disk = files.log;
  const store::Found found =
      store::survey_back(disk, Keeper::kOpenKey, files.promised.lineage, reach).found;
  const std::optional<Buffer> entries =
      Keeper::holding_of(found).is_whole
          ? kept_entries(files, store::Reach::only(found.mark.position))
          : std::nullopt;
  if (!entries) return std::nullopt;
  Buffer image(sizeof(GuestMemory));
  store::LogReader(image, checkpoint::WorkerPool::alone()).apply_entries(*entries);
  return image;
}

}  // namespace

Keeping::Keeping(World& world, Host& host)
    : world_(world),
      host_(host),
      keeper_alarm_(world.scheduler.add_alarm([this] { step_keeper(); })),
      sender_alarm_(world.scheduler.add_alarm([this] { step_sender(); })) {}

KeptFiles& Keeping::files() const { return host_.disk().kept(); }

void Keeping::start() {
  const bool stores = world_.scenario.settings.stores;
  is_running_ = true;
  real_.emplace(
      store::Keeping::Setup{.promise_disk = files().promise,
                            .log_disk = files().log,
                            .key = host_.runs_guest() ? Disk::kKey : store::Key{9},
                            .store = stores ? &host_.disk().store() : nullptr,
                            .own_address = host_.name(),
                            .tuning = Disk::kTuning,
                            .send = std::bind_front(&Keeping::send, this),
                            .wake_keeper = [this] { keeper_alarm_.ring_by(world_.now()); },
                            .wake_sender = [this] { sender_alarm_.ring_by(world_.now()); },
                            .wake_node = [this] { host_.wake_by(world_.now()); }});
  status_ = {};
  busy_until_ = {};
  answers_.clear();
  described_.reset();
  is_reverted_ = false;
  confirmed_ = {};
  has_proof_in_.reset();
  keeper_alarm_.ring_by(world_.now());
  sender_alarm_.ring_by(world_.now());
}

void Keeping::stop() {
  is_running_ = false;
  if (!world_.scenario.settings.stores) files() = {};
}

void Keeping::describe(const store::Manifest& manifest) {
  described_ = manifest.mark.position;
  real_->describe_checkpoint(manifest);
}

void Keeping::note_image(const GuestMemory& image) {
  if (!is_running_) return;
  world_.require(described_.has_value(),
                 "contract: {} takes a checkpoint that it has not described", host_.name());
  if (recent_.size() == kMostRecentImages) recent_.pop_front();
  recent_.emplace_back(std::exchange(described_, std::nullopt).value_or(store::Position{}),
                       std::make_shared<GuestMemory>(image));
  if (world_.scenario.settings.stores)
    host_.disk().note_image(recent_.back().first, recent_.back().second);
}

void Keeping::revert() {
  is_reverted_ = true;
  const store::Position kept = real().kept_status().kept;
  if (kept == store::Position{} || !kept.leads_to(keeper_->keeping().confirmed_)) return;
  keeper_->keeping().has_proof_in_ = kept;
  world_.count("reverted machines whose keeper had proof of that");
}

void Keeping::forget_commits(Buffer& message) const {
  Reader reader(message);
  store::KeeperHeader header = reader.take<store::KeeperHeader>().value();
  if (header.session == session_) ++header.digest;
  copy_bytes(bytes_of(header), message.data());
  if (header.kind != store::KeeperHeader::Kind::kBegin) return;
  reader.take<store::Beginning>();
  store::take_holding(reader);
  reader.take<store::Position>();
  while (std::optional commit = reader.take<store::SentCommits::Commit>()) {
    ++commit->digest;
    copy_bytes(bytes_of(*commit), &message[message.size() - reader.rest().size() - sizeof *commit]);
  }
}

void Keeping::step_keeper() {
  if (!is_running_) return;
  const Time now = world_.now();
  if (const Time due = std::max(busy_until_, host_.paused_until()); due > now)
    return keeper_alarm_.ring_by(due);
  status_ = real_->keeper_status();
  if (std::exchange(has_news_, false)) host_.wake_by(now);
  for (Outgoing& answer : std::exchange(answers_, {}))
    send(answer.address, std::move(answer.bytes));

  auto syncs = [&] { return files().promise.syncs + files().log.syncs; };
  const uint64_t syncs_before = syncs();
  is_in_keepers_step_ = true;
  const Time next = real_->step_keeper(now);
  is_in_keepers_step_ = false;
  const bool has_synced = syncs() != syncs_before;
  has_news_ = has_synced || real_->keeper_status().is_open != status_.is_open ||
              real_->keeper_status().trouble != status_.trouble;
  if (has_synced && world_.scenario.settings.stores)
    busy_until_ = now + host_.disk().time_for_sync();
  keeper_alarm_.ring_by(answers_.empty() && !has_news_ ? std::max(next, busy_until_) : busy_until_);
  take_truth();
}

void Keeping::take_truth() {
  const store::KeeperStatus& status = real_->keeper_status();
  KeptFiles& kept = files();
  if (!status.is_open || !status.promise) return;
  const bool has_changed =
      std::exchange(kept.promised, status.promise->term) != status.promise->term ||
      status.holding != kept.holding;
  if (status.holding != kept.holding) {
    if (status.holding.is_whole && !kept.holding.is_whole)
      world_.count("keepers' logs that became whole");
    kept.holding = status.holding;
    kept.image.reset();
  }
  if (!kept.holding.is_empty() && !kept.image) {
    kept.sent.erase(kept.sent.begin(), kept.sent.lower_bound(kept.holding.last()));
    world_.require(kept.sent.contains(kept.holding.last()),
                   "P5: {} keeps a commit that it had promised to refuse, or was never sent",
                   host_.name());
    kept.image = kept.sent[kept.holding.last()];
    world_.count("commits that a keeper synced");
    world_.trace("{} keeps {} from {}, through {}", host_.name(),
                 kept.holding.is_whole ? "a whole log" : "a tail", text_of(kept.holding.anchor()),
                 text_of(kept.holding.last()));
    if (kept.image && world_.random.percent(kAuditedPercent)) audit();
  }
  if (has_changed) host_.disk().copy_now_and_then();
}

void Keeping::step_sender() {
  if (!is_running_) return;
  if (host_.paused_until() > world_.now()) return sender_alarm_.ring_by(host_.paused_until());
  sender_alarm_.ring_by(real_->step_sender(world_.now()));
}

// What a cut or a restart catches on its way is lost. The rest keeps its order.
void Keeping::send(const std::string& address, Buffer bytes) {
  if (!is_running_) return;
  if (is_in_keepers_step_) return answers_.push_back({address, std::move(bytes)});
  using Kind = store::KeeperHeader::Kind;
  if (is_reverted_) forget_commits(bytes);
  Reader reader(bytes);
  const auto header = reader.take<store::KeeperHeader>().value();
  if (header.kind == Kind::kProgress)
    confirmed_ = std::max(confirmed_, reader.take<store::Progress>().value().kept);
  Host& other = *world_.hosts.at(address.at(0) - 'a');
  if (header.kind == Kind::kBegin && !is_reverted_) {
    keeper_ = &other;
    session_ = header.session;
  }
  const size_t from = host_.index();
  const size_t to = other.index();
  if (!other.running() || world_.link_cuts[from][to] > 0) return;
  Time due = std::max(arrival(world_, from, to, world_.scenario.link_delay), last_due_.at(to));
  auto has_bad_card = [&](size_t end) {
    return world_.bit_errors.at(end) + world_.slow_cards.at(end) > 0;
  };
  if (has_bad_card(from) || has_bad_card(to)) {
    // TCP would give such a connection up, and a card that has been mended would not stay behind.
    if (due > world_.now() + kLongestQueue) return;
    due += std::min<Duration>(1s * bytes.size() / kBadCardsBytesPerSecond, kLongestQueue);
  }
  last_due_.at(to) = due;
  world_.digest(bytes.size());

  const auto commit =
      header.kind == Kind::kCommit ? reader.take<store::CommitNote>() : std::nullopt;
  std::optional<std::pair<store::Position, Image>> sent;
  for (const auto& each : recent_) {
    if (commit && each.first == commit->mark.position) sent = each;
  }
  auto arrive = [&other, name = host_.name(), bytes = std::move(bytes), term = header.term, sent,
                 is_reverted = is_reverted_] {
    KeptFiles& kept = other.disk().kept();
    const std::optional<store::Position>& proof = other.keeping().has_proof_in_;
    const bool is_fenced =
        (term.lineage == kept.promised.lineage && outranks(kept.promised, term)) ||
        (is_reverted && proof && proof->leads_to({term.restoration, term.epoch, UINT64_MAX}));
    if (sent && !is_fenced) kept.sent[sent->first] = sent->second;
    other.keeping().real().deliver(name, bytes);
  };
  world_.scheduler.at(due, [post = other.mailbox(), arrive = std::move(arrive)] { post(arrive); });
}

// With storage only a disk counts.
std::vector<store::Position> Keeping::way_back() const {
  return is_running_ && !world_.scenario.settings.stores ? real_->way_back()
                                                         : std::vector<store::Position>{};
}

bool Keeping::fits(const store::Holding& tail) const {
  return has_base(tail, host_.disk().contents(), host_.disk().lineage(), way_back(), last_search_);
}

std::function<bool(const store::Holding&)> Keeping::fits_as_now() const {
  return [disk = host_.disk().contents(), lineage = host_.disk().lineage(), commits = way_back(),
          last = std::optional<Search>()](const store::Holding& tail) mutable {
    return has_base(tail, disk, lineage, commits, last);
  };
}

bool Keeping::has_base(const store::Holding& tail, const Disk::Contents& disk, uint64_t lineage,
                       const std::vector<store::Position>& way_back, std::optional<Search>& last) {
  if (tail.is_empty()) return false;
  const auto reaches = [&](const store::Position& own) { return tail.reach.has(own); };
  const auto suffices = [&](const store::Position& own) {
    return reaches(own) || tail.last().leads_to(own);
  };
  const store::Holding& kept = disk.kept.holding;
  const store::Position& own = disk.synced_at;
  if ((kept.is_whole && suffices(kept.last())) || suffices(own) ||
      std::ranges::any_of(way_back, reaches))
    return true;
  if (own < tail.anchor() && (!kept.is_whole || kept.last() < tail.anchor())) return false;
  if (!last || last->reach != tail.reach || last->own != own || last->kept != kept.last()) {
    last = {
        tail.reach, own, kept.last(),
        base_in_store(disk.files, lineage, tail.reach) || base_in_kept_log(disk.kept, tail.reach)};
  }
  return last->has_found;
}

std::optional<Buffer> Keeping::base_in_shadow(const store::Reach& reach) const {
  const store::Journals* journals = is_running_ ? host_.journals() : nullptr;
  if (journals == nullptr) return std::nullopt;
  Buffer image(journals->shadow().begin(), journals->shadow().end());
  return journals->trail().put_back(reach, image) ? std::optional(image) : std::nullopt;
}

// The oracle goes by positions. This shows that the bytes bear them out, with every base that fits.
void Keeping::audit() const {
  const store::Reach& reach = holding().reach;
  const std::optional<Buffer> entries = kept_entries(files(), store::Reach::only(reach.last()));
  world_.require(entries.has_value(), "P8: a loss of power would take what {} says that it keeps",
                 host_.name());
  auto check = [&](std::optional<Buffer> base, const Host& owner, const char* place) {
    if (!base || !entries) return;
    store::LogReader(*base, checkpoint::WorkerPool::alone()).apply_tail(*entries, nullptr);
    world_.require(std::memcmp(base->data(), image().get(), base->size()) == 0,
                   "P8: what {} keeps and {}'s {} make something else than its last commit",
                   host_.name(), owner.name(), place);
    world_.count("commits that were rebuilt from a keeper's bytes");
  };
  if (holding().is_whole) return check(Buffer(sizeof(GuestMemory)), host_, "zeros");
  for (const auto& host : world_.hosts) {
    const Keeping& other = host->keeping();
    if (other.files().promised.lineage != files().promised.lineage) continue;
    check(base_in_store(host->disk().contents().files, host->disk().lineage(), reach), *host,
          "disk");
    world_.require(!entries || !has_only_doubtful_base(host->disk(), reach, *entries),
                   "P8: nothing shows that what {} keeps leads on from {}'s disk", host_.name(),
                   host->name());
    check(base_in_kept_log(other.files(), reach), *host, "kept log");
    check(other.base_in_shadow(reach), *host, "shadow");
  }
}

}  // namespace abreast::sim
