file(GLOB sources CONFIGURE_DEPENDS *.cc)
set(tests ${sources})
list(FILTER sources EXCLUDE REGEX "(_test|/main).cc$")
list(FILTER tests INCLUDE REGEX "_test.cc$")
add_library(simulator STATIC ${sources})
target_include_directories(simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulator PUBLIC replica memory store)
add_executable(abreast-sim main.cc)
target_link_libraries(abreast-sim PRIVATE simulator CLI11::CLI11)
abreast_test(simulator_test SOURCES ${tests} USES simulator SHARDS 48)
target_compile_definitions(simulator_test PRIVATE SCRIPTS="${CMAKE_CURRENT_SOURCE_DIR}/scripts")

file(GLOB known_kinds CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/planted/lenient_*.patch)
# The same sources always get the same seeds, so a second try can't clear a failure.
function(sim_test name)
  add_test(NAME sim_${name} COMMAND ${seeded} ${CMAKE_CURRENT_SOURCE_DIR}/judge-seeds
    $<TARGET_FILE:abreast-sim> ${ARGN} --kept-scripts ${CMAKE_CURRENT_SOURCE_DIR}/scripts)
  # The simulator has a thread for each core, up to eight. Shards would each expect a known bug.
  string(REGEX MATCH "--runs;([0-9]+)" runs "${ARGN}")
  math(EXPR cores "1 + ${CMAKE_MATCH_1} / 500")
  set_tests_properties(sim_${name} PROPERTIES LABELS seeds PROCESSORS ${cores}
    REQUIRED_FILES "${PROJECT_SOURCE_DIR}/tools/plant;${known_kinds}")
endfunction()

if(ABREAST_SANITIZE)
  sim_test(sanitized --runs 100)
endif()

sim_test(seeds --runs 3750)
sim_test(sick_machines --sick --runs 2600)
sim_test(deploys --set deploys=true --runs 1000)
set(restarts --set restarts=true --set stores=true)
sim_test(restarts ${restarts} --set "weather=single faults" --runs 200)
sim_test(restarts_among_faults ${restarts} --set "weather=overlapping faults"
  --set faults_may_last=false --runs 200)
set(with_datagrams --set datagrams=true --set dialling_ports=10000)
sim_test(datagrams ${with_datagrams} --runs 500)
set(shared_datagrams ${with_datagrams} --set both_hear=true --set periodic=false --set weather=calm
  --set duplicate_percent=0 --set "between_switchovers=300 ms")
sim_test(shared_datagrams ${shared_datagrams} --runs 200)
set(storms --set storms=true --set periodic=false --set fast_timing=false --set nondeterministic=true)
sim_test(storms ${storms} --runs 600)
set(logging --set stores=true --set logs_input=true --set periodic=false)
sim_test(input_log ${logging} --runs 500)
set(crashing --set crashing_requests=true --set stores=true --set "weather=overlapping faults")
sim_test(crashing_requests ${crashing} --runs 100)
set(killing ${crashing} --set kills_in_trials=true)
sim_test(kills_in_trials ${killing} --runs 50)
# Nothing else may leave a client waiting on one twin alone, or overwrite the twin.
set(threaded --set weather=calm --set periodic=false --set nondeterministic=false
  --set dialling_ports=0)
set(racing_writers ${threaded} --set writers=race)
set(lagging_writers ${threaded} --set writers=lag --set "between_switchovers=100 ms" --set deploys=true)
set(twin_is_kept ${threaded} --set drift_magnified=1 --set "between_switchovers=0 ms")
set(hanging_writer ${twin_is_kept} --set "writers=one hangs")
set(hang_without_arbiter ${twin_is_kept} --set "writers=one hangs without the arbiter")
sim_test(racing_writers ${racing_writers} --runs 300)
sim_test(lagging_writers ${lagging_writers} --runs 40)
sim_test(hanging_writer ${hanging_writer} --runs 300)
sim_test(hang_without_arbiter ${hang_without_arbiter} --runs 300)
set(aims ${CMAKE_CURRENT_SOURCE_DIR}/aims)
set(scripts ${CMAKE_CURRENT_SOURCE_DIR}/scripts)
sim_test(missed_standby --script ${aims}/missed_standby.script --runs 200)
foreach(aim member_forgets nobody_is_left_to_tell old_disk_boots_first only_the_spare_knows snapshot
    reverted_primary_loses_power snapshot_and_restart takeover_with_slow_arbiter)
  sim_test(${aim} --script ${aims}/${aim}.script --runs 100)
endforeach()
sim_test(late_enrolment --script ${aims}/late_enrolment.script --runs 300)
set(sick_pair --script ${aims}/sick_pair.script)
sim_test(sick_pair ${sick_pair} --sick --runs 900)
set(lossy_card --script ${aims}/card_loses_some_ip.script)
sim_test(lossy_backup_and_limited_pings ${lossy_card} --runs 100)
sim_test(lossy_primary_and_limited_pings ${lossy_card} --set sickness.victim=primary --runs 100)
set(without_pings ${lossy_card} --set gateways_echoes_per_second=0)
set(late_arbiter --set "sickness.arbiter_is_late_by=250 ms")
sim_test(lossy_backup_and_no_pings ${without_pings} ${late_arbiter} --runs 100)
sim_test(lossy_primary_and_no_pings ${without_pings} --set sickness.victim=primary --runs 100)
sim_test(replays_exactly --runs 250 --twice)
# It fails too if these don't reach each step of the controller's ladder, and each of its reasons.
sim_test(overload --overload --runs 600)

# A patch of tests/planted whose header has a line `Complaint: PATTERN` must be caught by that check,
# and not by a crash. The search ends there, so the limit of runs can be generous: any change to the
# protocol draws the runs anew. Its line `Options:` has that limit, and aims the search at a bug that
# shows rarely. The options may name this file's variables.
function(sim_catches patch)
  file(READ ${patch} text)
  if(NOT text MATCHES "\nComplaint: ([^\n]+)\nOptions: ([^\n]+)\n")
    if(text MATCHES "(^|\n)(Complaint|Options):")
      message(FATAL_ERROR "${patch} needs a line `Complaint:` and then a line `Options:`, after its description.")
    endif()
    return()
  endif()
  set(complaint "${CMAKE_MATCH_1}")
  separate_arguments(options UNIX_COMMAND "${CMAKE_MATCH_2}")
  string(CONFIGURE "${options}" options)
  get_filename_component(bug ${patch} NAME_WE)
  add_test(NAME sim_catches_${bug} COMMAND ${PROJECT_SOURCE_DIR}/tools/plant ${bug}
    $<TARGET_FILE:abreast-sim> --seed 1 --until "^(${complaint})" ${options})
  set_tests_properties(sim_catches_${bug} PROPERTIES LABELS planted REQUIRED_FILES ${patch}
    PASS_REGULAR_EXPRESSION "FAILED (seed [0-9]+:|to reach) ${complaint}")
  if(options MATCHES "--threads;([0-9]+)")
    set_tests_properties(sim_catches_${bug} PROPERTIES PROCESSORS ${CMAKE_MATCH_1})
  endif()
endfunction()

# This script is marked for a known complaint of P1, which must excuse no other.
add_test(NAME sim_mark_hides_no_wrong_byte COMMAND ${PROJECT_SOURCE_DIR}/tools/plant
  early_release ${PROJECT_BINARY_DIR}/tests/simulator_test --gtest_filter=*TakesNoOfferOfWindowBack)
set_tests_properties(sim_mark_hides_no_wrong_byte PROPERTIES
  LABELS planted REQUIRED_FILES ${PROJECT_SOURCE_DIR}/tests/planted/early_release.patch
  PASS_REGULAR_EXPRESSION "P1: port [0-9]+ was sent .*1 FAILED TEST")

set(bare_pair --set machines=2 --set stores=false --set pause_when_alone=false)
set(one_fault --script ${aims}/one_fault.script)
set(trio --set machines=3 --set "weather=single faults" --set pause_when_alone=false)

file(GLOB patches CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/planted/*.patch)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${patches})
foreach(patch ${patches})
  sim_catches(${patch})
endforeach()
