// A capture file of packets' headers, for debugging. No payload ever reaches it.
#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/time.h"

namespace abreast::net {

// For one thread. It writes to the file on that thread, so is not for use where latency matters.
class PcapWriter {
 public:
  // Replaces the file, or throws Error.
  explicit PcapWriter(const std::filesystem::path& file);
  ~PcapWriter() { flush(); }

  // Records the IPv4 and TCP headers of a packet, and its length. Anything else is left out.
  void write(Bytes bytes);

  // Call it often: it flushes what has waited for 100 ms.
  void flush_if_due(Time now);

 private:
  void flush();

  Descriptor file_;
  Buffer buffer_;
  Time flushed_at_;
};

}  // namespace abreast::net
