#include "protocol/lockstep/rewriter.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/twins.h"

namespace abreast::lockstep {
namespace {

using namespace support;

TEST(Rewriter, EachGuestSeesAcksInItsOwnNumbers) {
  Twins twins;
  Flow flow = twins.open();
  EXPECT_EQ(twins.last().sequence, flow.on_wire);
  for (Side side : {kPrimary, kBackup}) EXPECT_EQ(twins.translated_ack(side, flow, 9), 9U);
}

TEST(Rewriter, ReplacedIncarnationNeitherSpeaksNorTakesTheNewOneAway) {
  Twins twins;
  Flow old = twins.open();
  Flow reused = twins.open({.incarnation = 2, .on_wire = {9}});
  twins.both_send(old, {.text = "late"});
  twins.close(kPrimary, old);
  EXPECT_EQ(twins.release(), Lines{});
  EXPECT_EQ(twins.translated_ack(kPrimary, reused, 0), 0U);
}

TEST(Rewriter, ASuccessorSharesTheOffsetAndTakesTheTupleOnlyWhenItClaimsIt) {
  Twins twins;
  const Flow old = twins.open();
  Rewriter& rewriter = twins.rewriter(kPrimary);
  const wire::Segment from_client{.source = old.tuple.client,
                                  .source_port = old.tuple.client_port,
                                  .destination_port = old.tuple.service_port};
  const Sequence translated = rewriter.inbound(from_client).ack;
  wire::Segment syn_ack = segment_to(old.tuple);
  syn_ack.flags = wire::kSyn | wire::kAck;
  syn_ack.sequence = rewriter.start_for_successor(from_client, 2);
  for (const uint8_t flags : {wire::OutPacket::kBesideAnother, uint8_t{0}}) {
    const auto report = rewriter.outbound({.flags = flags, .incarnation = 2}, syn_ack);
    EXPECT_EQ(report.value_or(Report{}).sequence, rewriter.initial_sequence(2, old.tuple));
    EXPECT_EQ(rewriter.inbound(from_client).incarnation, flags != 0 ? old.incarnation : 2);
    EXPECT_EQ(rewriter.inbound(from_client).ack, translated);
  }
}

TEST(Rewriter, OnlyAResetMayBeSentForNoConnection) {
  Twins twins;
  wire::Segment segment = segment_to(Flow{}.tuple);
  segment.flags = wire::kAck;
  EXPECT_FALSE(twins.rewriter(kPrimary).outbound({}, segment));
  segment.flags = wire::kRst;
  EXPECT_TRUE(twins.rewriter(kPrimary).outbound({}, segment));
}

TEST(Rewriter, SumOfCutsHoldsOnlyWhatDiffersFromTheLastRestore) {
  Twins twins;
  const Flow old = twins.open();
  Rewriter& rewriter = twins.rewriter(kBackup);
  rewriter.restore(twins.rewriter(kPrimary).take_changes());
  twins.close(kBackup, old);
  Rewriter::Table sum = rewriter.empty_table();
  rewriter.add_up({{.tuple = old.tuple}}, sum);
  for (uint32_t n = 1; n < 20'000; ++n) {
    rewriter.add_up({{nth_flow(n).tuple, n, 7}}, sum);
    ASSERT_EQ(sum.size(), 2U);
    rewriter.add_up({{.tuple = nth_flow(n).tuple}}, sum);
  }
  ASSERT_EQ(sum.size(), 1U);
  EXPECT_EQ(sum.at(old.tuple), Offset{.tuple = old.tuple});
}

TEST(Rewriter, OwesAStoreOnlyTheRowsThatItLacks) {
  Twins twins;
  Rewriter& rewriter = twins.rewriter(kBackup);
  rewriter.take_unsaved(true);
  auto keep_aside = [&] { rewriter.note_unsaved(twins.rewriter(kPrimary).take_changes()); };
  for (uint32_t n = 1; n < 1000; ++n) {
    const Flow flow = twins.open(nth_flow(n));
    if (n % 2 == 0) keep_aside();
    twins.close(kBackup, flow);
    if (n != 7) twins.close(kPrimary, flow);
    keep_aside();
  }
  EXPECT_EQ(rewriter.take_unsaved(false), std::vector{Offset{.tuple = nth_flow(7).tuple}});
}

RC_GTEST_PROP(Rewriter, CheckpointMakesTheTablesEqualWhateverEachGuestDid,
              (const std::vector<std::vector<uint8_t>>& rounds)) {
  constexpr uint32_t kTuples = 4;
  Twins twins;
  auto look_up = [&](Side side, uint32_t n) {
    return twins.rewriter(side).inbound(segment_from(nth_flow(n).tuple));
  };
  uint32_t opened = 0;
  for (const std::vector<uint8_t>& round : rounds) {
    for (uint8_t step : round) {
      Side side = (step & 1) != 0 ? kPrimary : kBackup;
      uint32_t n = step / 4 % kTuples;
      Flow flow = nth_flow(++opened);
      flow.tuple = nth_flow(n).tuple;
      if ((step & 2) != 0) {
        twins.send(side, flow, kSynAck);
      } else if (flow.incarnation = look_up(side, n).incarnation; flow.incarnation != 0) {
        twins.close(side, flow);
      }
    }
    twins.checkpoint();
    RC_ASSERT(twins.rewriter(kBackup).size() == twins.rewriter(kPrimary).size());
    for (uint32_t n = 0; n < kTuples; ++n) {
      RC_ASSERT(look_up(kBackup, n).incarnation == look_up(kPrimary, n).incarnation);
      RC_ASSERT(look_up(kBackup, n).ack == look_up(kPrimary, n).ack);
    }
  }
}

}  // namespace
}  // namespace abreast::lockstep
