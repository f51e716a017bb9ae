// A store's folder on a real disk.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/descriptor.h"
#include "io/disk/appender.h"
#include "io/disk/blanks.h"
#include "protocol/store/disk.h"

namespace abreast::disk {

class Folder final : public store::Disk {
 public:
  // Makes the folder if need be, and locks it. Throws Error if it can't, or another process has.
  explicit Folder(const std::filesystem::path& path);
  // The same, but it throws only for another process's lock. After any other failure each list()
  // tries again, and nothing else may be called until that has returned.
  struct MayBeFailing {};
  Folder(const std::filesystem::path& path, MayBeFailing);

  std::vector<std::string> list() override;
  void create(const std::string& name, Bytes contents) override;
  void append(const std::string& name, Bytes bytes) override;
  void sync(const std::string& name) override;
  void remove(const std::string& name) override;
  void keep_blanks(uint64_t new_blank_bytes, uint64_t most_bytes) override {
    blanks_.value().keep(new_blank_bytes, most_bytes);
  }
  uint64_t blank_bytes() override { return blanks_.value().ready_bytes(); }
  void drop_cache(const std::string& name) override;
  uint64_t size(const std::string& name) override;
  bool read(const std::string& name, uint64_t offset, MutableBytes bytes) override;

  std::function<void()> before_removal = [] {};

 private:
  using File = std::shared_ptr<const Descriptor>;

  void attach();
  void check_place();
  void sync_file(const Descriptor& file, const std::string& path);
  bool is_last_created(const std::string& name) const;
  File open(const std::string& name);
  void close(const std::string& name);
  void close_all();
  std::string path_of(const std::string& name) const { return path_ / name; }

  const std::filesystem::path path_;
  Descriptor folder_;
  std::mutex mutex_;
  std::map<std::string, File> files_;  // for reading
  std::optional<Appender> last_created_;
  std::optional<Blanks> blanks_;  // once it is attached
};

}  // namespace abreast::disk
