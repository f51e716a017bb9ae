// The numbers that decide what the pair does under load, apart from the operator's `[timing]` and
// `checkpoint.spacing_ms`. Most of the rules that use them are in controller.h and pacer.h. The
// guest's RepeatBudget and the image's senders keep their own, which say how they do as they are
// told.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace abreast::replica::tuning {

// Measuring.

// The round trip is the least of this many heartbeats', so one that met a hiccup counts for
// nothing.
inline constexpr size_t kRoundTripSamples = 4;
// A silence is borne for `peer_timeout` and this many round trips, since queues vary as much as
// they are long.
inline constexpr int kRoundTripsInTimeout = 2;
// After this part of that silence a replica asks whether the arbiter answers, so that the swap can
// go out the moment that the rest has passed.
inline constexpr int kOverdueAtOneIn = 2;
// Before its first cut no client waits for a joiner, and to give it up would waste the copy so far.
// A resync may keep its machine from answering for several timeouts.
inline constexpr Duration kResyncBearsSilenceFor = 1s;
// A joiner's first answer may be later by the link's round trip, up to this. Much further away, a
// checkpoint's round trips would not fit into the time that output may be held.
inline constexpr Duration kFurthestJoiner = 150ms;
// A resync that only trickles is still of use. One that stands still for this long, which is
// several of TCP's timeouts, is on a path that drops its packets, and keeps other spares out.
inline constexpr Duration kResyncIsStuckAfter = 8s;
// A machine whose join has failed leaves the place to any other for this long.
inline constexpr Duration kFailedJoinerDefersFor = 300ms;
// Shares of time and rates are averaged over this long: a few turns of a guest that crawls, and
// less than the shortest wait for a verdict.
inline constexpr Duration kAveragingTime = 100ms;
// A delay is compared with what it was this long ago, to see whether it is passing by itself.
inline constexpr Duration kTrendTime = 50ms;
// Strain fades this many times slower than it builds, so a delay that keeps coming back adds up.
inline constexpr int kStrainFadesSlower = 4;
// A primary times the gateway's answer this often. Two answers fit into the time that a trend
// takes.
inline constexpr Duration kQueueProbeEvery = kTrendTime / 2;
// It waits for one this long, which is longer than any queue that a pair outlasts.
inline constexpr Duration kQueueProbeLostAfter = 700ms;
// If more than this part of the clients' packets come another way, a queue must show there too.
// Otherwise the gateway's is what nearly everybody waits in.
inline constexpr uint64_t kSecondPathCarriesOneIn = 4;
// A backup reports routine progress this often. That delays nothing, and each packet costs the
// primary as much as a request does.
inline constexpr Duration kProgressEvery = 1ms;
// A backlog makes clients pack requests together, so this many bytes count as a packet too.
inline constexpr size_t kBytesLikeAnotherPacket = 256;

// Telling who is slow.

// A primary that has lost its gateway, but still hears clients, steps down only after this long.
// One path of several may be silent for most of a second, and a takeover stalls every client. It is
// still in time for their third repeat.
inline constexpr Duration kCutOffThoughHearingAfter = 1s;
// A guest is saturated if it has input waiting for this share of the time.
inline constexpr double kSaturated = 0.9;
// From this share on it may be to blame. Even a slow guest idles at cuts, and its share is heard of
// only with each heartbeat.
inline constexpr double kMostlyBusy = kSaturated / 2;
// Twins do the same work, so a guest that takes this many times as long as its twin is sick. Less
// could be an older processor, and a swap would gain little.
inline constexpr double kCrawlsAt = 2;
// In a surge the primary's guest has been busy for up to this many times as long on equal machines.
inline constexpr double kPrimarysWorkOverTwins = 2;
// The load is the share of time in which the primary's guest is busy. It is averaged over a few
// checkpoints of a full pair, at each of which input may be pushed back.
inline constexpr Duration kLoadAveragingTime = 3 * kAveragingTime;
// A load that is this many times the usual one is a surge.
inline constexpr double kSurgeOverUsual = 1.1;
inline constexpr Duration kUsualLoadAveragingTime = 10s;
// So is any beyond this share of what a sound backup can do.
inline constexpr double kLittleToSpare = 0.75;
// A surge excuses no backup whose guest has become this much slower than it was, each beside its
// twin. Twins take turns when input is pushed back, so they are compared over several turns.
inline constexpr double kBackupHasSlowedAt = 1.5;
inline constexpr Duration kTwinsComparedOver = 500ms;
inline constexpr double kLeastComparableLoad = 0.02;
// A primary is not taken to crawl sooner than this, whatever `guest_timeout` allows one that hangs.
// Over less, one long batch or one cut makes the two shares differ by as much.
inline constexpr Duration kShortestCrawl = 3 * kAveragingTime;
// One whose guest has the processor gets this many times as long. Its racing twin has had a seventh
// of the work for half a second. A machine that is really so slow is still left within 2 s.
inline constexpr int kRunningGuestIsBorneLonger = 4;
// The network is to blame if its queues explain half of a delay. Output that waits for a checkpoint
// waits for them up to this many times: for the one before, for missed pages, and for its own.
inline constexpr int kRoundTripsInHold = 3;

// Telling load from failure: see throughput.h.

// A stage that is behind has failed if it does less than this share of what it did while it kept
// up.
inline constexpr double kSoundShareOfUsual = 0.8;
inline constexpr Duration kUsualWorkAveragingTime = 1s;
// Or less than this share of the most that it has done. Some work is several times as hard as
// other.
inline constexpr double kSoundShareOfBest = 0.125;
// That fades, so a link or a guest that stays slower comes to count as sound.
inline constexpr Duration kCapacityIsRememberedFor = 60s;
// Below these, one message is a large part of what is measured. No sound link or copier is so slow.
inline constexpr double kLeastSoundBytesPerSecond = 1e6;
inline constexpr double kLeastSoundPagesPerSecond = 5e3;
// Fewer answers than this don't show that a guest is working off a backlog.
inline constexpr double kLeastSoundAnswersPerSecond = 100;
// A copier that has had no rest for this long is loaded. No round of one that keeps up is so long.
inline constexpr Duration kCopierIsLoadedAfter = 40ms;

// Telling who is sick: see triage.h.

// A backup that has not taken over by then, though it was asked to, can't.
inline constexpr Duration kTakeoverComesWithin = 500ms;
// Three probes of the gateway.
inline constexpr Duration kAnswerIsEvidenceFor = 50ms;
// Loss counts probes that a replica has missed, less this many for each that its partner has. So a
// path that loses as much of both's stays near 0, and reaches the third about once in 5,000 misses.
// A fifth of all frames lost reaches it in 0.7 s.
inline constexpr int kPartnersMissWeighs = 3;
inline constexpr int kLossThatDrawsACheck = 2;
inline constexpr int kSuspectLoss = 3;
inline constexpr int kSickLoss = 14;
inline constexpr int kMostLoss = 20;
inline constexpr Duration kLossHalvesAfter = 750ms;  // without a miss
// A round that is less late than this has only met the scheduler. One pause, however long, makes a
// machine doubtful at most: it takes several to stutter.
inline constexpr Duration kLeastHoldUp = 5ms;
inline constexpr Duration kLongestCountedHoldUp = 100ms;
// A virtual machine's kernel may count the time that it stood still as work.
inline constexpr Duration kLongestWorkInRound = 30ms;
inline constexpr Duration kHoldUpsAveragedOver = 400ms;
// By this share of the time more than its partner.
inline constexpr double kDoubtfulHeldUp = 0.15;
inline constexpr double kSickHeldUp = 0.35;
// A machine that has paused is likely to again. So for a while a silence is borne that is half as
// long again, up to a limit that leaves room for a sick replica's wait. The last limit is for the
// backup of a primary that may be dead, and leaves room for a takeover within 200 ms.
inline constexpr Duration kPauseIsRememberedFor = 30s;
inline constexpr Duration kLongestForbearance = 400ms;
inline constexpr Duration kLongestBeforeTakeover = 140ms;
// Linux delays an ACK by 40 ms, and a tick of its clock.
inline constexpr Duration kMachineAnswersWithin = 60ms;
// From when its partner is overdue a replica probes this many times in each `peer_timeout`, so that
// a card which has only just begun to lose frames shows by the end of that. One that loses 30% each
// way passes them all about once in 500,000 times.
inline constexpr int kProbesInTimeout = 48;
// The primary's pings then need only show whether any IP passes.
inline constexpr int kPingsInTimeout = 8;
// They pass another thread, which may take this part of that time on a busy machine.
inline constexpr int kPingsLeaveInOneIn = 10;
// If one of the two cards is known to lose IP, the pings must show whether it is the primary's. One
// that loses 30% each way passes them all about once in 5,000 times.
inline constexpr int kPingsInTimeoutOfLoss = 36;
// Both replicas check their cards for this long after clients last waited for the link or the
// network, or either missed probes, since the delays that loss causes come and go.
inline constexpr Duration kCardsAreCheckedFor = 250ms;
// Meanwhile a primary that has lost a ping sends them this often, so that a loss of IP alone shows
// before the pair parts.
inline constexpr Duration kPingInDoubtEvery = 20ms;
// One check that goes wrong hides it for two.
inline constexpr Duration kSlowCardCountsFor = 3s;
// A guest that has had the processor for less than this part of its busy time is starved of it.
inline constexpr double kStarvedAtOneIn = 3;
// With less than this part it is mostly stopped, and keeps its pace only because the load is light.
inline constexpr double kMostlyStoppedAtOneIn = 8;
// The image's thread also waits for its helpers, and for the guest's page tables.
inline constexpr double kCopierStarvedAtOneIn = 5;
inline constexpr Duration kReadProcessorTimeEvery = 10ms;
// An ailment goes with the role, and not with the machine, if a replica has taken over for it this
// often, and never been well beside a backup for this long.
inline constexpr int kMostFutileTakeovers = 2;
inline constexpr Duration kTakeoverHelpedAfter = 1s;
// A sick joiner is still better than none, so it is tried after this long.
inline constexpr Duration kSickJoinerWaits = 10s;

// Who joins next.

// A spare still counts for this long after its feed has ended, as that does at a switchover.
inline constexpr Duration kSpareCountsFor = 3s;
// A warm one reads the record a few times in this, so if it has not joined by then, it won't.
inline constexpr Duration kWarmSpareJoinsWithin = 500ms;
// If a second backup is as slow as the first within this time, the primary is left out instead.
// After that neither it nor its successor tries so again for the second.
inline constexpr Duration kTroubleRecursWithin = 10s;
inline constexpr Duration kPrimaryIsLeftOutEvery = 60s;
// So it is if clients wait in its own network's queue for this long, which leaves time to pair
// before their third repeat. But a new pair first gets the second, to work off its backlog.
inline constexpr Duration kQueueIsBorneFor = 300ms;
inline constexpr Duration kNewPairDrainsWithin = 2s;
// Twice the queue that the pace allows. A request that is lost behind a shorter one may be chance.
inline constexpr Duration kQueueOutgrowsPaceAt = 40ms;

// The ladder, by delay. Its upper steps are `timing.lag_limit_ms` and `timing.hold_limit_ms`.

// Checkpoints are spaced by this many times the guests' backlog, which leaves them most of their
// time for working it off.
inline constexpr int kRestPerBacklog = 4;
// A client whose answer miscompared waits for all of that rest.
inline constexpr Duration kLongestRest = 50ms;
// `checkpoint.spacing_ms` is kept on average over this long, since even rare miscompares come in
// clusters.
inline constexpr Duration kSpacingIsKeptOver = 40ms;
// A resync keeps about 2 ms of its own in the network's queue. Well beyond that, it only trickles.
inline constexpr Duration kThrottleResyncAt = 8ms;
// Unless that queue stands, and keeps clients waiting for less than this, pace included. The rest
// of their 200 ms is for the time that it takes to notice, and for their delayed ACKs.
inline constexpr Duration kResyncMayDelayBy = 80ms;
// But not if clients send fewer than this each second. The queue is then somebody else's, and the
// resync's full share would outweigh all that a backup could take off the primary.
inline constexpr double kPacketsThatMayFillANetwork = 20'000;
// A feed keeps at most half of a round trip there, so it stops at a queue half as long.
inline constexpr Duration kThrottleFeedAt = kThrottleResyncAt / 2;
// Once a frame has lain unread for this long, all are read, and wait where they merge.
inline constexpr Duration kMergeInputAt = 10ms;
// A queue of this length is no longer jitter, and may be what clients wait for. At it, frames leave
// only as fast as the guest makes them, and beyond it more slowly.
inline constexpr Duration kCongestedAt = 20ms;
// From here on ACKs are late rather than lost, so repeats are held back. Timers run out at 200 ms,
// of which a client's delayed ACK takes 40. Below it every repeat is for a real loss. That lasts
// as much longer, since clients' ACKs follow the last of the backlog.
inline constexpr Duration kHoldRepeatsAt = 120ms;
// The guest is then given only this much work at a time, so that the backlog waits where it merges
// and takes turns, and no cut waits behind it.
inline constexpr Duration kGuestLagInBacklog = 20ms;
// Timers that are late by more than this part of what the guest may be given get a batch of their
// own. So what is left of their work can't keep the packets' share from growing.
inline constexpr int kTimersShareOfLagIsOneIn = 4;
// Answers that have waited that long are far fewer bytes than this: 1 MiB at the main load.
inline constexpr size_t kBytesHeldByDownloads = 4 << 20;
// What they hold comes and goes with the bound on output in flight. Their rate doesn't, and is
// over twice the main load's.
inline constexpr double kBytesPerSecondOfDownloads = 24 << 20;
// Input is pushed back at this many lag limits. At one, that would hide a backup that is too slow.
inline constexpr int kPushBackAtLagLimits = 2;
// A guest is held once the copy of its image has been behind for this long, which no hiccup is.
// While it works off the input that waited through its last hold, it may run for the second.
inline constexpr Duration kShortestTurn = 40ms;
inline constexpr Duration kLongestTurn = 160ms;
// A guest that works off a backlog writes as fast as it can, and so outruns a joiner. It gets this
// long before it is held for that. Then it is overloaded, and the second copy comes first.
inline constexpr Duration kJoinerLetsBacklogDrainFor = 10s;
// No fault holds output for 1 s. A backup's lease ends this many hold limits after the oldest
// output was made, however slow the link, which leaves time for the arbiter and for the guest to
// resend.
inline constexpr double kDeadlineInHoldLimits = 1.4;
// A lease runs from the ack before the heartbeat that brings it, and must last until the next.
inline constexpr int kLeastHeartbeatsInHold = 3;
// A backup that was too slow may join again after this long. Each try stalls clients, so the wait
// doubles while backups last for less than the longest.
inline constexpr Duration kFirstBackoff = 1s;
inline constexpr Duration kLongestBackoff = 4s;

// A storm of races.

// Each time that the twin is woken in vain costs clients some tens of milliseconds.
inline constexpr int kRestGrowsBy = 8;
inline constexpr Duration kLoadIsSampledInRestEvery = 250ms;
inline constexpr int kSamplesInUsualLoad = 4;
// Races go with the square of the load.
inline constexpr double kRestEndsAtShareOfLoad = 0.5;
// Every answer waits for a checkpoint while the twin rests, so they are no further apart than this.
inline constexpr Duration kSpacingInRest = 1ms;
// Unless the guest has yet to run for this many times as long as the last one paused it.
inline constexpr int kRunPerPauseInRest = 4;

// Finding a backup that clients don't hear.

// After a repeat, which takes 200 ms to come, some client must reply within this time and the
// pair's own queues. That leaves room for a distant client, and most of the 2 s that a stall may
// last.
inline constexpr Duration kClientsReplyWithin = 300ms;
// If fewer clients than this owe an ACK, chance may have lost all their answers. Then the wait runs
// from when the guest's timer has had its turn.
inline constexpr size_t kFewClients = 4;
inline constexpr Duration kRepeatComesWithin = 200ms;
// Queues lengthen the wait by at most this, or the hold limit if that is longer, since repeats to a
// mute backup make queues too.
inline constexpr Duration kLongestGrace = 900ms;
// A full network can lose every reply, so the wait begins once it has cleared. But the finding that
// it is full may be wrong, and must not hide a mute backup for ever.
inline constexpr Duration kLongestGraceWhenCongested = 6s;
// A busy service's clients reply unasked well within this time, so they are sent no keepalives.
inline constexpr Duration kAskClientsAfter = 100ms;
// Four rounds of these fit before the verdict, so that many lost or hostile clients can't hide the
// rest.
inline constexpr Duration kAskClientsEvery = 50ms;
inline constexpr size_t kClientsAskedAtOnce = 32;
// Delayed ACKs are over by then. With the wait for a reply it also exceeds the 500 ms in which
// Linux answers only one keepalive.
inline constexpr Duration kRepliesSettleWithin = 250ms;
// If this many clients were sent something meanwhile and all fell silent, the wait for a reply is
// taken to have begun then. That still leaves time for two rounds of keepalives.
inline constexpr size_t kManyClients = 128;
inline constexpr Duration kMostSilenceCarriedOver = kClientsReplyWithin - 2 * kAskClientsEvery;
// Each try of the backup's own way that fails stalls clients for about 0.6 s, so tries get rare: a
// detour lasts this many times as long as the fault has so far, within these bounds.
inline constexpr int kDetourPerDoubt = 2;
inline constexpr Duration kFirstDetour = 1500ms;  // so that the first stall's backlog has drained
inline constexpr Duration kLongestDetour = 32s;

// A survivor's writes stay tracked for this long after it last heard of a warm spare, which costs
// it one fault for each page. That covers the longest timeout, and a takeover's backlog.
inline constexpr Duration kWarmJoinerComesWithin = 2s;

// Bounds on input and output in flight.

// During a resync the table of connections is gone through at this pace, for those that have
// changed. At the main load that takes 40 ms, and leaves a thousand for the joiner's first cut.
inline constexpr Duration kTableCopyEvery = 1ms;
inline constexpr size_t kSlotsInTableCopy = 1024;
// The main loop reads the guest, or the link, for only this long at a time. So even a backlog
// delays a heartbeat by less than the fast profile's interval.
inline constexpr Duration kLongestReading = 500us;
// A batch is one message and one turn of the guest, so it must not hold up a cut for long.
inline constexpr uint32_t kMaxBatchPackets = 128;
inline constexpr size_t kMaxBatchBytes = 128 << 10;
// Enough to keep the fastest guest busy, and the slowest. Any more would only delay a cut.
inline constexpr size_t kMinPacketsBeforeGuest = 8;
inline constexpr size_t kMaxPacketsBeforeGuest = 2048;
// These bound memory. The first two are about as far as the ladder lets the main load's input run.
// Bytes alone would let tiny packets, each with an answer to hold, run several times as far.
inline constexpr size_t kMaxPacketsInFlight = 16384;
inline constexpr size_t kMaxBytesInFlight = 4 << 20;
// Downloads grow until they fill whatever is slowest, and that is the backup, which compares and
// sends them. Input waits while this much output is on its way there, so that their windows queue
// as ACKs. As output they would pass for a backup that can't keep up, and fill fresh memory faster
// than the main loop can fault it in.
inline constexpr size_t kMaxOutputInFlight = 4 << 20;
inline constexpr size_t kMaxHeldBytes = 64 << 20;
// Guests drift apart without any miscompare, and it all has to be put back in one pause some day.
// This bounds that pause, but not while the twins' threads wait for different things. A link of
// less than 1 Gbit/s lowers it: see DriftBound.
inline constexpr uint64_t kMaxStaleBytes = 48 << 20;
// Each connection that opens or ends is drift too, since twins count its bytes from other numbers.
// Both main loops go through all of those at an install, and this many take a tenth of a
// millisecond.
inline constexpr size_t kMostChangedOffsets = 1024;
inline constexpr Duration kCompareWaitsEvery = 100ms;
// At this many times its bound, the drift would leave too little of the 2 s after a takeover.
inline constexpr uint64_t kDriftStallsTakeoverAt = 3;
// Even an idle guest gets batches, or nobody would notice that it had hung.
inline constexpr Duration kIdleTick = 50ms;
// So clients are not being served once a guest has been silent for longer, or output has waited as
// long. No ordinary batch or checkpoint comes near it.
inline constexpr Duration kGuestIsSilentAfter = kIdleTick * 6 / 5;
// A joiner can't compute pages for itself, so it may never catch up with work that the server's
// timers drive. Once no client has been heard for the first of these, they fire only so often.
inline constexpr Duration kClientsQuietAfter = 3s;
inline constexpr Duration kSlowedTick = 500ms;

// Hearing the clients on both machines.

// The primary tests the shared MAC address this often, and it is lost after ten answers are. A
// primary that has lost it is deaf for that long, which must end before clients' second repeat.
inline constexpr Duration kSharedMacProbeEvery = 25ms;
inline constexpr Duration kSharedMacLostAfter = 250ms;
// The primary stops the flood once it has lost this many probes more than that share. If most are
// lost, that takes about 125 ms, so each client's first repeat goes to the primary's own address.
inline constexpr double kFloodIsLossyAfter = 4;
inline constexpr double kFloodMayLose = 0.1;
// The backup hears only part of the clients if it has heard less than this share of what the
// primary did, in so many periods running. One period may end between the two copies of a segment.
inline constexpr double kHearsAllAt = 0.95;
inline constexpr Duration kHearingPeriod = 250ms;
inline constexpr int kBadHearingPeriods = 3;
// Clients' frames are not flooded while that is lossy or the network congested, and for at least
// this long. The pause doubles if that recurs within the third, in which a network that is 1% short
// builds a queue.
inline constexpr Duration kFirstFloodPause = 1500ms;  // or a SYN that it lost would meet it again
inline constexpr Duration kLongestFloodPause = 64s;
inline constexpr Duration kFloodFillsWithin = 3s;
// No segment is replayed later than this. Within a stall that P3 allows, its client has repeated
// it.
inline constexpr Duration kReplayAtMostAfter = 2s;
// That much of the main load fits.
inline constexpr size_t kMaxReplayBytes = 32 << 20;
// The backup's own copy of a segment is known for streamed if it comes within this of the
// primary's.
inline constexpr Duration kStreamedIsKnownFor = 100ms;

// Pacing.

// Clients' packets gather for this part of the link's round trip before they cross it together.
// Each answer waits for half of that trip anyway, and a network charges more for packets than for
// bytes.
inline constexpr int kGathersInRoundTrip = 4;
// That is 15 requests of the main load, which fill their packets. More would only keep them
// waiting.
inline constexpr Duration kLongestGather = 250us;
// They also gather once so many come, and longer the more there are. The first is just above
// the main load, and the second is for a machine whose threads don't spin.
inline constexpr double kGatherFromPacketsPerSecond = 150'000;
inline constexpr double kGatherAsleepFromPacketsPerSecond = 40'000;
inline constexpr Duration kGatherForAsManyAgain = 100us;
// The primary's output crosses the link at the end of its batch. A long batch's goes in parts, of
// this size or age, so that the backup can compare meanwhile.
inline constexpr size_t kFullMessageBytes = 64 << 10;
inline constexpr Duration kLongestWaitForBatch = 1ms;

// A connection is released only into this much room, which is more than one can release at a time.
inline constexpr size_t kSendRoomBytes = 512 << 10;
// Nothing tells when there is room again. At the least pace, ten frames leave in this time.
inline constexpr Duration kRetrySendingAfter = 100us;
// Frames leave at most this many times as fast as the guest makes them. Each draws an ACK, so a
// faster drain would fill the way in, where requests are waiting too.
inline constexpr double kPaceOverLoad = 1.5;
// The fast profile is for networks with room, and there the drain would be a third of a stall.
inline constexpr double kFastPaceOverLoad = 5;
// However long the queue, since it may be full of packets that no pace of ours holds back.
inline constexpr double kLeastPaceOverLoad = 0.125;
// That rate is averaged over longer than any stall, so a guest that catches up doesn't raise it.
inline constexpr Duration kPaceAveragingTime = 1s;
// The pace of a quiet service: what the weakest network tried could take without loss.
inline constexpr double kLeastFramesPerSecond = 100'000;
// For this long after a queue, frames leave only as fast as the guest makes them, and a backlog
// drains by merging. News of a queue takes 0.1 s, so a faster pace would make a long one again, and
// the slow pace that answers that would leave the network idle: the backlog would stay for good.
inline constexpr Duration kPaceIsCautiousFor = 2s;
// The queue may have been a hiccup, and a quiet service may have a frame for each connection.
inline constexpr double kLeastCautiousFramesPerSecond = kLeastFramesPerSecond / 2;

// Storage.

// While output waits for the disks, checkpoints begin this far apart, or by this part of the time
// for which the disks have stood still.
inline constexpr Duration kSaveSpacing = 1ms;
inline constexpr int kSavesInSlowSync = 8;
// They overlap, until the oldest has gone unconfirmed for this much more than a round trip.
inline constexpr Duration kConfirmationIsLateAfter = 8ms;
inline constexpr size_t kMostCheckpointsInFlight = 32;
inline constexpr Duration kSaveAgainAfter = 25ms;
// The log is not used once the twins have differed in more than one of so many answers, by a burst.
inline constexpr uint64_t kAnswersForEachMiscompare = 100;
inline constexpr uint64_t kMiscomparesInBurst = 50;
inline constexpr Duration kMiscomparesAreForgottenAfter = 10s;
// So a disk's failure shows in an idle service too, and the stored clock is never far behind.
inline constexpr Duration kIdleSaveEvery = 1s;
// After a failure all of this goes to a keeper before any answer leaves.
inline constexpr uint64_t kMostBytesSinceAnchor = 8 << 20;
// A disk is slow once it has been late for so long. The time is forgiven at that rate, and until
// all of it has been, the disk stays slow.
inline constexpr Duration kDiskIsLateAfter = 100ms;
inline constexpr Duration kDiskIsSlowAfter = 500ms;
inline constexpr int kDiskIsForgivenAtOneIn = 4;
// Nor does the time count that its writes would take at this many times its usual rate, within the
// two bounds that follow.
inline constexpr double kLoadedDiskOverUsual = 3;
inline constexpr double kLeastLoadedDiskBytesPerSecond = 16 << 20;
inline constexpr double kSoundDiskBytesPerSecond = 100 << 20;
// A large write is synced in parts, and the time that quick ones leave is kept for a slow one. Any
// more would let a disk that hangs just then hold output for a second.
inline constexpr Duration kMostTimeKeptForSync = 350ms;
inline constexpr Duration kDiskHasHungAfter = 3s;
// After it has closed its last listener, if it is going to.
inline constexpr Duration kServerEndsWithin = 300ms;
inline constexpr Duration kReplaceForDiskEvery = 30s;
inline constexpr Duration kNotServingOnceDisksTake = 2s;

}  // namespace abreast::replica::tuning
