// A seat's word, into the decoder. What decodes must do so when it is encoded again.
#include "fuzz/entry.h"
#include "protocol/seats/word.h"

void abreast::fuzz(Bytes input) {
  const auto word = replica::decode_word(input);
  if (!word) return;
  const Buffer encoded = replica::encode_word(*word);
  ABREAST_CHECK(replica::encode_word(replica::decode_word(encoded).value()) == encoded);
}
