#include "daemon/loop/questions.h"

#include "daemon/loop/replica_process.h"

namespace abreast::daemon {

constexpr size_t kMaxQuestions = 16;
constexpr Duration kAnsweringTakes = 100ms;
constexpr const char* kTooBusy = "The replica is too busy to answer.";

Questions::Questions(const Doorbell& doorbell) : waiting_(kMaxQuestions, &doorbell) {}

std::string Questions::ask(std::string_view command) {
  Question question{std::string(command), Clock::now() + kCommandExpiresAfter};
  std::future<Answer> future = question.answer.get_future();
  if (!waiting_.post(std::move(question)) ||
      future.wait_for(kCommandExpiresAfter + kAnsweringTakes) != std::future_status::ready) {
    throw Error(kTooBusy);
  }
  return future.get()();
}

void Questions::answer_all(const std::function<Answer(const std::string& command)>& answer) {
  while (auto question = waiting_.take()) {
    try {
      // An operator who has been told that a command failed must not find it done after all.
      if (Clock::now() >= question->expires_at) throw Error(kTooBusy);
      question->answer.set_value(answer(question->command));
    } catch (const Error&) {
      question->answer.set_exception(std::current_exception());
    }
  }
}

}  // namespace abreast::daemon
