#include "guest/file_server/file_server.h"

#include "guest/core/immortal.h"
#include "guest/core/timer.h"
#include "guest/file_server/known_nodes.h"
#include "guest/file_server/session.h"
#include "guest/tcp/mounts.h"
#include "guest/threads/phase.h"

namespace abreast::guest::file_server {
namespace {

constexpr size_t kMaxSessions = 1024;

Immortal<List<Session, &Session::link>> sessions;
size_t session_count = 0;

// A jump of the clock, as after an outage, is one tick.
class Ticker final : public Timer {
  void fire(uint64_t) override {
    sessions->visit_while([](Session& session) { return session.tick(), true; });
    known_nodes::tick();
  }
  bool keeps_house() const override { return true; }
};
Immortal<Ticker> ticker;

void note_sign_of_life(const wire::Tuple& tuple) {
  if (Session* session = sessions->find([&](const Session& each) { return each.is_from(tuple); }))
    session->note_sign_of_life();
}

void accept_mounts() {
  while (tcp::Connection* connection = tcp::mounts::accept()) {
    auto* session = new Session(*connection);
    if (session_count == kMaxSessions) {
      delete session;
      continue;
    }
    sessions->push_back(*session);
    has_served_mount = true;
    if (session_count++ == 0) ticker->set(after(Session::kTickNs), Session::kTickNs);
  }
}

void end(Session& session) {
  delete &session;
  if (--session_count > 0) return;
  ticker->cancel();
  known_nodes::let_go_of_all();
}

}  // namespace

void start() { tcp::mounts::listen(note_sign_of_life); }

void serve(const wire::Batch& batch) {
  if ((batch.flags & wire::Batch::kRevived) != 0) known_nodes::renumber();
  accept_mounts();
  sessions->visit_while([](Session& session) {
    if (!session.serve()) end(session);
    return true;
  });
}

void grant_locks() {
  sessions->visit_while([](Session& session) { return session.grant_locks(), true; });
}

}  // namespace abreast::guest::file_server
