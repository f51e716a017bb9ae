// One mount's calls on names and on the status of nodes. The mount's kernel has checked
// permissions.
#pragma once

#include <string_view>

#include "guest/filesystem/node.h"
#include "protocol/wire/file_calls.h"

namespace abreast::guest::file_server {

// Each call gives 0, or what Linux would fail with.
class Names {
 public:
  // Takes the mount's kHello.
  [[nodiscard]] long greet(const wire::FileCall& hello, std::string_view paths);

  // These two give null if there is no such node any more.
  Node* find(const wire::FileCall& call) const { return find(call.volume, call.node); }
  Node* find_other(const wire::FileCall& call) const { return find(call.volume, call.other); }
  wire::FileStatus status_of(Node& node) const;
  [[nodiscard]] long set_status(Node& node, uint32_t flags, const wire::FileStatus& wanted) const;

  [[nodiscard]] static long look_up(Node& folder, std::string_view name, Node*& found);
  // Writes as many entries after `last` as fit, and gives their size.
  [[nodiscard]] static long list(Node& folder, std::string_view last, MutableBytes room);
  // Whether the caller of a kCreate may open that file instead, whatever other groups and
  // privileges it has or lacks.
  bool surely_may_open(Node& folder, Node& file, const wire::FileCall& call) const;
  // `target` is a symbolic link's.
  [[nodiscard]] long make(Node& folder, std::string_view name, const wire::FileCall& call,
                          std::string_view target, Node*& made) const;
  [[nodiscard]] static long link(Node& folder, std::string_view name, Node& node);
  [[nodiscard]] static long remove(Node& folder, std::string_view name, bool is_folder);
  [[nodiscard]] static long rename(Node& from, std::string_view from_name, Node& to,
                                   std::string_view to_name, uint32_t flags);

 private:
  // The server keeps the numbers that its user had on the machine where the service started. Those
  // and the ones that the user has on the mount's machine change places, in both directions.
  struct Exchange {
    uint32_t operator()(uint32_t id) const {
      return id == ours ? theirs : id == theirs ? ours : id;
    }

    uint32_t ours = 0;
    uint32_t theirs = 0;
  };

  Node* find(uint16_t volume, uint64_t number) const;

  std::array<Node*, wire::kMaxMountedVolumes> roots_{};
  Exchange users_;
  Exchange groups_;
};

// Takes the text before the first zero byte, and that byte, off `texts`.
std::string_view take_text(std::string_view& texts);

}  // namespace abreast::guest::file_server
