// Finds what `abreast init` sets unasked, by running the server.
#pragma once

#include "cli/first_config.h"
#include "config/config.h"

namespace abreast::cli {

// Runs the server as the doctor does, with the shell's command `client` if that is not empty, and
// prints what it found. A server that starts a process is allowed to. The folders that it reads as
// it serves become volumes, if it runs with them as such: journal/data-belongs-in-a-volume.md.
void fill_in_by_trial(Blanks& blanks, config::Config config, const std::string& client);

}  // namespace abreast::cli
