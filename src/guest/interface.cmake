# Sets `interface`. A host runs only the runtimes whose interfaces io/launch/runtime_interface.cc lists.
set(interface "")
foreach(header base/ring.h guest/control.h guest/features.h guest/limits.h guest/volume_stream.h
    guest/chance_sites.h guest/note_ring.h guest/store_patches.h
    protocol/wire/address.h protocol/wire/destination.h protocol/wire/file_question.h
    protocol/wire/guest_records.h protocol/wire/tcp_options.h guest/manager.h)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${header})
  file(READ ${PROJECT_SOURCE_DIR}/src/${header} text)
  string(REGEX REPLACE "//[^\n]*|[ \n]" "" text "${text}")
  string(SHA256 interface "${interface}${text}")
endforeach()
