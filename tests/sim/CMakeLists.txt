add_executable(abreast-sim
  arbiter.cc client.cc copier.cc faults.cc guest.cc guest_dials.cc history.cc host.cc host_calls.cc
  issuer.cc link.cc main.cc network.cc oracle.cc run.cc scenario.cc server.cc tcp.cc)
target_include_directories(abreast-sim PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(abreast-sim PRIVATE replica memory planted_by_name CLI11::CLI11)

add_test(NAME sim_fresh_seeds COMMAND abreast-sim --runs 3000)
add_test(NAME sim_replays_exactly COMMAND abreast-sim --runs 200 --twice)

# Each planted bug must be caught by the check that is there for it, and not by a crash.
function(sim_catches bug complaint)
  add_test(NAME sim_catches_${bug} COMMAND abreast-sim --seed 1 --runs 500 --most-failures 40)
  set_tests_properties(sim_catches_${bug} PROPERTIES
    ENVIRONMENT ABREAST_PLANT=${bug}
    PASS_REGULAR_EXPRESSION "FAILED seed [0-9]+: ${complaint}")
endfunction()

sim_catches(early_release "P1: port [0-9]+ was sent (bytes|part of a connection)")
sim_catches(ack_ahead_of_backup "P1: port [0-9]+ was sent an ACK")
sim_catches(stale_offset_after_checkpoint "(P2|P3)")
sim_catches(stale_offset_after_failover "(P1|P2|P3)")
sim_catches(missing_fence "P5: . spoke without a second vote")
sim_catches(torn_checkpoint "P1")
sim_catches(lost_page "image")
sim_catches(backup_page_kept "image")
sim_catches(join_recorded_early "P6: the record names")
