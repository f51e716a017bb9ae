// What is fixed for the whole of a run. It is drawn from the seed, unless a script gives it.
#pragma once

#include <array>
#include <string>

#include "protocol/environment/settings.h"
#include "sim/random.h"
#include "sim/script.h"

namespace abreast::sim {

inline constexpr wire::Ipv4Address kServiceAddress{0xc612000a};
inline constexpr wire::Ipv4Address kProbedGateway{0xc6120001};
// Nobody has it, so what is sent there is never answered.
inline constexpr wire::Ipv4Address kAbsentAddress{0xc61200fe};
inline constexpr wire::Ipv4Address kGatewayAddress{0xc61200fd};
inline constexpr wire::Ipv4Address kIssuerAddress{0xc6130001};
inline constexpr wire::MacAddress kIssuerMac = {2, 0, 0, 0, 3, 0};
inline constexpr wire::MacAddress kSharedMac = {wire::kSharedMacPrefix, 0, 0, 0, 4, 0};
inline constexpr wire::MacAddress kAckMac = {wire::kAckMacPrefix, 0, 0, 0, 4, 0};
inline constexpr uint16_t kServicePort = 8583;
inline constexpr uint16_t kFirstIssuerPort = 700;  // and the next
inline constexpr size_t kMaxMachines = 4;
inline constexpr size_t kMaxConnections = 8;
// A machine's clock runs at most this much fast or slow.
inline constexpr int kMaxDriftPercent = 2;

enum class Weather {
  kCalm,          // nothing fails
  kSingleFaults,  // each fault is over, and the pair has recovered, before the next
  kOverlapping,
  kOverload,  // nothing fails, but something has too much to carry
};

enum class Strain {
  kFullNetwork,
  kOneCrawls,  // of the guests
  kBothCrawl,
  kWriteFaults,  // both guests crawl, but only while their writes are tracked
  kThinLink,
  kWritesOutrunLink,
};

// Of one machine: see Sickness.
enum class Ailment {
  kCard,       // the one that carries both its clients and its link fails
  kLoss,       // that card loses frames
  kBitErrors,  // that card loses only large frames
  kSlowCard,   // it falls back to a low speed
  kStutter,
  kCrawl,
  kStarvedCopier,
  kPause,  // of its replica alone, once
  kDeaf,   // to all but ARP
  kMute,   // likewise
  kDisk,   // its server fails each request, and soon exits
};

// Of a server with a thread for each connection, which sleeps while its send buffer is full.
enum class Writers {
  kRace,                    // twins wake at different ACKs
  kLag,                     // the primary's get a processor for only half of the time
  kOneHangs,                // as it wakes, on the primary alone
  kOneHangsWithoutArbiter,  // which neither replica then reaches for a while
};

inline constexpr std::array kWeatherNames = {"calm", "single faults", "overlapping faults",
                                             "overload"};
inline constexpr std::array kStrainNames = {"a full network",    "one guest crawls",
                                            "both guests crawl", "write faults",
                                            "a thin link",       "writes outrun the link"};
inline constexpr std::array kAilmentNames = {
    "a card fails",     "loss",    "bit errors", "a slow card", "a stutter",    "a crawl",
    "a starved copier", "a pause", "deafness",   "muteness",    "a failed disk"};
inline constexpr std::array kWritersNames = {"race", "lag", "one hangs",
                                             "one hangs without the arbiter"};
inline const auto& names_of(Writers /*any*/) { return kWritersNames; }
inline const auto& names_of(Weather /*any*/) { return kWeatherNames; }
inline const auto& names_of(Strain /*any*/) { return kStrainNames; }
inline const auto& names_of(Ailment /*any*/) { return kAilmentNames; }

struct Scenario {
  // No seed draws an overload: only a script's `weather` asks for one.
  Scenario(Random& random, Script& script);

  // Whether the replicas have no excuse to disagree.
  bool must_agree() const;
  size_t hosts() const { return machines + (has_keeper ? 1 : 0); }
  bool feeds_spare() const { return machines > 2 && settings.warm_spare; }
  bool clients_lose_packets() const {
    return loss_percent + reorder_percent + uneven_flood_percent != 0;
  }

  Weather weather;
  replica::Settings settings;  // those that all machines share
  size_t machines;             // that can run a guest
  bool has_keeper = false;     // one more, which runs none. Two machines always have it
  size_t clients;

  // The guests.
  bool nondeterministic;        // the server's answers, and not just its TCP
  uint16_t dialling_ports = 0;  // how many the server dials the issuer from; 0 if it never does
  uint32_t guest_window_bytes;
  size_t ring_records;
  Duration batch_time;
  Duration copy_time;
  Duration sync_time{};        // of a disk, at most
  bool reports_draws = false;  // or else the server draws its random numbers unseen
  size_t drift_magnified;      // these images are too small to drift far enough for a checkpoint
  std::optional<Writers> writers;  // only if a script asks for them
  // Likewise. Some requests crash the server, whose handler then runs for up to this long.
  std::optional<Duration> crash_takes;
  bool kills_in_trials = false;  // from outside, just as the guest has done a harmless request

  // Delays are one way.
  Duration link_delay;
  Duration arbiter_delay;
  Duration client_delay;

  // The clients' network.
  uint32_t loss_percent = 0;
  uint32_t duplicate_percent = 0;
  uint32_t reorder_percent = 0;
  uint16_t path_mtu = 1500;       // towards the clients
  uint32_t fragment_percent = 0;  // of what they send
  bool macs_change = false;
  bool deploys = false;    // only if a script asks for them
  bool datagrams = false;  // likewise: see Collector
  bool restarts = false;   // likewise, and only with storage: see Restarts
  bool hostile = false;    // spoofed packets, and SYNs that turn up again much later
  uint32_t wrap_percent;   // of initial sequence numbers that lie just below 2^32

  // Only if both replicas hear the clients.
  uint32_t uneven_flood_percent = 0;  // of each machine's copies are lost, and as many are late
  std::optional<size_t> unflooded_machine;  // the switch floods nothing to it

  std::optional<Ailment> ailment;  // then that is the one single fault

  // Only if a script asks for them.
  std::optional<uint32_t> gateways_echoes_per_second;  // it forwards packets all the same
  // The script's faults leave no need for a revival, and the operator gives the replicas time.
  bool needs_no_revival = false;

  bool operator_is_hasty = false;

  // Only with single faults.
  bool awaits_spare = false;         // each comes once the spare is warm
  bool destroys_the_faulty = false;  // where the state must outlast that: see PairRule

  // Only with overlapping faults: they all befall this machine, and no operator helps.
  std::optional<size_t> only_faulty;
  bool faults_may_last = false;  // until the other machines have served the clients to the end

  // Only in an overload.
  std::optional<Strain> strain;
  Duration asks_every{};    // each client, on one connection that it keeps
  double network_load = 0;  // the share of each machine's rate that clients need, in good times
  Duration queue_depth{};
  bool link_has_own_network = false;  // which never fills

 private:
  void overload(Random& random, Script& script);
  void share_mac(Random random, Script& script);
  void choose_timing(Random random, Script& script);
  void choose_ailment(Random random, Script& script);
  void choose_seats(Random random, Script& script);
  void choose_pairing(Random random, Script& script);
  void choose_storage(Random random, Script& script);
  void pin_the_rest(Script& script);
};

}  // namespace abreast::sim
