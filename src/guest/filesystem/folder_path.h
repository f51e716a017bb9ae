// The path of a folder that the server is in or has open.
#pragma once

#include "guest/core/immortal.h"
#include "guest/core/list.h"
#include "guest/filesystem/path.h"

namespace abreast::guest {

// It follows the folder through renames, and leads nowhere once the folder is removed, even if
// another is made in its place.
class FolderPath {
 public:
  explicit FolderPath(std::string_view path = {}) : path_(path) { all().push_back(*this); }

  static void follow_rename(std::string_view from, std::string_view to) {
    all().visit_while([&](FolderPath& folder) {
      std::string_view rest = folder.view();
      if (folder.removed_ || (rest != from && !is_inside(rest, from))) return true;
      rest.remove_prefix(from.size());
      Path path;
      folder.removed_ = !path.append(to) || !path.append(rest);
      folder.path_.assign(path.view());
      ++folder.moves_;
      return true;
    });
  }

  static void follow_removal(std::string_view path) {
    all().visit_while([&](FolderPath& folder) {
      folder.removed_ |= folder.view() == path;
      return true;
    });
  }

  void assign(std::string_view path) {
    path_.assign(path);
    removed_ = false;
  }

  bool is_removed() const { return removed_; }
  uint64_t moves() const { return moves_; }
  std::string_view view() const { return path_.view(); }
  const char* for_kernel() const { return path_.for_kernel(); }

 private:
  ListLink link_;
  KeptPath path_;
  bool removed_ = false;
  uint64_t moves_ = 0;

  using All = List<FolderPath, &FolderPath::link_>;
  static All& all() {
    static constinit Immortal<All> every;
    return *every;
  }
};

}  // namespace abreast::guest
