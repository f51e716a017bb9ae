cmake_minimum_required(VERSION 3.25)
project(abreast VERSION 0.1.0 LANGUAGES C CXX ASM)

include(cmake/settings.cmake)
include(cmake/targets.cmake)

# Each folder uses only those listed before it.
foreach(folder
    src/base src/wire src/lockstep src/memory src/replica src/fleet src/guest src/openssl
    src/launch src/config src/net src/mirror src/admin src/host src/doctor src/cli
    examples/authorizer tools/load tools/lab tools/audit spec tests)
  add_subdirectory(${folder})
endforeach()
