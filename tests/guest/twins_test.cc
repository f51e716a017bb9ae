// Two guests given the same batches agree, and either can be overwritten with the other.
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "client.h"

namespace abreast::launch {
namespace {

constexpr uint32_t kClients = 8;

struct Twin {
  explicit Twin(Inject inject) : guest(options_for({"sample_server", "edge"}, inject)) {
    guest.check_notes();
  }

  void start() {
    guest.run();
    clients = connect_clients(guest, kClients);
  }

  void run(uint8_t flags = 0) {
    guest.skip(3ms);
    for (const Sent& sent : guest.run(flags).packets) {
      for (Client& client : clients) client.take(sent);
      packet_ids.push_back(sent.segment.ip_id);
      if (!sent.payload.empty()) sizes.push_back(sent.payload.size());
    }
  }

  void become(const Twin& other) {
    guest.overwrite_with(other.guest);
    clients = moved_to(guest, other.clients);
  }

  Driver guest;
  std::vector<Client> clients;
  std::vector<uint16_t> packet_ids;
  std::vector<size_t> sizes;
};

// One batch for both. Clients acknowledge a random part of what both twins have sent.
void step(Twin& first, Twin& second, std::mt19937& random, uint8_t flags = 0) {
  static const std::array<std::string, 8> kCommands = {
      "count", "random", "time", "address", "send 130", "send 130", "send 3000", "send 300000"};
  for (uint32_t index = 0; index < kClients; ++index) {
    std::array<Client*, 2> pair = {&first.clients[index], &second.clients[index]};
    size_t agreed = std::min(pair[0]->received.size(), pair[1]->received.size());
    size_t acknowledged = agreed - std::min<size_t>(agreed, random() % 2 * (random() % 700));
    bool asks = random() % 2 == 0 && agreed == pair[0]->written();
    std::string command = asks ? kCommands[random() % kCommands.size()] + "\n" : "";
    uint16_t window = random() % 8 == 0 ? random() % 2 * 900 : 65535;
    for (Client* client : pair) {
      client->window = window;
      wire::Segment segment = client->segment(wire::kAck, command);
      segment.ack = client->server_start + 1 + acknowledged;
      client->queue(segment);
      client->next = client->next + command.size();
    }
  }
  first.run(flags);
  second.run(flags);
  for (uint32_t index = 0; index < kClients; ++index) {
    const Client& one = first.clients[index];
    const Client& other = second.clients[index];
    ASSERT_EQ(one.written(), other.written());
    ASSERT_TRUE(one.received.starts_with(other.received) ||
                other.received.starts_with(one.received));
  }
}

TEST(Twins, WriteTheSameBytesInTheSameBatchThoughTheirPacketsDiffer) {
  Twin first(Inject::kStack);
  Twin second(Inject::kStack);
  first.start();
  second.start();
  std::mt19937 random(1);
  for (int round = 0; round < 600; ++round) ASSERT_NO_FATAL_FAILURE(step(first, second, random));
  for (const Client& client : first.clients) EXPECT_GT(client.received.size(), 600'000U);
  EXPECT_NE(first.clients[0].server_start, second.clients[0].server_start);
  EXPECT_NE(first.packet_ids.front() << 16 | first.packet_ids[1],
            second.packet_ids.front() << 16 | second.packet_ids[1]);
  EXPECT_NE(first.sizes, second.sizes);
}

TEST(Twins, SendTheSamePacketsWithoutInjection) {
  Twin first(Inject::kNone);
  Twin second(Inject::kNone);
  first.start();
  second.start();
  std::mt19937 random(2);
  for (int round = 0; round < 100; ++round) ASSERT_NO_FATAL_FAILURE(step(first, second, random));
  EXPECT_EQ(first.clients[0].server_start, second.clients[0].server_start);
  EXPECT_NE(first.clients[0].server_start, first.clients[1].server_start);
  EXPECT_EQ(first.sizes, second.sizes);
}

TEST(Twins, CarryOnAfterBeingOverwrittenAgainAndAgain) {
  Twin first(Inject::kStack);
  Twin second(Inject::kStack);
  first.start();
  first.run(wire::Batch::kCut);
  second.become(first);  // in its very first park
  std::mt19937 random(3);
  for (int round = 0; round < 100; ++round) {
    ASSERT_NO_FATAL_FAILURE(step(first, second, random));
    ASSERT_NO_FATAL_FAILURE(step(first, second, random));
    auto [kept, lost] = round % 2 == 0 ? std::pair(&first, &second) : std::pair(&second, &first);
    lost->clients[0].send("only one twin hears this\n");
    lost->run(wire::Batch::kCut);
    kept->run(wire::Batch::kCut);
    lost->become(*kept);
  }
  for (const Client& client : first.clients) EXPECT_GT(client.received.size(), 100'000U);
}

TEST(Twins, AtLevelAllServeInAnotherOrderButDrawTheSameEntropy) {
  std::array<std::string, 2> orders;
  std::array<std::set<std::pair<uint32_t, std::string>>, 2> draws;
  std::set<std::string> distinct;
  for (size_t side = 0; side < 2; ++side) {
    Twin twin(Inject::kAll);
    twin.start();
    for (int round = 0; round < 10; ++round) {
      for (Client& client : twin.clients) client.send("count\nrandom\n");
      twin.run();
    }
    for (const Client& client : twin.clients) {
      std::istringstream lines(client.received);
      for (std::string count, draw; lines >> count >> draw;) {
        orders[side] += count + " ";
        draws[side].emplace(client.record.incarnation, draw);
        distinct.insert(draw);
      }
    }
  }
  EXPECT_NE(orders[0], orders[1]);
  EXPECT_EQ(draws[0], draws[1]);
  EXPECT_EQ(distinct.size(), 10 * kClients);
}

}  // namespace
}  // namespace abreast::launch
