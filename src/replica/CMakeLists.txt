abreast_library(replica
  SOURCES backup.cc backup_switchover.cc batcher.cc briefing.cc checkpointer.cc client_side.cc
          crowding.cc fingerprint.cc guest.cc history.cc messages.cc neighbours.cc node.cc peer.cc
          primary.cc primary_seat.cc primary_status.cc primary_switchover.cc record.cc seat.cc
          spare.cc trouble_guard.cc
  USES lockstep fmt::fmt nlohmann_json::nlohmann_json)

abreast_test(replica_test
  SOURCES aftermath_test.cc client_side_test.cc crowding_test.cc fingerprint_test.cc guest_test.cc
          history_test.cc messages_test.cc node_test.cc seat_test.cc skipping_test.cc
          switchover_test.cc takeover_test.cc
  USES scripted planted_by_name)
