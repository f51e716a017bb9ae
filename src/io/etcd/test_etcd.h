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

  // For a cluster of one: from a snapshot of this moment, with the same IDs.
  void restore_snapshot() {
    const std::string command = fmt::format(
        "cd {0} && export ETCDCTL_API=3 && exec >>log 2>&1 && "
        "etcdctl --command-timeout 60s --endpoints {1} snapshot save saved && "
        "etcdctl snapshot restore saved --data-dir restored --name 0 --initial-cluster 0={2} "
        "--initial-advertise-peer-urls {2}",
        folder_.path().string(), url_, "http://127.0.0.1:2500");
    if (std::system(command.c_str()) != 0) throw Error("Cannot restore a snapshot.");
    stop();
    start("--data-dir restored");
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

// HAProxy before one member. It refuses some paths, in the words with which etcd refuses a user.
class TestProxy {
 public:
  TestProxy(const TestEtcd& member, const std::string& refused_paths, int status = 403) {
    const std::string file = folder_.path() / "haproxy.cfg";
    std::ofstream(file) << fmt::format(
        "global\n maxconn 100\n nbthread 1\nlisten etcd\n mode http\n bind 127.0.0.1:2600\n"
        " timeout connect 60s\n timeout client 60s\n timeout server 60s\n"
        " http-request return status {} content-type application/json"
        " string '{{\"message\":\"etcdserver: permission denied\"}}' if {{ path {} }}\n"
        " server member {}\n",
        status, refused_paths, member.url().substr(member.url().rfind('/') + 1));
    process_ = start_child("PATH=$PATH:/usr/sbin exec haproxy -db -f " + file);
  }
  ~TestProxy() {
    kill(process_, SIGKILL);
    waitpid(process_, nullptr, 0);
  }

  static std::string url() { return "http://127.0.0.1:2600"; }

 private:
  TemporaryFolder folder_;
  pid_t process_ = 0;
};

}  // namespace abreast::io
