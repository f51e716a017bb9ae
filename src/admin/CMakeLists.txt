abreast_library(admin SOURCES admin_socket.cc USES base nlohmann_json::nlohmann_json)
