// `abreast overlay`, which the clients' router runs: see net/overlay.h.
#pragma once

#include <CLI/App.hpp>

namespace abreast {

void add_overlay_command(CLI::App& app);

}  // namespace abreast
