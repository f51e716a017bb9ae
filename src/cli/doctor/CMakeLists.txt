abreast_library(doctor
  SOURCES client.cc machine_checks.cc report.cc server_checks.cc timing_checks.cc trial.cc
  USES launch mirror net fmt::fmt nlohmann_json::nlohmann_json)

# The doctor tries with the capabilities that the unit gives.
set(unit ${PROJECT_SOURCE_DIR}/packaging/debian/abreast.service)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${unit})
file(STRINGS ${unit} capabilities REGEX "^AmbientCapabilities=")
string(REGEX MATCHALL "CAP_[A-Z_]+" capabilities "${capabilities}")
list(JOIN capabilities "," capabilities)
set_property(SOURCE machine_checks.cc
  PROPERTY COMPILE_DEFINITIONS ABREAST_SERVICE_CAPABILITIES=${capabilities})
