add_library(simulator STATIC
  arbiter.cc bottleneck.cc client.cc collector.cc copier.cc deploys.cc disk.cc faults.cc feeder.cc guest.cc guest_dials.cc
  guest_deploys.cc history.cc host.cc host_calls.cc host_deploys.cc image_link.cc issuer.cc link.cc log_disk.cc network.cc oracle.cc
  overload.cc pair_rule.cc replays.cc run.cc scenario.cc script.cc server.cc sickness.cc signals.cc tcp.cc tracker.cc)
target_include_directories(simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulator PUBLIC replica memory store)
add_executable(abreast-sim main.cc)
target_link_libraries(abreast-sim PRIVATE simulator CLI11::CLI11)
abreast_test(simulator_test SOURCES ends_test.cc replays_test.cc script_test.cc scripted_test.cc
  USES simulator SHARDS 48)
target_compile_definitions(simulator_test PRIVATE SCRIPTS="${CMAKE_CURRENT_SOURCE_DIR}/scripts")

# Simulations have no real deadlines, and their many threads would starve the tests that do.
set(when_idle chrt --idle 0)
# The same sources always get the same seeds, so a second try can't clear a failure.
function(sim_test name)
  add_test(NAME sim_${name} COMMAND ${when_idle} $<TARGET_FILE:abreast-sim> ${ARGN}
    --kept-scripts ${CMAKE_CURRENT_SOURCE_DIR}/scripts
    --seed-of ${PROJECT_SOURCE_DIR}/src/protocol ${CMAKE_CURRENT_SOURCE_DIR})
endfunction()

sim_test(seeds --runs 3750)
sim_test(sick_machines --sick --runs 2600)
sim_test(deploys --set deploys=true --runs 1000)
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
set(twin_is_kept ${threaded} --set drift_magnified=1 --set "between_switchovers=0 ms")
set(hanging_writer ${twin_is_kept} --set "writers=one hangs")
set(hang_without_arbiter ${twin_is_kept} --set "writers=one hangs without the arbiter")
sim_test(racing_writers ${racing_writers} --runs 300)
sim_test(hanging_writer ${hanging_writer} --runs 300)
sim_test(hang_without_arbiter ${hang_without_arbiter} --runs 300)
set(aims ${CMAKE_CURRENT_SOURCE_DIR}/aims)
sim_test(missed_standby --script ${aims}/missed_standby.script --runs 200)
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

# Each bug of tests/planted must be caught by the check that is there for it, and not by a crash.
# The search ends at that complaint, so the limit of runs can be generous: any change to the protocol
# draws the runs anew. Further arguments are options, which aim the search at a bug that shows rarely.
function(sim_catches bug complaint)
  add_test(NAME sim_catches_${bug} COMMAND ${when_idle} ${PROJECT_SOURCE_DIR}/tools/plant ${bug}
    $<TARGET_FILE:abreast-sim> --seed 1 --until "^(${complaint})" ${ARGN})
  set_tests_properties(sim_catches_${bug} PROPERTIES
    PASS_REGULAR_EXPRESSION "FAILED (seed [0-9]+:|to reach) ${complaint}")
endfunction()

# This script is marked for a known complaint of P1, which must excuse no other.
add_test(NAME sim_mark_hides_no_wrong_byte COMMAND ${when_idle} ${PROJECT_SOURCE_DIR}/tools/plant
  early_release ${PROJECT_BINARY_DIR}/tests/simulator_test --gtest_filter=*TakesNoOfferOfWindowBack)
set_tests_properties(sim_mark_hides_no_wrong_byte PROPERTIES
  PASS_REGULAR_EXPRESSION "P1: port [0-9]+ was sent .*1 FAILED TEST")

# Neither a spare nor a disk then makes up for a wrong verdict.
set(bare_pair --set machines=2 --set stores=false --set pause_when_alone=false)

sim_catches(early_input_fed "P6: . threw away the only state" --runs 3000 ${storms})
sim_catches(early_release "P1: port [0-9]+ was sent (bytes|part of a connection)" --runs 1500)
set(trio --set machines=3 --set "weather=single faults" --set pause_when_alone=false)
sim_catches(alone_beside_a_spare "assertion: .: Rule 25" --runs 1500 ${trio})
sim_catches(gate_stands_open "rule 20: . released alone" --runs 1500 ${trio})
sim_catches(summons_has_no_ballast "P3"
  --runs 300 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/joiner_on_thin_link/1.script)
sim_catches(stuck_guest_given_up "rule 21"
  --runs 300 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/stuck_standby_beside_dead_primary/in_memory.script)
sim_catches(standby_never_summoned "rule 20" --runs 6000 ${trio})
sim_catches(standby_never_rejoins "rule 20"
  --runs 300 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/spare_dies_in_pairing/2.script)
sim_catches(standby_discards_its_guest "rule 21" --runs 1500 ${trio})
sim_catches(standby_awaits_its_backlog "recovery"
  --runs 1000 --script ${aims}/standby_rejoins.script --set pause_when_alone=true)
sim_catches(standby_ends_beside_a_joiner "rule 21"
  --runs 300 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/stop_beside_cold_spare/1.script)
sim_catches(old_primary_discards_its_guest "rule 21" --runs 1500 ${trio})
sim_catches(deadline_not_awaited "assertion: .: Rule 25" --runs 3000 ${trio})
sim_catches(sick_standby_never_summoned "rule 20" --set fast_timing=true
  --runs 600 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/sound_standby_called_sick/1.script)
sim_catches(welcome_never_lapses "rule 20"
  --runs 100 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/winner_cannot_send_image/1.script)
sim_catches(overtime_not_awaited "assertion: .: Rule 25"
  --runs 300 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/winner_cannot_send_image/1.script)
sim_catches(joiner_keeps_the_link "rule 20"
  --runs 300 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/faulty_joiner_beats_spare/longer.script)
sim_catches(released_while_pairing "(P1|P5)" --runs 1500 ${trio})
sim_catches(joiner_forgets "rule 20: the state would be lost"
  --runs 3000 --script ${aims}/late_enrolment.script)
sim_catches(primary_releases_early "(P1|P5)" --runs 1500)
sim_catches(ack_ahead_of_backup "P1: port [0-9]+ was sent an ACK" --runs 1500)
sim_catches(sack_ahead_of_backup "P1: port [0-9]+ was sent a SACK block" --runs 1500)
sim_catches(stale_offset_after_checkpoint "(P2|P3)" --runs 1500)
# In some seeds `recovery` finds it first, and in later ones its wrong positions trip the comparator's
# own assertions.
sim_catches(stale_offset_after_failover "(P1|P2|P3)" --runs 1500 --threads 1)
sim_catches(missing_fence "P5: . spoke without a lease" --runs 1500)
sim_catches(backup_keeps_lease "P5: . spoke without a lease" --runs 6000)
sim_catches(alone_before_lease_ends "P5: . released after its successor" --runs 30000 ${bare_pair})
sim_catches(both_release "P5: . released when it was the other's turn" --runs 1500)
sim_catches(compared_before_commit "P1" --runs 1500)
sim_catches(no_resend_when_alone "P2: . left a gap" --runs 1500)
sim_catches(waiting_repeats_dropped "P2: . left a gap" --runs 1500)
sim_catches(backups_timestamp_stands_still "P2: port [0-9]+.s timestamp went back" --runs 1500)
sim_catches(switchover_is_not_told "contract: a guest was not told" --runs 1500)
sim_catches(guest_knows_of_no_backup "contract: a guest was not told of its" --runs 1500)
sim_catches(question_can_reset "P3: a forgetful NAT" --runs 1500)
sim_catches(small_write_split "split" --runs 1500)
sim_catches(full_buffer_owes_answer "calm: the pair came apart" --runs 3000 ${racing_writers})
sim_catches(room_goes_unnoticed "P3" --runs 3000 ${hanging_writer})
sim_catches(doubt_overwrites "P3" --runs 3000 ${hang_without_arbiter})
sim_catches(broken_path_ignored "P3" --runs 12000)
sim_catches(reset_lost_at_failover "reset: " --runs 6000)
sim_catches(takeover_keeps_primarys_output "P[12]" --runs 6000)
sim_catches(stale_table_copy "(P1|P2|P3|recovery)" --runs 1500)
sim_catches(torn_checkpoint "P1" --runs 1500)
sim_catches(lost_page "image" --runs 1500)
sim_catches(backup_page_kept "image" --runs 1500)
sim_catches(version_before_lines "image" --runs 9000)
sim_catches(stale_spare_believed "image" --runs 1000 --script ${aims}/spare_oversleeps.script)
sim_catches(leftovers_forgotten "image" --runs 9000)
sim_catches(standbys_changes_ignored "image"
  --runs 3000 --script ${aims}/standby_rejoins.script)
sim_catches(standbys_leftovers_ignored "image"
  --runs 3000 --script ${aims}/standby_rejoins.script)
sim_catches(join_recorded_early "P6: the record names" --runs 1500)
sim_catches(joiner_enrolled_unchecked "twin: " --runs 15000)
sim_catches(stopped_guest_discarded "P6: . threw away"
  --runs 20000 --script ${aims}/stopped_guest.script)
sim_catches(unread_heartbeat_believed "clock" --runs 9000)
sim_catches(stale_record_restored "P5: . won epoch" --runs 9000)
sim_catches(standby_keeps_earlier_record "restore: "
  --runs 200 --script ${aims}/missed_standby.script)
sim_catches(testimony_ignored "P5: . went on from an old record, though a machine"
  --runs 20000 --script ${aims}/snapshot.script)
sim_catches(later_record_forgotten "P5: . went on from an old record, though a machine"
  --runs 20000 --script ${aims}/snapshot_and_restart.script)
sim_catches(spare_not_asked "P5: . went on from an old record, though a machine"
  --runs 3000 --script ${aims}/only_the_spare_knows.script)
sim_catches(notices_not_awaited "P5: . went on from an old record, though a notice"
  --runs 20000 --script ${aims}/snapshot.script --set fault.1.is_reverted=true)
sim_catches(bare_majority_believed "P5: . went on from an old record, though a member"
  --runs 20000 --script ${aims}/member_forgets.script)
sim_catches(restarted_member_believed "P5: . went on from an old record, though a member"
  --runs 20000 --script ${aims}/member_forgets.script)
sim_catches(restarted_arbiter_believed "P5: . went on from an old record, though every member"
  --runs 3000 --script ${aims}/nobody_is_left_to_tell.script)
sim_catches(late_disk_not_awaited "P7: . serves from a disk that is too old"
  --runs 3000 --script ${aims}/old_disk_boots_first.script)
sim_catches(sole_disk_unnoted "P7: ..s sole disk could lose unseen" --runs 500 --set stores=true)
sim_catches(slow_arbiter_not_awaited "P7: ..s sole disk could lose unseen"
  --runs 300 --script ${aims}/takeover_with_slow_arbiter.script)
sim_catches(rollback_skipped "P[1-4]" --runs 500 --set deploys=true)
sim_catches(signal_confirmed_while_pairing "signal" --runs 10000 --set deploys=true --set machines=3
  --set stores=false)
sim_catches(old_build_runs_new_image "deploy: ..s guest ran on the image" --runs 500 --set deploys=true)
sim_catches(spare_not_awaited "deploy: the warm spare lacks" --runs 500 --set deploys=true --set machines=3)
sim_catches(sync_skipped "P7" --runs 500 --set stores=true)
sim_catches(log_sync_skipped "P7: port" --runs 500 ${logging})
sim_catches(primarys_log_not_awaited "P7: port" --runs 500 ${logging})
sim_catches(replay_not_compared "P[12]" --runs 5000 --script ${aims}/blackouts_with_the_log.script
  --set reports_draws=false)
sim_catches(draws_not_logged "recovery" --runs 5000 --script ${aims}/blackouts_with_the_log.script
  --set reports_draws=true)
sim_catches(whole_turn_convicted "P3: session [0-9]+ was reset" --runs 3000 ${crashing})
sim_catches(kill_counts_as_crash "P3: session [0-9]+ was reset" --runs 1000 ${killing})
sim_catches(every_crash_counts_against_state "rule 26" --runs 1000 ${crashing})
sim_catches(datagram_relayed "P2: datagram [0-9]+ arrived twice" --runs 3000 ${shared_datagrams})
sim_catches(datagram_not_compared "P1: a datagram" --runs 500 ${with_datagrams})
sim_catches(datagram_sent_again "P2: the datagram of request [0-9]+ left twice" --runs 6000 ${with_datagrams})
sim_catches(newest_manifest_given "P7" --runs 1500 --set stores=true --set periodic=false)
sim_catches(compared_past_a_later_cut "P1" --runs 3000 --set stores=true --set periodic=false)
sim_catches(stale_next_hop "(P3|recovery)" --runs 1500)
sim_catches(icmp_ignored "(P3|recovery)" --runs 1500)
sim_catches(joiners_timeout_kept "P5: a heartbeat asked" --runs 3000)
sim_catches(demoted_lease_counted_late "P5: . (spoke|released)"
  --runs 20000 --script ${aims}/late_switchover.script)
sim_catches(false_protection "protected: . could not take over" --runs 9000)
sim_catches(replay_skips_gaps "replay: port" --runs 12000)
sim_catches(replay_trusts_order "replay: port" --runs 6000)
sim_catches(replay_includes_repeats "replay: [0-9]+ segments" --runs 60000)
sim_catches(flooding_taken_for_granted "hearing" --runs 6000)
sim_catches(mute_backup_trusted "P3" --runs 9000)
sim_catches(put_out_without_evidence "P6: a single fault lost" --runs 60000 --sick ${bare_pair})
sim_catches(arp_proves_a_card "P6: a single fault lost" --runs 60000 --sick ${bare_pair})
sim_catches(late_answer_excuses_pings "P6: a single fault lost"
  --runs 1000 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/failed_card/late_answer.script)
sim_catches(backups_ip_untested "P6: a single fault lost" --runs 60000 --sick ${bare_pair})
sim_catches(hairpins_not_sent "P6: a single fault lost" --runs 200 ${lossy_card})
sim_catches(lost_hairpins_overlooked "P6: a single fault lost"
  --runs 200 ${lossy_card} --set sickness.victim=primary)
sim_catches(hairpins_clear_only_with_pings "P6: a single fault lost"
  --runs 200 ${without_pings} ${late_arbiter})
sim_catches(lost_hairpins_blame_nobody "P6: a single fault lost"
  --runs 200 ${without_pings} --set sickness.victim=primary)
sim_catches(dying_primary_copied "(P3: session [0-9]+ was reset|P6: a single fault lost)"
  --runs 30000 --sick)
sim_catches(failing_twin_protects "protected: the disk" --runs 30000 --sick)
sim_catches(blocked_primary_stays "sick" --runs 30000 --sick)
sim_catches(held_up_backup_dropped "sick: a backup was dropped" --runs 30000 --sick)
sim_catches(hiccup_not_borne "sick: a primary was replaced" --runs 3000 ${bare_pair}
  --set "weather=single faults" --set "ailment=a pause" --set "sickness.stopped=150 ms")
sim_catches(starved_copier_blames_link "(blame|P6: a single fault lost)"
  --runs 60000 --sick ${bare_pair})
sim_catches(bad_card_blames_link "P6: a single fault lost" --runs 60000 --sick ${bare_pair})
sim_catches(fixed_timeouts "(blame|needless)" --runs 300 --overload)
sim_catches(repeats_not_held_back "collapse" --runs 1200 --overload)
sim_catches(network_blamed_on_backup "blame" --runs 300 --overload)
sim_catches(crawling_primary_stays "(sick|P3)" --runs 300 --overload)
sim_catches(own_queue_awaits_median "queue"
  --runs 50 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/primarys_own_queue/1.script)
sim_catches(surge_blamed_on_backup "needless: a load" --runs 4500 --overload)
sim_catches(deadline_ignores_round_trip "held" --runs 900 --overload)
sim_catches(late_output_awaits_next_checkpoint "held"
  --runs 5000 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/held_for_disks/bit_errors.script)
sim_catches(wait_for_disks_forgotten "held"
  --runs 5000 --script ${CMAKE_CURRENT_SOURCE_DIR}/scripts/held_for_disks/lockstep.script)
sim_catches(resync_not_slowed "ladder 2" --runs 600 --overload)
sim_catches(load_taken_for_failure "rule 22" --runs 300 --overload)
sim_catches(failure_taken_for_load "(held|P3)" --runs 300 --overload)
sim_catches(partition_blamed_on_writes "blame: .the guest changes"
  --runs 20000 --script ${aims}/cut_in_checkpoint.script)
