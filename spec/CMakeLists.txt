if(NOT ABREAST_TESTS)
  return()
endif()

file(GLOB models CONFIGURE_DEPENDS *.pml)

# spin_test(NAME ARGUMENT...): one run of ./check. README.md describes each.
function(spin_test name)
  add_test(NAME spin_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${ARGN})
  set_tests_properties(spin_${name} PROPERTIES LABELS spin REQUIRED_FILES "${models}")
endfunction()

set(little_data -DINPUTS=1 -DCHECKPOINTS=1)
set(coarse -DSTALLS_ONLY -DPROMPT_REPLIES)
set(rollback -DARBITER_FAULTS ${little_data} ${coarse})

spin_test(lockstep holds)
spin_test(periodic holds -DPERIODIC)
spin_test(three_checkpoints holds -DINPUTS=3 -DCHECKPOINTS=3 ${coarse})
spin_test(two_joins holds -DJOINS=2 ${little_data} ${coarse})
spin_test(rollback holds ${rollback})
spin_test(rollback_with_witness holds -DWITNESS_LIVES ${rollback})
spin_test(rollback_slow_replies holds -DARBITER_FAULTS ${little_data} -DSTALLS_ONLY -DPERIODIC)
spin_test(switchover holds -DSWITCHOVER ${coarse})
spin_test(switchover_slow_replies holds -DSWITCHOVER -DINPUTS=1)

# A wrong protocol must break a promise, not merely trip over the model.
set(safety "released_output_survives|history_does_not_fork|only_one_side_decides|promoted_is_up_to")

spin_test(catches_early_release breaks ${safety} -DEARLY_RELEASE ${coarse})
spin_test(catches_compared_before_commit breaks ${safety} -DCOMPARED_BEFORE_COMMIT ${coarse})
spin_test(catches_release_at_cut breaks ${safety} -DRELEASE_AT_CUT ${coarse})
spin_test(catches_release_until_enrolled breaks ${safety} -DRELEASE_UNTIL_ENROLLED ${coarse})
spin_test(catches_release_while_swapping breaks ${safety} -DRELEASE_WHILE_SWAPPING)
spin_test(catches_join_recorded_early breaks ${safety} -DJOIN_RECORDED_EARLY)
spin_test(catches_takeover_from_older_state breaks ${safety} -DTAKEOVER_FROM_OLDER_STATE)
spin_test(catches_leave_on_old_answer breaks survivor_serves -DLEAVE_ON_OLD_ANSWER ${little_data})
spin_test(catches_takeover_while_agreeing breaks ${safety} -DTAKEOVER_WHILE_AGREEING ${rollback})
spin_test(catches_no_version_guard breaks ${safety} -DNO_VERSION_GUARD ${rollback})
spin_test(catches_restore_on_old_lease breaks ${safety} -DRESTORE_ON_OLD_LEASE ${rollback})
spin_test(catches_no_canvass breaks ${safety} -DNO_CANVASS -DWITNESS_LIVES ${rollback})
spin_test(catches_input_after_last_cut breaks ${safety} -DSWITCHOVER -DINPUT_AFTER_LAST_CUT ${coarse})

spin_test(replay replay.pml holds)
spin_test(catches_replay_skips_gaps replay.pml breaks nothing_heard_is_lost -DSKIPS_GAPS)
spin_test(catches_replay_trusts_order replay.pml breaks nothing_heard_is_lost -DTRUSTS_ORDER)
spin_test(catches_replay_includes_repeats replay.pml breaks is_replayed_once -DINCLUDES_REPEATS)
spin_test(catches_replay_taken_for_new replay.pml breaks is_read_once_in_order -DTAKEN_FOR_NEW)

spin_test(warm_spare spare.pml holds)
spin_test(catches_version_before_lines spare.pml breaks makes_a_twin -DVERSION_BEFORE_LINES)
spin_test(catches_stale_spare_believed spare.pml breaks makes_a_twin -DSTALE_SPARE_BELIEVED)
spin_test(catches_settled_with_pages_owed spare.pml breaks makes_a_twin -DSETTLED_WITH_PAGES_OWED)

set(loses "any_two|history_does_not_fork|won_once")
spin_test(keepers keepers.pml holds -DLAST=2)
spin_test(reaches_a_rebuild keepers.pml breaks rebuilt -DLAST=2 -DPROBE_REBUILT)
spin_test(keepers_in_memory memory.pml holds)
spin_test(reaches_a_rebuild_after_a_switchover memory.pml breaks has_rebuilt
  -DEPOCHS=4 -DLAST=2 -DPROBE_REBUILT_AFTER_SWITCHOVER)

set(old_disk -DDISK_GOES_BACK -DNO_RESTARTS)
set(old_etcd -DETCD_GOES_BACK -DNO_RESTARTS)
set(old_keeper -DKEEPER_AND_ETCD_GO_BACK -DNO_RESTARTS -DEPOCHS=4 -DLAST=2)
set(old_disk_and_etcd -DDISK_AND_ETCD_GO_BACK -DNO_RESTARTS)
set(wiped_seat -DSEATINGS=1 -DNO_RESTARTS)
set(fourth_machine -DSEATINGS=2 -DFOURTH_MACHINE -DNO_RESTARTS)
spin_test(seats seats.pml holds)
foreach(fault old_disk old_etcd old_keeper old_disk_and_etcd wiped_seat fourth_machine)
  spin_test(seats_with_${fault} seats.pml holds ${${fault}})
endforeach()

# spin_catches(MODEL PATTERN OPTIONS MUTANT...)
function(spin_catches model pattern options)
  foreach(mutant ${ARGN})
    string(TOLOWER ${mutant} name)
    spin_test(catches_${model}_${name} ${model}.pml breaks ${pattern} -D${mutant} ${options})
  endforeach()
endfunction()

spin_catches(keepers ${loses} -DLAST=2 ALONE_BY_TIMER NO_FENCE STALE_GUEST_SERVES RELEASES_AFTER_VOTING
  TAIL_FROM_NOW NO_WAY_BACK ANCHOR_NOT_CLEARED ANCHOR_NOT_ON_OWN_DISK
  WIPED_DISK_VOTES SEATED_BY_ONE SEATED_WITHOUT_A_FLOOR PREDECESSORS_WORD_COUNTS)
spin_catches(memory ${loses} "" NO_FENCE TAIL_FROM_NOW NO_OLD_BYTES TAIL_OUTRANKS_GUEST
  JOINER_COUNTS JOINER_RELEASES KEEPER_REPLACES_TWIN)
spin_catches(seats "${loses}|latest_speaks" "${old_disk}" RESTARTED_SEAT_VOTES RESTARTED_SEAT_KEEPS NO_FLOOR
  PROMISES_NOT_HEARD COLD_START_WITHOUT_A_SWAP RECORD_READ_AFTER_VOTE
  VOTE_HAS_NO_FLOOR HOLDER_NOT_RECORDED RECORDS_HOLDERS_IGNORED)
spin_catches(seats "${loses}|latest_speaks" "${old_keeper}" RECORD_WRITTEN_BY_ONE)
spin_catches(seats "${loses}|latest_speaks" "${old_disk_and_etcd}" ETCDS_VERSION_IGNORED)
spin_catches(seats ${loses} -DDISK_GOES_BACK LAST_COMMIT_NOT_HEARD HEARD_BEFORE_ITS_DISK_IS_READ)
spin_catches(seats latest_speaks "${old_etcd}" LEASE_FROM_ETCD_ALONE)
spin_catches(seats two_sound_machines "${old_etcd}" ONLY_THE_RECORDS_MACHINES_CLAIM)
spin_catches(seats ${loses} "${wiped_seat}" SEATED_WITHOUT_A_FLOOR)
spin_catches(seats ${loses} "${fourth_machine}" SEATED_BY_ONE SEAT_KEEPS_ITS_ID
  PREDECESSOR_STAYS PREDECESSORS_COMMITS_IGNORED PREDECESSORS_PROMISE_IGNORED)
spin_catches(seats outlives_any_death "${fourth_machine}" PREDECESSOR_CANNOT_CONSENT)

# What is not promised.
spin_test(limit_snapshot_of_the_last_moment seats.pml breaks "${loses}|latest_speaks"
  -DSNAPSHOT_OF_THE_LAST_MOMENT ${old_disk_and_etcd})
spin_test(limit_put_back_during_a_claim seats.pml breaks ${loses} -DPUT_BACK_DURING_A_CLAIM ${old_keeper})
spin_test(limit_any_snapshot breaks ${safety} -DANY_SNAPSHOT ${rollback})
spin_test(limit_careless_operator breaks ${safety} -DCARELESS_OPERATOR ${rollback})

spin_test(refuses_unknown_name holds -DPERIODICAL)
set_tests_properties(spin_refuses_unknown_name PROPERTIES PASS_REGULAR_EXPRESSION "The model has no")
spin_test(refuses_incomplete_search holds)
set_tests_properties(spin_refuses_incomplete_search PROPERTIES
  ENVIRONMENT ABREAST_SPIN_DEPTH=20
  PASS_REGULAR_EXPRESSION "The search was incomplete")
