#include "base/planted.h"

namespace abreast {

bool planted(Bug /*bug*/) { return false; }

}  // namespace abreast
