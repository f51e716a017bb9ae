// One mount's connection: takes its calls in order, and answers them.
#pragma once

#include "guest/core/clock.h"
#include "guest/file_server/names.h"
#include "guest/file_server/open_files.h"
#include "guest/tcp/connection.h"

namespace abreast::guest::file_server {

// It takes a call only when TCP has all of the earlier replies. So a mount that is stuck holds one
// call and one reply here, and nothing else waits for it.
class Session : public heap::Allocated {
 public:
  static constexpr int64_t kTickNs = 100 * kMillisecond;

  // Owns the connection, and resets it in the end.
  explicit Session(tcp::Connection& connection) : connection_(connection) {}
  ~Session();

  // Whatever the service's port.
  bool is_from(const wire::Tuple& tuple) const {
    return tuple.client == connection_.tuple.client &&
           tuple.client_port == connection_.tuple.client_port;
  }
  void note_sign_of_life() { silent_ticks_ = 0; }
  void tick();

  // Gives false once the session is over.
  bool serve();
  void grant_locks();

  ListLink link;

 private:
  // A mount shows 20 times a second that it lives. If a failover comes first, its locks still go
  // within a second. One that has no locks holds nobody up, and is borne for longer.
  static constexpr int kTicksUntilLocksGo = 6;
  static constexpr int kTicksUntilEnd = 300;
  static constexpr size_t kMaxWaitingLocks = 4096;

  struct WaitingLock : heap::Allocated {
    wire::FileCall call;
    wire::FileLock lock;
    ListLink link;
  };

  bool receive(size_t bytes);
  void send(Bytes bytes);
  void send_rest();
  void reply(uint64_t number, long result, Bytes payload = {});
  void reply_with_status(const wire::FileCall& call, long result, Node* node, uint64_t handle = 0);

  bool must_wait(const wire::FileCall& call);
  void answer(const wire::FileCall& call);
  void answer_on_node(const wire::FileCall& call, Node& node, Bytes payload);
  void answer_on_handle(const wire::FileCall& call, Node& file, Bytes payload);
  void open(const wire::FileCall& call, Node& file);
  void create(const wire::FileCall& call, Node& folder, std::string_view name);
  void read(const wire::FileCall& call, Node& file, int64_t offset, int64_t length);
  [[nodiscard]] long write(const wire::FileCall& call, Node& file);
  void lock(const wire::FileCall& call, const wire::FileLock& wanted);
  [[nodiscard]] long try_lock(const wire::FileCall& call, const wire::FileLock& wanted);
  void stop_waiting(WaitingLock& waiting, long result);

  tcp::Connection& connection_;
  ChunkQueue input_;   // the next call, as far as it has come
  ChunkQueue output_;  // what TCP has had no room for
  Names names_;
  OpenFiles files_;
  List<WaitingLock, &WaitingLock::link> waiting_;
  size_t waiting_count_ = 0;
  long greeting_ = -EPROTO;  // how kHello went. Unless it succeeded, every call gives this
  int silent_ticks_ = 0;
  bool is_over_ = false;
};

}  // namespace abreast::guest::file_server
