// The load generator. docs/testing/load.md says what it does.
#include <sys/resource.h>

#include <iostream>

#include "load/supervisor.h"

int main(int argc, char** argv) {
  using namespace abreast;
  try {
    rlimit files{};
    or_throw(getrlimit(RLIMIT_NOFILE, &files), "read the limit on open files");
    files.rlim_cur = files.rlim_max;
    or_throw(setrlimit(RLIMIT_NOFILE, &files), "raise the limit on open files");

    std::optional<load::Options> options = load::parse_options(argc, argv, files.rlim_cur);
    return !options || load::Supervisor(*options).run() ? 0 : 1;
  } catch (const std::exception& error) {
    std::cerr << "abreast-load: " << error.what() << '\n';
    return 2;
  }
}
