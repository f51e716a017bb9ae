# The runtime shares a process with the server, and the loader has one scope of names for both. So
# its libraries are linked into it, hidden, and it needs none but libc.
find_library(SODIUM_ARCHIVE libsodium.a REQUIRED)
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# The name of every system call, from the kernel's headers, for the message that refuses one.
find_file(SYSTEM_CALL_NUMBERS asm/unistd_64.h REQUIRED)
file(STRINGS ${SYSTEM_CALL_NUMBERS} names REGEX "^#define __NR_")
list(TRANSFORM names REPLACE "#define __NR_([a-z0-9_]+) ([0-9]+)" "case \\2: return \"\\1\"")
list(JOIN names ";\n" names)
file(CONFIGURE OUTPUT system_call_names.inc CONTENT "${names};\n")

# It goes into the runtime: see filesystem/short_cuts_file.h.
add_library(abreast-short-cuts MODULE calls/exec/short_cuts.cc)
target_include_directories(abreast-short-cuts PRIVATE ${PROJECT_SOURCE_DIR}/src)
set_target_properties(abreast-short-cuts PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} LINK_DEPENDS ${exports})
target_compile_options(abreast-short-cuts PRIVATE -fno-sanitize=all -fvisibility=hidden -fno-exceptions)
target_link_options(abreast-short-cuts PRIVATE -fno-sanitize=all -s
  LINKER:--as-needed,--build-id=none,-z,initfirst,-z,now,-z,defs LINKER:--version-script=${exports})
set(short_cuts ${CMAKE_CURRENT_BINARY_DIR}/libabreast-short-cuts.so)
set_source_files_properties(filesystem/short_cuts_file.cc PROPERTIES
  OBJECT_DEPENDS ${short_cuts} COMPILE_DEFINITIONS ABREAST_SHORT_CUTS="${short_cuts}")

add_library(abreast-guest SHARED
  start.cc core/allowance.cc core/canary.cc core/chance.cc
  core/chunk_queue.cc core/clock.cc core/code_copies.cc core/cores.cc core/entropy.cc core/entry.S
  core/code_patches.cc core/patching.cc
  core/fingerprint.cc core/heap.cc core/identity.cc
  core/image.cc core/kernel.cc core/machine.cc core/processor.cc core/protection.cc core/refusals.cc
  core/gauges.cc core/log_output.cc core/resource_limits.cc core/timer.cc core/tracking.cc
  core/memory_use.cc core/scavenger.cc core/setbacks.cc core/surroundings.cc core/window.cc
  core/process.cc core/slots.cc core/vessels.cc files/file_parcel.cc
  calls/processes/family.cc calls/processes/fork.cc calls/processes/own_id.cc
  filesystem/shared_memory.cc
  threads/dispatcher.cc threads/futex.cc threads/long_call.cc threads/mutex_waits.cc threads/interest.cc threads/scheduler.cc
  threads/leases.cc calls/local.cc tcp/lease.cc
  threads/phase.cc threads/signal_queue.cc threads/thread.cc threads/turns.cc threads/watchdog.cc
  signals/alarms.cc signals/delivery.cc signals/signals.cc signals/traps.cc
  files/channels.cc files/descriptors.cc files/epoll.cc files/file.cc files/pipe_end.cc
  files/poll.cc files/signal_file.cc files/socket.cc files/timer_file.cc files/transfer.cc
  files/waiting.cc files/datagram_socket.cc files/many_messages.cc
  filesystem/access.cc filesystem/aliases.cc filesystem/attributes.cc filesystem/changes.cc
  filesystem/claims.cc filesystem/contents.cc filesystem/data_files.cc
  filesystem/devices.cc filesystem/file_mappings.cc
  filesystem/folder.cc filesystem/hand_over.cc filesystem/inotify.cc
  filesystem/log.cc filesystem/name_files.cc filesystem/node.cc filesystem/own_pages.cc
  filesystem/paths.cc filesystem/place.cc filesystem/range_locks.cc filesystem/regular_file.cc
  filesystem/stored_file.cc filesystem/tree.cc filesystem/unix_sockets.cc filesystem/volumes.cc
  filesystem/disk/backups_disk.cc filesystem/disk/disk.cc filesystem/disk/disk_number.cc
  filesystem/disk/disk_locks.cc filesystem/disk/disk_origin.cc filesystem/disk/read_blocks.cc filesystem/disk/rescue.cc
  filesystem/disk/sole_files.cc
  network/endpoint.cc network/interfaces.cc network/netlink.cc network/open_queries.cc
  network/udp.cc network/udp_options.cc network/udp_output.cc
  tcp/connect.cc tcp/connection.cc tcp/dial.cc tcp/hand_over.cc tcp/input.cc tcp/listener.cc
  tcp/lookahead.cc tcp/loopback.cc tcp/neglect.cc tcp/output.cc tcp/receive_buffer.cc tcp/roll_call.cc tcp/round_trip.cc
  tcp/sender.cc tcp/socket.cc tcp/stack.cc tcp/table.cc
  tcp/timers.cc tcp/arrival.cc tcp/handshake.cc tcp/reassembly_queue.cc tcp/retransmission_queue.cc
  tcp/scoreboard.cc tcp/transmit.cc
  tcp/mounts.cc file_server/file_server.cc file_server/known_nodes.cc file_server/names.cc
  file_server/open_files.cc file_server/session.cc
  succession/descriptor_store.cc succession/memory_files.cc succession/notify_socket.cc
  succession/succession.cc
  calls/dispatch.cc calls/filesystem.cc calls/fork.cc calls/interposed.cc calls/memory.cc calls/process.cc
  calls/signal_stacks.cc
  calls/residence.cc calls/scheduling.cc calls/sockets.cc calls/time.cc)
target_sources(abreast-guest PRIVATE
  core/format.cc core/low_window.cc filesystem/short_cuts_file.cc
  calls/exec/executable.cc calls/exec/execve.cc calls/exec/first_stack.cc calls/exec/loader.cc)
add_dependencies(abreast-guest abreast-short-cuts)
target_include_directories(abreast-guest PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
include(interface.cmake)
target_sources(abreast-guest PRIVATE interface.cc)
set_source_files_properties(interface.cc PROPERTIES COMPILE_DEFINITIONS GUEST_INTERFACE="${interface}")
target_link_libraries(abreast-guest PRIVATE base ${SODIUM_ARCHIVE})
set_target_properties(abreast-guest PROPERTIES LINK_DEPENDS ${exports})
# The runtime starts before libc does and moves the process's memory, which no sanitizer survives.
target_compile_options(abreast-guest PRIVATE
  -fno-sanitize=all -fno-stack-protector -fvisibility=hidden
  "$<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions;-fno-rtti;-fno-threadsafe-statics>")
# A canary changes under a parked guest when its image is replaced, so only the code that reads
# strangers' bytes has one: see core/canary.h.
get_target_property(exposed abreast-guest SOURCES)
list(FILTER exposed INCLUDE REGEX "^(tcp/|network/|file_server/|core/chunk_queue)")
set_property(SOURCE ${exposed} APPEND PROPERTY COMPILE_OPTIONS
  -fstack-protector-strong -mstack-protector-guard=global
  -U_FORTIFY_SOURCE $<$<CONFIG:Release>:-D_FORTIFY_SOURCE=2>)
target_link_options(abreast-guest PRIVATE
  -fno-sanitize=all -static-libstdc++ -static-libgcc
  LINKER:--as-needed,-z,initfirst,-z,now,-z,defs,--exclude-libs,ALL
  LINKER:--version-script=${exports})
# A packet passes through many small functions in many small files.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  target_compile_options(abreast-guest PRIVATE "$<$<COMPILE_LANGUAGE:CXX>:-flto=auto;-fno-plt>")
  target_link_options(abreast-guest PRIVATE -flto=auto)
  # These two define names that it can't see.
  set_property(SOURCE core/format.cc filesystem/short_cuts_file.cc APPEND PROPERTY COMPILE_OPTIONS -fno-lto)
endif()
