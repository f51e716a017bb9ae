add_executable(abreast-delay delay_line.cc)
target_link_libraries(abreast-delay PRIVATE base CLI11::CLI11)
