// Threads on several cores share sockets and epolls, and clients see what one core would send.
#include <gmock/gmock.h>

#include <random>

#include "client.h"

namespace abreast::launch {
namespace {

using wire::Batch;

constexpr uint32_t kClients = 32;

GuestProcess::Options sharing_options(const char* epolls, size_t cores) {
  GuestProcess::Options options = options_for({"sharing_server", epolls});
  options.spin = 200us;
  options.cores = cores;
  options.limits[Limit::kMemory] = 4096;  // for stacks
  return options;
}

struct Sharing {
  Sharing(const char* epolls, size_t cores) : guest(sharing_options(epolls, cores)) {
    guest.run();
    clients = connect_clients(guest, kClients);
  }

  void ask(const std::vector<std::string>& requests) {
    for (size_t index = 0; index < kClients; ++index) {
      answer_starts[index] = clients[index].received.size();
      clients[index].send(requests[index]);
    }
  }

  // Runs one batch, and gives the answers that are whole by now.
  std::vector<std::string> run(uint8_t flags = 0) {
    const Output output = guest.run(flags);
    std::vector<std::string> answers;
    for (size_t index = 0; index < kClients; ++index) {
      clients[index].take(output);
      std::string answer = clients[index].received.substr(answer_starts[index]);
      if (answer.ends_with('\n')) answers.push_back(answer);
    }
    return answers;
  }

  std::vector<std::string> all_answers() {
    std::vector<std::string> answers;
    for (const Time end = Clock::now() + 60s; answers.size() < kClients && Clock::now() < end;) {
      answers = run();
    }
    return answers;
  }

  // The other must be parked.
  void become(const Sharing& other) {
    guest.overwrite_with(other.guest);
    clients = moved_to(guest, other.clients);
    answer_starts = other.answer_starts;
  }

  Driver guest;
  std::vector<Client> clients;
  std::array<size_t, kClients> answer_starts{};
};

std::vector<std::string> random_requests(std::mt19937& random, std::string_view commands) {
  std::vector<std::string> requests(kClients);
  for (std::string& request : requests) {
    request = commands[random() % commands.size()];
    request += std::to_string(10'000'000 + random() % 90'000'000);
  }
  return requests;
}

class SharedSockets : public testing::TestWithParam<const char*> {};

TEST_P(SharedSockets, AnswerOnFourCoresAsOnOne) {
  Sharing one(GetParam(), 1);
  Sharing four(GetParam(), 4);
  std::mt19937 random;
  for (int round = 0; round < 40; ++round) {
    const auto requests = random_requests(random, "eehtblm");
    one.ask(requests);
    four.ask(requests);
    ASSERT_EQ(four.all_answers(), one.all_answers());
  }
}

TEST_P(SharedSockets, DrawTheSameInTwinsAndNothingTwice) {
  std::array<Sharing, 2> twins = {Sharing(GetParam(), 4), Sharing(GetParam(), 4)};
  std::mt19937 random;
  std::set<uint64_t> drawn;
  for (size_t round = 1; round <= 20; ++round) {
    const auto requests = random_requests(random, "d");
    for (Sharing& twin : twins) twin.ask(requests);
    const auto answers = twins[0].all_answers();
    ASSERT_EQ(answers, twins[1].all_answers());
    for (const std::string& answer : answers) {
      std::istringstream numbers(answer);
      for (uint64_t number = 0; numbers >> number;) drawn.insert(number);
    }
    ASSERT_EQ(drawn.size(), round * kClients * 4);
  }
}

TEST_P(SharedSockets, LeaveNothingOutOfACutInTheMidstOfTheirWork) {
  Sharing one(GetParam(), 1);
  std::array<Sharing, 2> twins = {Sharing(GetParam(), 4), Sharing(GetParam(), 4)};
  twins[1].run(Batch::kCut);
  std::mt19937 random;
  for (int round = 0; round < 20; ++round) {
    Sharing& first = twins[round % 2];
    Sharing& second = twins[1 - round % 2];
    const auto requests = random_requests(random, "eeehtm");
    one.ask(requests);
    first.ask(requests);
    first.run(Batch::kCut);
    second.become(first);
    ASSERT_EQ(second.all_answers(), one.all_answers());
  }
}

INSTANTIATE_TEST_SUITE_P(Epolls, SharedSockets, testing::Values("own", "shared"),
                         [](const auto& epolls) { return epolls.param; });

}  // namespace
}  // namespace abreast::launch
