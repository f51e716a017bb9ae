#include "daemon/loop/preloader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/dirty/thread_pool.h"
#include "protocol/store/log_reader.h"

namespace abreast::daemon {

static void give_up(const std::exception& error) {
  spdlog::warn("This machine's disk is no help to its join: {}", error.what());
}

Preloader::Preloader(store::Store& store, MutableBytes shadow, Duration spin) : store_(store) {
  try {
    thread_ = std::jthread([=, this](const std::stop_token& stop) { run(shadow, spin, stop); });
  } catch (const std::system_error& error) {
    give_up(error);
  }
}

void Preloader::hand_over(store::Journal& journal) {
  if (!loaded_ || log_ == 0 || store_.open_log() != log_) return;
  journal.resume(loaded_->extents, loaded_->log_bytes, std::move(loaded_->connections));
}

void Preloader::run(MutableBytes shadow, Duration spin, const std::stop_token& stop) try {
  dirty::ThreadPool pool(spin);
  store::LogReader log(store_, shadow, pool);
  if (log.is_done()) return;  // The store has been opened anew, and has no checkpoint.
  for (; !log.is_done(); log.read_frames()) {
    if (stop.stop_requested()) return;
  }
  checkpoint::PageList pages;
  log.append_pages_not_zeros(pages);
  std::ranges::sort(pages);
  Loaded loaded{.log_bytes = log.total_bytes(), .connections = log.connections()};
  for (checkpoint::PageNumber page : pages) append_page(page, loaded.extents);
  loaded_ = std::move(loaded);
  spdlog::info("This machine has read its disk, so its join needs only what has changed since.");
} catch (const std::exception& error) {
  give_up(error);
}

}  // namespace abreast::daemon
