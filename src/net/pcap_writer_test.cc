#include "net/pcap_writer.h"

#include <gtest/gtest.h>

#include "base/test_support.h"
#include "config/text_file.h"

namespace abreast::net {
namespace {

TEST(PcapWriter, KeepsHeadersAndLengthButNoPayload) {
  TemporaryFolder folder;
  std::filesystem::path file = folder.path() / "guest.pcap";
  Buffer packet(44, 0);
  packet[0] = 0x45;
  packet[9] = 6;
  packet[32] = 6 << 4;  // one word of TCP options
  std::string headers(packet.begin(), packet.end());
  packet.resize(144, 'P');

  PcapWriter writer(file);
  writer.write(packet);
  writer.write(Bytes(packet).first(42));
  writer.write(Buffer(100, 'P'));
  writer.flush_if_due(Clock::now() + 100ms);

  std::string written = config::read_text_file(file, "the capture");
  EXPECT_EQ(written.substr(0, 4), "\xd4\xc3\xb2\xa1");
  EXPECT_EQ(written.substr(32), std::string("\x2c\0\0\0\x90\0\0\0", 8) + headers);
}

}  // namespace
}  // namespace abreast::net
