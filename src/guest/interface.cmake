# Sets `interface`. A runtime can be run only by a host that was built from the same of these.
set(interface "")
foreach(header base/ring.h guest/control.h guest/features.h guest/limits.h guest/volume_stream.h
    guest/note_ring.h guest/store_patches.h
    protocol/wire/address.h protocol/wire/destination.h protocol/wire/file_question.h
    protocol/wire/guest_records.h protocol/wire/tcp_options.h)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${header})
  file(READ ${PROJECT_SOURCE_DIR}/src/${header} text)
  string(REGEX REPLACE "//[^\n]*|[ \n]" "" text "${text}")
  string(SHA256 interface "${interface}${text}")
endforeach()
