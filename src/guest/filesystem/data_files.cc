#include "guest/filesystem/data_files.h"

#include <algorithm>

#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/filesystem/path.h"

namespace abreast::guest::data_files {
namespace {

constexpr auto kSystemsFolders = std::to_array<std::string_view>(
    {"/lib", "/lib64", "/usr/lib", "/usr/lib64", "/usr/local/lib", "/usr/share/ca-certificates",
     "/usr/share/locale", "/usr/share/zoneinfo", "/etc/ssl/certs"});
constexpr auto kSystemsFiles = std::to_array<std::string_view>(
    {"/etc/gai.conf", "/etc/group", "/etc/host.conf", "/etc/hosts", "/etc/ld.so.cache",
     "/etc/localtime", "/etc/nsswitch.conf", "/etc/passwd", "/etc/protocols", "/etc/resolv.conf",
     "/etc/services", "/etc/timezone", "/etc/ssl/openssl.cnf"});
constexpr auto kEndingsOfCode =
    std::to_array<std::string_view>({".so", ".jar", ".class", ".py", ".pyc", ".node"});

bool is_data(std::string_view path) {
  return std::ranges::none_of(kSystemsFolders, [&](auto each) { return is_inside(path, each); }) &&
         std::ranges::count(kSystemsFiles, path) == 0 &&
         std::ranges::none_of(kEndingsOfCode, [&](auto each) { return path.ends_with(each); }) &&
         name_of(path).find(".so.") == std::string_view::npos;
}

}  // namespace

// Only the folder is named, since a client may have chosen the file.
void note_open(std::string_view path) {
  DataFolders& shown = control().data_folders;
  if (!has_begun_serving() || shown.count >= shown.paths.size() || !is_data(path)) return;
  const std::string_view folder = folder_of(path).empty() ? "/" : folder_of(path);
  if (std::ranges::any_of(std::span(shown.paths).first(shown.count),
                          [&](const auto& each) { return folder == each.data(); })) {
    return;
  }
  folder.copy(shown.paths[shown.count].data(), PATH_MAX - 1);
  ++shown.count;
}

}  // namespace abreast::guest::data_files
