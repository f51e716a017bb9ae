#include "io/packet/interface_watch.h"

#include <linux/rtnetlink.h>
#include <poll.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

namespace abreast::io {
namespace {

constexpr int kRetryAfterMs = 1000;

Descriptor subscribe() {
  const std::string action = "watch the network interfaces";
  Descriptor news(
      or_throw(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE), action));
  sockaddr_nl links{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK};
  or_throw(bind(news.get(), reinterpret_cast<sockaddr*>(&links), sizeof links), action);
  return news;
}

}  // namespace

InterfaceWatch::InterfaceWatch(std::function<void()> look)
    : look_(std::move(look)),
      news_(subscribe()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

InterfaceWatch::~InterfaceWatch() {
  thread_.request_stop();
  wakeup_.ring();
}

void InterfaceWatch::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "abreast-netlink");
  for (std::string failure; !stop.stop_requested();) {
    // What the news says doesn't matter, so nothing is missed when some of it is lost.
    while (recv(news_.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) continue;
    try {
      look_();
      failure.clear();
    } catch (const std::exception& error) {
      if (std::exchange(failure, error.what()) != error.what()) spdlog::warn(failure);
    }
    std::array<pollfd, 2> waits{{{news_.get(), POLLIN}, {wakeup_.fd(), POLLIN}}};
    poll(waits.data(), waits.size(), failure.empty() ? -1 : kRetryAfterMs);
  }
}

}  // namespace abreast::io
