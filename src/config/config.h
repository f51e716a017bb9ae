// One machine's settings. docs/configuration.md says what each means.
//
// The initial values here are the defaults. A path that was left out is empty, and any other has
// been resolved against the file's folder. To add a key, add its member here and its line in
// config.cc.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/digest.h"
#include "base/time.h"
#include "config/socket_address.h"
#include "guest/control.h"
#include "protocol/environment/settings.h"
#include "protocol/fleet/vacancy_registry.h"
#include "protocol/wire/destination.h"

namespace abreast::config {

using Path = std::filesystem::path;

inline constexpr size_t kMaxMachineNameBytes = 31;
inline constexpr size_t kMaxOverlayId = (1 << 24) - 1;
inline constexpr size_t kMostMss = 1460;
inline constexpr size_t kLeastPathMtu = 626;  // leaves the 576 bytes that every host must take

using guest::Inject;
using replica::Mode;
enum class MachineRole { kReplica, kKeeper };
enum class Reaction { kServe, kPause };
enum class Processor { kPortable, kNative };
enum class StorageMode { kNone, kCheckpoint, kLog };
enum class TimingProfile { kDefault, kFast };
enum class Tracking { kAuto, kLog, kScan, kCompare };

struct Machine {
  Path file;         // that these settings were read from
  std::string text;  // of that
  std::string name;
  std::string host;  // empty if it is not known
  MachineRole role = MachineRole::kReplica;
  Path admin_socket;
  Duration spin = 200us;
  bool warm_spare = true;
};

inline constexpr size_t kAllMemoryMib = size_t{1} << 30;

// Off by default: a fleet fills an empty place from a pool of spares, with no operator. Ten pairs
// were protected again 1.2 to 1.3 s after a loss. A lone pair has no use for the agent and the
// registry that this takes. Turn it on when several pairs are to share spares.
// journal/a-thousand-pairs.md
struct Fleet {
  std::string name;  // empty for a pair on its own
  Path services;
  Duration grace = fleet::kDefaultGrace;
  Duration claim_timeout = fleet::kDefaultClaimTimeout;
  size_t warm_mib = kAllMemoryMib;
  // Set in a process that only keeps a warm copy, of which a spare has several. It has this admin
  // socket, and leaves the link's address alone, until its agent gives it an order.
  Path copy_socket;
};

struct Service {
  std::string name;
  wire::Ipv4Address address;
  std::string interface;
  std::optional<SocketAddress> keeper;  // where it listens, if the third seat is no spare
  // Unset by default, since only the operator knows the clients' router. With one, each replica can
  // prove that it reaches the clients. That gain was not measured. Set it wherever there is a
  // router. journal/protected-means-a-takeover-would-work.md
  std::optional<wire::Ipv4Address> gateway;
  // None by default, since an answer goes back by way of the neighbour that its request came from.
  // Routes replace that guess, and their gain was not measured. Set them where answers must leave
  // by another router. journal/next-hops-follow-arp.md
  std::vector<wire::Route> routes;
  // Periodic mode needs no twins that agree: on six racing cores its p99 was 4.8 ms, where
  // lockstep's was 2.4, 2.5 and once 1,418. It is off because at the main load it gave 9.6 ms
  // against 0.4. Turn it on for a server whose answers mostly differ.
  // journal/checkpoint-spacing.md, journal/a-process-for-each-core.md
  // Solo mode saves the backup's cost: a p99 of 1.2 ms against 60 on an early build with six cores.
  // It is off because it protects nothing. Use it as a baseline. journal/a-process-for-each-core.md
  Mode mode = Mode::kLockstep;
  // Shortens a failover's stall from about 210 ms to 125, and to under 50 with the fast profile. It
  // is off because it costs packets all the time (p99 5.5 to 6.3 ms against 3.8 on a tight
  // network), and on a flat network shows card data to every port. Turn it on with the fast
  // profile, or for clients that are slow to repeat. journal/replay-from-a-flooded-address.md
  bool both_hear = false;
  // A lower one gets through a path that drops long packets and sends no ICMP. That gain was not
  // measured. It is off because it takes more packets. Lower it behind such a tunnel.
  // journal/icmp-is-numbered-input.md
  size_t mss = kMostMss;
  // A ceiling of 100,000 cut the stall at a backup's loss from 319-422 ms to 151-158, on a network
  // that dropped bursts. It is off because the pace has since come to follow the load by itself,
  // and the gain beside that was not measured. Set it where a network polices a known rate.
  // journal/pacing-a-release.md
  size_t max_frames_per_s = 0;  // 0: no limit
  // To pause means that no answer rests on one machine's memory alone. It is off because every
  // fault then stalls clients until a backup has joined, beyond the 2 s bound. Neither was
  // measured. Turn it on where a lost answer is worse than an outage.
  // journal/bugs/81-the-state-is-lost-with-its-last-copy.md
  Reaction when_alone = Reaction::kServe;
  // To pause means that nothing is answered while no failover is possible. It is off because a
  // healthy pair is safe without etcd, whose outages would become the service's. Neither was
  // measured. Turn it on where a rule demands that. journal/the-second-vote.md
  Reaction when_arbiter_lost = Reaction::kServe;
};

// Empty by default, so that a server which has been broken into can dial nowhere. `allow` lets it
// dial, with all the promises of a client's connection, and the other two say by which router.
// There is no gain to measure. Set them for a server that calls an issuer or a back end.
// journal/dialling-out.md
struct Outbound {
  std::vector<wire::Destination> allow;  // with the name servers
  std::vector<wire::Ipv4Address> name_servers;
  std::optional<wire::Ipv4Address> gateway;
  std::optional<wire::Subnet> subnet;
};

struct Overlay {
  // Lets the address move on a routed network. It is off because it takes 50 bytes of each packet,
  // a router that joins in, and CAP_NET_ADMIN. Its gain was not measured. Turn it on where ARP
  // can't move an address, as in a cloud. journal/an-overlay-for-routed-networks.md
  std::vector<wire::Ipv4Address> routers;  // empty on a flat network
  size_t id = 1;
  size_t port = 4789;
  size_t path_mtu = 1500;

  bool operator==(const Overlay&) const = default;
};

struct Link {
  SocketAddress address;
  // On another network, for the seats' lines alone. By default see daemon/loop/second_address.h.
  std::optional<SocketAddress> second_address;
  // Gathering for 500 us took p99 from 95 ms to 13, on a network that was short of packets. No
  // fixed time is set by default, since the round trip gives a good one, and a gain over that was
  // not measured. Set it on a short link that is still short of packets. journal/gathering-input.md
  std::optional<Duration> gather;  // by default it follows the round trip and the load
  Duration dial_timeout = 300ms;
  Path certificate;
  Path key;
  Path authority;
};

struct Arbiter {
  std::vector<std::string> endpoints;  // at least one
  // TLS and a login keep strangers from the record. They are off only because etcd must be set up
  // for them first, and their cost was not measured. Turn them on for anything but a trial.
  // journal/link-packet-port-and-etcd-client.md
  Path authority;
  Path certificate;
  Path key;
  std::string user;
  Path password_file;
  Duration touch_interval = replica::kDefaultTouchInterval;
  Duration timeout = 300ms;
};

struct Guest {
  // At least one word. A relative program name that has a slash in it is resolved like a path.
  std::vector<std::string> command;
  std::vector<std::string> environment;
  std::string user = "nobody";
  Path folder;  // empty for the one that abreast is started in
  // The folders that are the service's, and not the machine's. None by default, since only the
  // operator knows them. Name each in which the server changes files, or shares them with other
  // programs. journal/one-owner-for-each-path.md
  std::vector<Path> volumes;
  // Lets the server write these files to the real disk, outside the image. That gain was not
  // measured. None by default, since a log may hold card data. Name the logs that an operator must
  // read. journal/files-in-the-image.md
  std::vector<Path> logs;
  // Starts the server anew on its files, unasked, once its state has crashed by itself after three
  // recoveries in a row. That ends an outage which otherwise lasts until `abreast restart`. It is
  // off because it forgets the server's memory. Turn it on if the server keeps in files all that it
  // confirms. journal/a-restart-is-a-recovery-with-a-new-guest.md
  bool restart = false;
  // Makes twins differ as far as they may, which shows what comparing can't look past. It gains a
  // service nothing, and `all` made 134 of 469 TLS handshakes miscompare, against none with
  // `stack`. Turn it on only in tests. journal/entropy-that-never-repeats.md
  Inject inject = Inject::kNone;
  // Six cores carried the main load at 45 us of work a request, which one can't. It is off because
  // threads then race, and 2.5% of answers miscompared. Raise it for a server that computes much
  // between its calls. journal/a-process-for-each-core.md
  size_t cores = 1;
  // Over 1, the server may fork, as PostgreSQL must. It is off because each checkpoint then reads
  // the page tables of the processes that have run, and because shared mappings are restricted.
  // `abreast init` raises it for a server that starts a process. journal/processes-in-slots.md
  size_t max_processes = 1;
  // `native` shows the server this processor's newest features. That gain was not measured. It is
  // off because a machine without them could then never be its backup. Turn it on if all machines
  // are alike, and will stay so. journal/unlike-processors.md
  Processor processor = Processor::kPortable;
  // Hiding more lets an older machine join. None by default, since the server may run slower, which
  // was not measured. Name what the oldest machine lacks. journal/unlike-processors.md
  std::vector<std::string> hidden_features;
  Path runtime;  // empty for the one beside the program
};

struct Checkpoint {
  Duration spacing = replica::kDefaultCheckpointSpacing;
  Duration period = 2ms;
  // `scan` needs no CAP_PERFMON, and `compare` no Linux 6.7. They gain nothing else: with `scan`
  // the main load's p99 was 40 to 48 ms, where the log now gives 0.3 to 0.4, and `compare` takes
  // three times the faults. `auto` falls back to them, so name one only to try it.
  // journal/finding-dirty-pages.md
  Tracking tracking = Tracking::kAuto;
  // Has the server's stores that fault most note their own writes, which saves its core a fault for
  // each page: at 150,000 requests a second, p99 was 0.9 ms and not 10. It is off because a server
  // that reads or copies its own code, as Node does, meets the patches. Turn it on for one that is
  // known not to. journal/bugs/670-node-copied-patched-code.md
  bool patch_stores = false;
  // Proves at each checkpoint that the two images are equal. It is off because 1 GiB holds all
  // output for 1.5 s or more, and a backup is then borne for 60 s. Turn it on only in tests.
  // journal/the-wait-for-a-reply-follows-the-hold-limit.md
  bool verify = false;
};

// config/storage_key.h fetches the key. At most one of its three sources is set: see needs_key().
struct Storage {
  // `checkpoint` makes every answer outlast a power cut. It is off in a file that names no key,
  // since card data may reach a disk only encrypted. `abreast init` makes a key, and turns it on.
  // Leave it off only where card data may not be stored at all. journal/the-storage-key.md
  // With `log`, most answers wait for a sync of their input and not for a checkpoint. At the main
  // load that gained 0.5 ms of p50, but p99 rose from 7.6 to 8.4 ms, and on a slower disk both
  // rose. It also writes twice the bytes, and a replay that never matches leaves the service down.
  // So it is off, and is no cure for latency. Turn it on only to measure it against your own load.
  // journal/the-input-log.md
  StorageMode mode = StorageMode::kNone;
  Path folder;  // by default `store`, in state_folder()
  // The most that this machine keeps of others' commits, on that disk or else in memory. By default
  // it is half of either, which leaves room for an etcd on the same machine.
  std::optional<size_t> keeper_mib;
  Duration checkpoint_every = replica::kDefaultSaveBesideLogEvery;  // while the log is used
  // This gains the log's latency for a server that loads or makes code, as by dlopen or a JIT. It
  // is off, since that code may use RDRAND unseen: a replay may then need very many tries, and the
  // backup's disk. Turn it on if that code draws nothing that changes an answer.
  // journal/the-input-log.md
  bool log_unread_code = false;
  // Restore points: see docs/going-back.md.
  Duration point_every = 5min;
  Duration points_age = 24h;         // the greatest. With none, there are no points
  std::optional<size_t> points_mib;  // by default a quarter of the disk
  Path key_file;
  std::string key_credential;  // the name of one that systemd passes
  std::vector<std::string> key_command;

  bool is_on() const { return mode != StorageMode::kNone; }
  bool names_key() const {
    return !key_file.empty() || !key_credential.empty() || !key_command.empty();
  }
};

struct Timing {
  // `fast` replaces a silent primary after 20 ms for 120, and with `both_hear` gave stalls of 30 to
  // 60 ms. It is off because a machine that waits 18 ms for a core is then taken for dead. Turn it
  // on for machines with cores of their own, if `abreast doctor` agrees.
  // journal/the-fast-profile-waits-18-ms.md
  TimingProfile profile = TimingProfile::kDefault;  // gives the others their defaults
  Duration heartbeat = replica::kDefaultHeartbeat;
  Duration peer_timeout = replica::kDefaultPeerTimeout;
  Duration guest_timeout = replica::kDefaultGuestTimeout;
  Duration lag_limit = replica::kDefaultLagLimit;
  Duration hold_limit = replica::kDefaultHoldLimit;
};

struct Http {
  bool enabled = true;
  std::optional<SocketAddress> address;  // by default, the first free of a few ports on loopback
};

// The operator's own test of whether the server works.
struct Probe {
  std::vector<std::string> command;  // or none
  Duration every = 10s;
  Duration timeout = 5s;
};

struct Debug {
  // Writes the headers of the guest's own packets, which shows why twins differ. It is off because
  // it fills a disk, and its cost in speed was not measured. Turn it on to find the cause of
  // miscompares. journal/logs-drop-lines-and-never-wait.md
  Path capture;
};

struct Config {
  Machine machine;
  Fleet fleet;
  Service service;
  Outbound outbound;
  Link link;
  Arbiter arbiter;
  Guest guest;
  Checkpoint checkpoint;
  Timing timing;
  Debug debug;
  Overlay overlay;
  Http http;
  Storage storage;
  Probe probe;
  guest::LimitSettings limits = guest::kUsualLimits;  // their keys are in guest/limits.h

  bool in_fleet() const { return !fleet.name.empty(); }
  bool is_keeper() const { return machine.role == MachineRole::kKeeper; }
  // A replica seals what it sends to a keeper, with storage or without. A keeper can't open that.
  bool needs_key() const { return !is_keeper() && service.mode != Mode::kSolo; }
};

// The text of a file, and where it is.
struct Source {
  std::string_view text;
  Path file;
};

// Does no I/O. Throws Error at the first mistake, naming the file and the line. Whatever the text
// leaves out is taken from `defaults`.
//
// A fleet's machine is given a `service` to lay over its own file. Without one, the service's name
// comes out empty, and only the machine's own sections are of use.
Config parse_config(const Source& machine, const std::optional<Source>& service = {},
                    Config defaults = {});

// How long a replica that seems sick itself waits before it puts its partner out: at most what the
// timeouts leave of the time in which a takeover must come.
Duration self_doubt(const Config& config);

// Where a machine keeps what is to outlast a reboot.
Path state_folder();

// Reads and parses the files, with the defaults that suit this machine. Paths come out absolute.
// If the machine's own file is of no use, `last_usable` stands in for its text, unless that is
// empty.
Config load_config(const Path& file, const std::string& service = {},
                   const std::string& last_usable = {});

// Stands for the texts that load_config() would read for a fleet's `service`. Zeros if it can't.
Digest digest_of_settings(const Path& file, const std::string& service,
                          const std::string& last_usable = {});

// The services that the fleet's folder has files for now. None if it can't be read.
std::set<std::string> list_services(const Fleet& fleet);
// Throws Error unless a fleet's machine could run each of its services.
void check_services(const Path& file);

}  // namespace abreast::config
