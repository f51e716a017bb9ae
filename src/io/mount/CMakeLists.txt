abreast_library(tunnels SOURCES mount_gateway.cc mount_table.cc mount_tunnels.cc USES net replica)
