abreast_library(admin SOURCES admin_socket.cc history_json.cc status_json.cc
  USES base launch nlohmann_json::nlohmann_json)

abreast_test(admin_test SOURCES admin_socket_test.cc USES admin)
