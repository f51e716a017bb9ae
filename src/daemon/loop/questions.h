// Carries the admin socket's commands to a main loop, and its answers back.
#pragma once

#include <functional>
#include <future>

#include "base/mailbox.h"
#include "base/time.h"

namespace abreast::daemon {

// Gives an answer's text. It runs on the asker's thread, so a reader of the status costs the loop
// only the copying of some figures.
using Answer = std::function<std::string()>;

class Questions {
 public:
  // `doorbell` wakes the loop, and must outlive this.
  explicit Questions(const Doorbell& doorbell);

  // For the admin and web threads. Throws Error if the command is refused, or the loop is too busy.
  std::string ask(std::string_view command);
  // For the loop. `answer` throws Error to refuse a command.
  void answer_all(const std::function<Answer(const std::string& command)>& answer);

 private:
  struct Question {
    std::string command;
    Time expires_at;  // when its asker gives up
    std::promise<Answer> answer;
  };

  Mailbox<Question> waiting_;
};

}  // namespace abreast::daemon
