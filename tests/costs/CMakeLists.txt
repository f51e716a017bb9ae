add_executable(main-loop-costs main_loops.cc)
target_link_libraries(main-loop-costs PRIVATE scripted CLI11::CLI11)
