abreast_library(config
  SOURCES config.cc document.cc edit.cc load.cc machine_memory.cc socket_address.cc
    storage_key.cc text_file.cc
  USES digest wire fmt::fmt tomlplusplus::tomlplusplus)

abreast_test(config_test SOURCES config_test.cc edit_test.cc machine_memory_test.cc
  storage_key_test.cc USES config)
set_source_files_properties(config_test.cc PROPERTIES
  COMPILE_DEFINITIONS ABREAST_CONFIGURATION_PAGE="${PROJECT_SOURCE_DIR}/docs/configuration.md")
