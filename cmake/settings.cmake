set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)

# Paths are hashed relative to the checkout, so that every clone shares the cache.
foreach(language C CXX)
  set(CMAKE_${language}_COMPILER_LAUNCHER
    env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ccache)
endforeach()

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
# No NDEBUG: assertions stay on. No -march: the two replicas may have different processors.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)

option(ABREAST_TESTS "Build the tests" ON)
# These two find errors of memory, races, and input that the parsers mishandle. They are off because
# the programs run far slower, which was not measured. `./run test` and tools/fuzz turn them on,
# in folders of their own. journal/fuzzing.md
set(ABREAST_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
option(ABREAST_FUZZ "Build the libFuzzer targets, which takes clang" OFF)
if(ABREAST_FUZZ)
  set(ABREAST_SANITIZE address,undefined)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
if(ABREAST_SANITIZE)
  add_compile_options(-fsanitize=${ABREAST_SANITIZE} -fno-sanitize-recover=all)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${ABREAST_SANITIZE})
endif()

# Programs and the guest runtime land side by side at the top of the build folder.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(CLI11 REQUIRED)
find_package(CURL REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET libsodium)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
if(ABREAST_TESTS)
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  enable_testing()
endif()
