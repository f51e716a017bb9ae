// The signals that `abreast signal` can give to a server.
#pragma once

#include <array>
#include <csignal>

namespace abreast::guest {

inline constexpr std::array kOperatorsSignals = {SIGHUP, SIGUSR1, SIGUSR2, SIGWINCH, SIGQUIT};

}  // namespace abreast::guest
