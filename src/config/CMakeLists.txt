abreast_library(config
  SOURCES config.cc document.cc socket_address.cc text_file.cc
  USES wire fmt::fmt tomlplusplus::tomlplusplus)
