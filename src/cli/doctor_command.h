#pragma once

#include <CLI/CLI.hpp>

namespace abreast {

// Adds `abreast doctor`, which ends the program with status 1 if it finds an obstacle.
void add_doctor_command(CLI::App& app);

}  // namespace abreast
