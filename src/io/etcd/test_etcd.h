#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "io/etcd/etcd.h"
#include "io/socket/test_network.h"

namespace abreast::io {

inline pid_t start_child(const std::string& command) {
  const pid_t child = or_throw(fork(), "start a process");
  if (child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
  _exit(1);
}

// One member of a real etcd, on the loopback of a private network.
class TestEtcd {
 public:
  // Member `number` of those numbered from 0 up to `count`.
  explicit TestEtcd(int number = 0, int count = 1, const std::string& scheme = "http",
                    const std::string& options = "")
      : url_(fmt::format("{}://127.0.0.1:{}", scheme, 2400 + number)) {
    std::vector<std::string> cluster(count);
    for (int each = 0; each < count; ++each) {
      cluster[each] = fmt::format("{}=http://127.0.0.1:{}", each, 2500 + each);
    }
    command_ = fmt::format(
        "cd {0} && exec etcd --name {1} --listen-client-urls {2} --advertise-client-urls {2} "
        "--listen-peer-urls {3} --initial-advertise-peer-urls {3} --initial-cluster {4} {5} 2>>log",
        folder_.path().string(), number, url_, cluster[number].substr(2), fmt::join(cluster, ","),
        options);
    start();
  }
  ~TestEtcd() { stop(); }

  const std::string& url() const { return url_; }

  void start(const std::string& more_options = "") {
    process_ = start_child(fmt::format("{} {}", command_, more_options));
  }

  void stop() {
    if (process_ != 0) signal_and_wait(SIGKILL, 0);
    process_ = 0;
  }

  void pause() { signal_and_wait(SIGSTOP, WUNTRACED); }
  void resume() { signal_and_wait(SIGCONT, WCONTINUED); }

 private:
  void signal_and_wait(int signal, int change) const {
    kill(process_, signal);
    waitpid(process_, nullptr, change);
  }

  TemporaryFolder folder_;
  std::string url_;
  std::string command_;
  pid_t process_ = 0;
};

}  // namespace abreast::io
