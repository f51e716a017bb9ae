#include "guest/filesystem/hand_over.h"

#include <sys/socket.h>

#include <boost/container/map.hpp>

#include "guest/core/gauges.h"
#include "guest/core/identity.h"
#include "guest/core/machine.h"
#include "guest/filesystem/claims.h"
#include "guest/filesystem/file_mappings.h"
#include "guest/filesystem/tree.h"
#include "guest/filesystem/volumes.h"
#include "guest/threads/phase.h"
#include "guest/volume_stream.h"

namespace abreast::guest {
namespace {

using Kind = VolumeRecord::Kind;

// Less takes a few milliseconds to copy, and a runtime of any release can take the copy.
constexpr uint64_t kLeastKeptBytes = 1 << 20;

// Whatever goes wrong, the next guest finds the stream cut short.
bool has_failed = false;

void send(Bytes bytes) {
  while (!bytes.empty() && !has_failed) {
    const long count =
        kernel(SYS_sendto, kHandOverFd, bytes.data(), bytes.size(), MSG_NOSIGNAL, nullptr, 0);
    if (count < 0 && count != -EINTR) has_failed = true;
    bytes = bytes.subspan(std::max(count, 0L));
  }
}

Bytes bytes_in(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

void send(VolumeRecord record, std::string_view path = {}, Bytes bytes = {}) {
  record.path_bytes = path.size();
  record.bytes = bytes.size();
  for (Bytes part : {bytes_of(record), bytes_in(path), bytes}) send(part);
}

class Sender {
 public:
  explicit Sender(state::Writer& writer) : writer_(writer) {}

  void send_volume(Node& root) {
    if (tree::path_of(root, path_) != 0) return fail();
    send_node(Kind::kVolume, root);
    send_inside(root);
  }

  void send_own_files() {
    path_.cut_to(0);
    send_inside(tree::root());
  }

 private:
  static void fail() {
    send({.kind = Kind::kFailure}, {}, bytes_in("one of its files has too long a path"));
    has_failed = true;
  }

  // Folders first, and without recursion. It leaves out any volume beneath `top`.
  void send_inside(Node& top) {
    Node* folder = &top;
    for (std::string_view last;;) {
      const Entry* entry = tree::next_after(*folder, last);
      if (entry == nullptr && folder == &top) return;
      if (entry != nullptr) {
        descend(entry->name.view());
        if (levels_left_out_ > 0 && folder->is_on_disk()) return fail();
        const bool is_volume = volumes::is_root(entry->node);
        if (!is_volume && !entry->node.is_on_disk()) send_node(Kind::kName, entry->node, entry);
        if (!is_volume && folder->is_on_disk() && !entry->node.is_on_disk())
          send({.kind = Kind::kClaim, .offset = claims::held_since(path_.view())}, path_.view());
        if (!is_volume && entry->node.is_folder()) {
          folder = &entry->node;
          last = {};
          continue;
        }
      } else {
        entry = folder->entry;
        folder = &entry->folder;
      }
      last = entry->name.view();
      ascend();
    }
  }

  void descend(std::string_view name) {
    const size_t before = path_.view().size();
    if (levels_left_out_ == 0 && path_.append("/") && path_.append(name)) return;
    path_.cut_to(before);
    ++levels_left_out_;
  }

  void ascend() {
    if (levels_left_out_ > 0) return void(--levels_left_out_);
    path_.cut_to(folder_of(path_.view()).size());
  }

  void send_node(Kind kind, Node& node, const Entry* entry = nullptr) {
    VolumeRecord record{.kind = kind};
    const bool has_path = entry == nullptr || levels_left_out_ == 0;
    const std::string_view path = has_path ? path_.view() : entry->name.view();
    if (!has_path) record.offset = static_cast<int64_t>(entry->folder.number());
    node.describe(record.status);
    translate_owner(record.status);
    if (!node.is_folder() && record.status.st_nlink > 1) {
      const auto [first, is_new] = first_paths_.try_emplace(&node, has_path ? path : "");
      if (!is_new) {
        record.kind = Kind::kHardLink;
        return send(record, path, bytes_in(first->second.view()));
      }
    }
    if (node.contents().lie_within(kept_)) {
      record.status.st_size = 0;
      send(record, path);
      node.contents().bequeath(writer_);
      writer_.flush();
      node.mappings().visit_while([&](const Mapping& mapping) {
        if (mapping.holds_bytes())
          send_data(node, mapping.offset, std::min(mapping.end_offset(), node.size()));
        return true;
      });
    } else {
      send(record, path);
      send_data(node, 0, node.size());
    }
    write_kept_mappings(node, writer_);
    writer_.flush();
  }

  // But for what kept mappings hold.
  static void send_data(Node& node, int64_t from, int64_t to) {
    const MutableBytes block = machine().file_block;
    for (int64_t at = from; at < to && (at = node.next_data(at, to)) < to;) {
      if (const Mapping* kept = find_kept_mapping(node, at)) {
        at = kept->end_offset();
        continue;
      }
      int64_t end = at + kPageBytes;
      while (end < to && end - at < std::ssize(block) && node.next_data(end, end + 1) == end)
        end += kPageBytes;
      const long count = node.read_at_rest(block.first(end - at), at);
      send({.kind = Kind::kData, .offset = at}, {}, block.first(count));
      at = end;
    }
  }

  state::Writer& writer_;
  const Stretch kept_ = kept_files();
  Path path_;
  size_t levels_left_out_ = 0;  // of `path_`, which has no room for them
  boost::container::map<Node*, KeptPath, std::less<>,
                        heap::Allocator<std::pair<Node* const, KeptPath>>>
      first_paths_;
};

}  // namespace

// The next guest has borrowed its first thread's stack already.
Stretch kept_files() {
  if (!leaves_pages_in_place() || written_file_bytes < kLeastKeptBytes) return {};
  const auto [address, bytes] = window::borrowed_after(kCallStackBytes);
  return {address, address + bytes};
}

void hand_over_files(void (*write_state)(state::Writer&)) {
  const std::array<uint64_t, 3> room{gauge(Limit::kFiles).limit, gauge(Limit::kFileNames).limit,
                                     Node::numbers_used()};
  send({.kind = Kind::kRoom}, {}, bytes_of(room));
  state::Writer writer(std::span(machine().record).first<state::kMaxBlockBytes>(),
                       [](Bytes block) { send({.kind = Kind::kState}, {}, block); });
  write_state(writer);
  writer.flush();
  Sender sender(writer);
  for (size_t index = 0; Node* root = volumes::root(index); ++index) sender.send_volume(*root);
  sender.send_own_files();
  send({.kind = Kind::kEnd});
  has_failed = false;
}

}  // namespace abreast::guest
