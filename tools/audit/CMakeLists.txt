# It runs as a guest, where no sanitizer can.
add_executable(chain_server chain_server.cc)
target_compile_options(chain_server PRIVATE -fno-sanitize=all)
target_link_options(chain_server PRIVATE -fno-sanitize=all)
