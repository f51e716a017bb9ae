abreast_library(launch
  SOURCES file_store.cc guest_files.cc guest_process.cc loading.cc log_files.cc polling_governor.cc
          processor.cc program.cc spawn.cc tracee.cc update_watch.cc volumes.cc
  USES log digest replica)
add_dependencies(launch abreast-guest)

# A kept runtime can be run only by a host that was built from the same of these.
set(interface "")
foreach(header base/ring.h guest/control.h guest/features.h guest/limits.h guest/volume_stream.h
    protocol/wire/address.h protocol/wire/destination.h protocol/wire/file_question.h
    protocol/wire/guest_records.h protocol/wire/tcp_options.h)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${header})
  file(READ ${PROJECT_SOURCE_DIR}/src/${header} text)
  string(REGEX REPLACE "//[^\n]*|[ \n]" "" text "${text}")
  string(SHA256 interface "${interface}${text}")
endforeach()
set_source_files_properties(file_store.cc PROPERTIES
  COMPILE_DEFINITIONS GUEST_INTERFACE="${interface}")
