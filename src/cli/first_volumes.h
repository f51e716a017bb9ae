// Finds the folders that `abreast init` makes volumes unasked: journal/data-belongs-in-a-volume.md.
#pragma once

#include "config/config.h"

namespace abreast::cli {

// Runs the server as the doctor does, with the shell's command `client` if that is not empty. Gives
// the folders that it reads as it serves, if it runs with them as volumes, and prints what it
// found.
std::vector<std::string> find_data_volumes(config::Config config, const std::string& client);

}  // namespace abreast::cli
