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

# What is not promised.
spin_test(limit_any_snapshot breaks ${safety} -DANY_SNAPSHOT ${rollback})
spin_test(limit_careless_operator breaks ${safety} -DCARELESS_OPERATOR ${rollback})

spin_test(refuses_unknown_name holds -DPERIODICAL)
set_tests_properties(spin_refuses_unknown_name PROPERTIES PASS_REGULAR_EXPRESSION "The model has no")
spin_test(refuses_incomplete_search holds)
set_tests_properties(spin_refuses_incomplete_search PROPERTIES
  ENVIRONMENT ABREAST_SPIN_DEPTH=20
  PASS_REGULAR_EXPRESSION "The search was incomplete")
