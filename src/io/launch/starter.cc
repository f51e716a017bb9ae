#include "io/launch/starter.h"

#include <algorithm>
#include <climits>

#include "base/check.h"
#include "base/embed.h"
#include "base/error.h"
#include "io/launch/loading.h"
#include "io/launch/starter_mark.h"

ABREAST_EMBED(kStarter, ABREAST_STARTER);

namespace abreast::launch {
namespace {

const std::string kName = "abreast-starter";

}  // namespace

Descriptor make_starter(const std::filesystem::path& program) {
  const std::string path = absolute(program);
  if (path.size() >= PATH_MAX) throw Error("The path of the guest's program is too long.");
  Buffer bytes(kStarter, kStarterEnd);
  constexpr std::string_view kMark = ABREAST_STARTER_MARK;
  const auto mark = std::search(bytes.begin(), bytes.end(), kMark.begin(), kMark.end());
  ABREAST_CHECK(mark != bytes.end());
  std::fill_n(mark, kMark.size(), 0);
  std::ranges::copy(path, mark);
  return in_memory(kName, bytes);
}

bool is_starter(const GuestFile& file) { return file.path().starts_with("/memfd:" + kName); }

}  // namespace abreast::launch
