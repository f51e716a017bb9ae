abreast_library(launch SOURCES guest_process.cc processor.cc program.cc spawn.cc USES replica)
target_compile_definitions(launch PRIVATE XXH_INLINE_ALL)
add_dependencies(launch abreast-guest)
