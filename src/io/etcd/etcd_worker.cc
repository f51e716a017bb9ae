#include "io/etcd/etcd_worker.h"

#include <pthread.h>

namespace abreast::io {

EtcdWorker::EtcdWorker(const EtcdAccess& access, Duration timeout, const Doorbell* doorbell)
    : etcd_(access, timeout), replies_(kMaxUnanswered, doorbell), thread_(&EtcdWorker::run, this) {}

EtcdWorker::~EtcdWorker() {
  stopping_ = true;
  etcd_.interrupt();
  thread_.join();
}

void EtcdWorker::submit(uint64_t id, EtcdRequest request) {
  requests_.post({id, std::move(request)});
  etcd_.interrupt();
}

void EtcdWorker::take_up(EtcdAccess access) {
  renewals_.post(std::move(access));
  etcd_.interrupt();
}

void EtcdWorker::run() {
  pthread_setname_np(pthread_self(), "abreast-etcd");
  while (!stopping_) {
    while (auto access = renewals_.take()) etcd_.take_up(*access);
    while (auto request = requests_.take()) etcd_.start(request->first, std::move(request->second));
    for (Etcd::Finished& finished : etcd_.wait()) replies_.post(std::move(finished));
  }
}

}  // namespace abreast::io
