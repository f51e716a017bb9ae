abreast_library(tunnels SOURCES mount_gateway.cc mount_table.cc mount_tunnels.cc USES net replica)
abreast_test(mount_gateway_test SOURCES mount_gateway_test.cc USES tunnels)
abreast_test(mount_table_test SOURCES mount_table_test.cc USES tunnels)
