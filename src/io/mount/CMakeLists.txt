abreast_library(tunnels
  SOURCES cover_notes.cc holders.cc mount_gateway.cc mount_table.cc mount_tunnels.cc
  USES digest net replica)
abreast_test(cover_notes_test SOURCES cover_notes_test.cc USES tunnels)
abreast_test(mount_gateway_test SOURCES mount_gateway_test.cc USES tunnels)
abreast_test(mount_table_test SOURCES mount_table_test.cc USES tunnels)
