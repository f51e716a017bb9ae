add_executable(abreast-sim
  arbiter.cc client.cc copier.cc faults.cc guest.cc history.cc host.cc host_calls.cc link.cc
  main.cc network.cc oracle.cc run.cc scenario.cc server.cc tcp.cc)
target_include_directories(abreast-sim PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(abreast-sim PRIVATE replica memory planted_by_name CLI11::CLI11)

add_test(NAME sim_fresh_seeds COMMAND abreast-sim --runs 3000)
add_test(NAME sim_replays_exactly COMMAND abreast-sim --runs 200 --twice)
