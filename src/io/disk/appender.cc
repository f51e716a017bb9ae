#include "io/disk/appender.h"

#include <fcntl.h>

#include <utility>

#include "io/disk/whole_transfers.h"

namespace abreast::disk {

// A file system that refuses the flag is only slower.
Appender::Appender(Descriptor file, std::string path)
    : file_(std::move(file)), path_(std::move(path)) {
  if (lseek(file_.get(), 0, SEEK_CUR) % store::kBlockBytes == 0)
    fcntl(file_.get(), F_SETFL, O_DIRECT);
}

void Appender::append(Bytes bytes) {
  while (!bytes.empty()) {
    const Bytes part = bytes.first(std::min(bytes.size(), room_->size() - gathered_bytes_));
    copy_bytes(part, room_->data() + gathered_bytes_);
    gathered_bytes_ += part.size();
    bytes = bytes.subspan(part.size());
    if (gathered_bytes_ == room_->size()) write_gathered();
  }
}

void Appender::write_gathered() {
  const Bytes gathered = Bytes(*room_).first(std::exchange(gathered_bytes_, 0));
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  write_all(file_.get(), gathered, path_);
}

void Appender::write_behind() {
  try {
    write_gathered();
  } catch (const Error&) {
    failure_ = std::current_exception();
  }
}

}  // namespace abreast::disk
