// Assertions. They stay on in release builds: a replica that stops is a failover, while one that
// carries on with a broken invariant is a wrong answer.
#pragma once

#include <cstdio>
#include <cstdlib>

#define ABREAST_CHECK(condition)                                                         \
  do {                                                                                   \
    if (!(condition)) [[unlikely]] {                                                     \
      std::fprintf(stderr, "%s:%d: check failed: %s\n", __FILE__, __LINE__, #condition); \
      std::abort();                                                                      \
    }                                                                                    \
  } while (false)
