abreast_library(admin
  SOURCES admin_socket.cc call_counts.cc deploy_json.cc history_json.cc limit_change.cc limit_warning.cc
          request_server.cc risks.cc status_json.cc status_text.cc
  USES base launch nlohmann_json::nlohmann_json)

# uPlot draws the page's charts. Debian has no package of it.
set(page ${CMAKE_CURRENT_SOURCE_DIR}/page)
set(uplot ${CMAKE_CURRENT_BINARY_DIR}/node_modules/uplot/dist)
add_custom_command(OUTPUT ${uplot}/uPlot.iife.min.js
  COMMAND ${CMAKE_COMMAND} -E copy ${page}/package.json ${page}/package-lock.json .
  COMMAND npm ci --silent --prefer-offline --ignore-scripts --no-audit --no-fund
  DEPENDS ${page}/package-lock.json COMMENT "Fetching uPlot with npm")
file(GLOB page_files ${page}/*.html ${page}/*.css ${page}/*.js ${page}/*.svg)
set_source_files_properties(page_files.cc PROPERTIES
  OBJECT_DEPENDS "${page_files};${uplot}/uPlot.iife.min.js"
  COMPILE_DEFINITIONS "ABREAST_PAGE=\"${page}\";ABREAST_UPLOT=\"${uplot}\"")
set_source_files_properties(metrics.cc PROPERTIES
  COMPILE_DEFINITIONS "ABREAST_VERSION=\"${PROJECT_VERSION}\"")

find_package(PkgConfig REQUIRED)
pkg_check_modules(WEB REQUIRED IMPORTED_TARGET cpp-httplib prometheus-cpp-core)
abreast_library(web SOURCES metrics.cc page_files.cc sampler.cc
    signal_order.cc trend.cc web.cc
  USES admin net PkgConfig::WEB spdlog::spdlog)

abreast_test(admin_test
  SOURCES admin_socket_test.cc call_counts_test.cc limit_change_test.cc status_text_test.cc
  USES admin)
abreast_test(web_test SOURCES web_test.cc USES web)
