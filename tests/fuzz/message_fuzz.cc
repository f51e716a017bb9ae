// A message between replicas, into the decoder. What decodes must do so when it is encoded again.
#include "fuzz/entry.h"
#include "support/messages.h"

void abreast::fuzz(Bytes input) {
  auto message = replica::decode_message(input);
  if (!message) return;
  Buffer encoded = support::encode(*message);
  ABREAST_CHECK(support::encode(replica::decode_message(encoded).value()) == encoded);
}
