abreast_library(replica
  SOURCES backup.cc batcher.cc checkpointer.cc client_side.cc guest.cc messages.cc node.cc peer.cc
          primary.cc primary_seat.cc record.cc seat.cc spare.cc
  USES lockstep fmt::fmt nlohmann_json::nlohmann_json)
