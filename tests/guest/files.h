// The fixture of the tests of files: a folder on the disk, and guests that work in it.
#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/test_support.h"
#include "client.h"

namespace abreast::launch {

namespace fs = std::filesystem;

class Files : public testing::Test {
 protected:
  // Open to the guest's user, so that only the runtime keeps it from writing there.
  Files() { fs::permissions(folder_, fs::perms::all); }

  GuestProcess::Options in_folder(std::vector<std::string> command = {"file_server"}) const {
    auto options = options_for(std::move(command));
    options.folder = folder_;
    return options;
  }

  GuestProcess::Options in_volume(std::vector<std::string> command = {"file_server"}) const {
    auto options = in_folder(std::move(command));
    options.volumes = {{folder_, folder_}};
    return options;
  }

  // The image can't hold a file of over a MiB, so the server depends on the disks for that.
  GuestProcess::Options short_of_room() const {
    auto options = in_folder();
    options.limits[Limit::kFiles] = 1;
    return options;
  }

  // For a call that takes many batches. Says how many.
  static int await_answer(Client& client, const std::string& line, const std::string& answer) {
    const size_t before = client.received.size();
    int batches = 0;
    for (client.ask(line); client.received.size() == before && batches < 10'000; ++batches) {
      client.run();
    }
    client.acknowledge();
    client.run();
    EXPECT_EQ(client.received.substr(before), answer) << line;
    return batches;
  }

  void replace(const fs::path& name, const std::string& text) const {
    put("new", text);
    fs::rename(folder_ / "new", folder_ / name);
  }

  // Plays a periodic backup, whose guest is given a checkpoint and doesn't run.
  static void stand_by(Session& session, Driver& twin) {
    session.client.run(wire::Batch::kCut);
    twin.overwrite_with(session.guest);
    twin.process().check_files();
    while (twin.process().is_checking_files()) std::this_thread::sleep_for(1ms);
  }

  void put(const fs::path& name, const std::string& text) const {
    std::ofstream(folder_ / name) << text;
    fs::permissions(folder_ / name, fs::perms::all);
  }

  // Every name under the folder, and what it holds.
  std::map<std::string, std::string> disk() const {
    std::map<std::string, std::string> found;
    for (const auto& entry : fs::recursive_directory_iterator(folder_)) {
      std::ostringstream text;
      if (entry.is_regular_file()) text << std::ifstream(entry.path()).rdbuf();
      found[entry.path().lexically_relative(folder_)] = text.str();
    }
    return found;
  }

  // A log is written a moment after the server's call has returned.
  std::map<std::string, std::string> disk_once_logged(const std::string& text) const {
    for (Time end = Clock::now() + 10s; disk()["named.log"] != text && Clock::now() < end;) {
      std::this_thread::sleep_for(1ms);
    }
    return disk();
  }

  // The client carries on with `twin`, which has never run.
  static void fail_over(Session& session, Driver& twin) {
    session.client.run(wire::Batch::kCut);
    twin.overwrite_with(session.guest);
    session.client.guest = &twin;
  }

  TemporaryFolder temporary_;
  const fs::path folder_ = temporary_.path();
};

}  // namespace abreast::launch
