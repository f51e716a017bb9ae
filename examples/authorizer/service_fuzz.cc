// libFuzzer's entry: any bytes, as one connection's stream, must get only well-formed responses.
#include <cstdlib>

#include "authorizer/service.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace authorizer;
  constexpr int kMaxTurns = 4;  // Whole downloads would be slow, and show nothing new.
  constexpr auto kNotRandom = [] { return uint64_t{42}; };
  static Service service(16, {kNotRandom, kNotRandom});

  std::string_view input(reinterpret_cast<const char*>(data), size);
  Download download;
  Service::Next next = Service::Next::kRespond;
  for (int turn = 0; turn < kMaxTurns && next == Service::Next::kRespond; ++turn) {
    std::string output;
    next = service.respond(input, download, 0, output);
    for (std::string_view rest = output; !rest.empty();) {
      Frame frame = first_frame(rest);
      if (frame.status != Frame::Status::kWhole) std::abort();
      Message response = parse(frame.body);
      if (!response.well_formed || !response.has({kClock, kResponseCode})) std::abort();
      rest.remove_prefix(kLengthBytes + frame.body.size());
    }
  }
  return 0;
}
