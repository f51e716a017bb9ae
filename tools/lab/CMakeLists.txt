add_executable(abreast-delay delay_line.cc)
target_link_libraries(abreast-delay PRIVATE base CLI11::CLI11)

pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET fuse3)
add_executable(abreast-disk disk.cc)
target_link_libraries(abreast-disk PRIVATE base CLI11::CLI11 PkgConfig::FUSE)
