cmake_minimum_required(VERSION 3.25)
project(abreast VERSION 0.3.0 LANGUAGES C CXX ASM)

include(cmake/settings.cmake)
include(cmake/targets.cmake)

# Each folder uses only those listed before it.
foreach(folder
    src/base
    src/protocol/wire src/protocol/lockstep src/protocol/checkpoint src/protocol/store
    src/protocol src/protocol/fleet src/protocol/mount
    src/guest src/openssl src/config src/io src/io/launch src/io/disk src/io/dirty src/io/mount
    src/daemon/admin src/daemon/loop src/daemon/mount src/cli/doctor src/cli
    examples/authorizer tools/load tools/lab tools/audit spec tests)
  add_subdirectory(${folder})
endforeach()
