#include "guest/files/file_parcel.h"

#include "guest/core/refusals.h"
#include "guest/core/resource_limits.h"
#include "guest/files/descriptors.h"
#include "guest/files/waiting.h"
#include "guest/threads/bad_pointers.h"

namespace abreast::guest {

struct FileParcel::Item : heap::Allocated {
  explicit Item(File& file) : kept{file} {}

  KeptOpen kept;
  Item* next = nullptr;
};

namespace {

constexpr size_t kMaxFilesInParcel = 253;  // as on Linux

size_t files_on_their_way = 0;
// One at a time, or sockets within sockets could overflow the call stack.
Immortal<List<FileParcel, &FileParcel::link>> discarded;
bool is_discarding = false;

}  // namespace

void FileParcel::add(File& file) {
  ++noted(file).descriptor_count;
  ++files_on_their_way;
  Item* item = *last_ = new Item(file);
  last_ = &item->next;
  kept_open->push_back(item->kept);
}

FileParcel* FileParcel::copy() {
  auto* other = new FileParcel;
  for (const Item* item = first_; item != nullptr; item = item->next) other->add(item->kept.file);
  return other;
}

void FileParcel::discard() {
  link.unlink();
  discarded->push_back(*this);
  if (std::exchange(is_discarding, true)) return;
  while (!discarded->empty()) {
    FileParcel& parcel = discarded->front();
    while (parcel.first_ != nullptr) {
      File& file = parcel.first_->kept.file;
      delete std::exchange(parcel.first_, parcel.first_->next);
      --files_on_their_way;
      let_go_of(noted(file));
    }
    delete &parcel;
  }
  is_discarding = false;
}

ParcelInCall& ParcelInCall::make() {
  auto* made = new ParcelInCall;
  made->next = std::exchange(running_thread->kept, made);
  return *made;
}

long ParcelInCall::pack(const msghdr& message) {
  const Bytes control(static_cast<const uint8_t*>(message.msg_control), message.msg_controllen);
  size_t count = 0;
  for (size_t at = 0; at + sizeof(cmsghdr) <= control.size();) {
    cmsghdr header;
    std::memcpy(&header, &control[at], sizeof header);
    if (header.cmsg_len < sizeof header || header.cmsg_len > control.size() - at) return -EINVAL;
    if (header.cmsg_level != SOL_SOCKET || header.cmsg_type != SCM_RIGHTS)
      return refuse("sendmsg", "of control messages only SCM_RIGHTS is supported", EOPNOTSUPP);
    for (size_t place = sizeof header; place + sizeof(int) <= header.cmsg_len;
         place += sizeof(int)) {
      int fd = 0;
      std::memcpy(&fd, &control[at + place], sizeof fd);
      if (++count > kMaxFilesInParcel) return -EINVAL;
      File* file = find_file(fd);
      if (file == nullptr) return -EBADF;
      if (files_on_their_way >= soft_limit(RLIMIT_NOFILE)) return -ETOOMANYREFS;
      if (parcel == nullptr) parcel = new FileParcel;
      parcel->add(*file);
    }
    at += CMSG_ALIGN(header.cmsg_len);
  }
  return 0;
}

void ParcelInCall::unpack(msghdr& message, size_t room, int flags) {
  if (parcel == nullptr) return;
  auto* control = static_cast<uint8_t*>(message.msg_control);
  size_t used = sizeof(cmsghdr);
  const FileParcel::Item* item = parcel->first_;
  for (; item != nullptr && control != nullptr && used + sizeof(int) <= room; item = item->next) {
    touch_for_writing(*reinterpret_cast<int*>(control + used));
    const auto fd = static_cast<int>(
        install(&noted(item->kept.file), (flags & MSG_CMSG_CLOEXEC) != 0 ? O_CLOEXEC : 0));
    if (fd < 0) break;
    std::memcpy(control + std::exchange(used, used + sizeof fd), &fd, sizeof fd);
  }
  if (item != nullptr) message.msg_flags |= MSG_CTRUNC;
  if (item == parcel->first_) return;
  const cmsghdr header{.cmsg_len = used, .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(control, &header, sizeof header);
  message.msg_controllen = std::min<size_t>(CMSG_ALIGN(used), room);
}

void ParcelInCall::let_go() {
  FileParcel* left = parcel;
  delete this;
  if (left != nullptr) left->discard();
}

}  // namespace abreast::guest
