#include "protocol/checkpoint/page_hash.h"

#include <openssl/evp.h>

#include <new>

#include "base/check.h"

namespace abreast::checkpoint {

PageHasher::PageHasher(const PageHashKey& key)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  if (!context_ ||
      EVP_EncryptInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, key.data(), nullptr) != 1)
    throw std::bad_alloc();
}

// GMAC is GCM with nothing to encrypt.
PageHash PageHasher::operator()(const uint8_t* page) {
  static constexpr std::array<uint8_t, 12> kNonce{};
  EVP_CIPHER_CTX* context = context_.get();
  PageHash hash{};
  int written = 0;
  ABREAST_CHECK(EVP_EncryptInit_ex(context, nullptr, nullptr, nullptr, kNonce.data()) == 1 &&
                EVP_EncryptUpdate(context, nullptr, &written, page, kPageBytes) == 1 &&
                EVP_EncryptFinal_ex(context, hash.data(), &written) == 1 &&
                EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, hash.size(), hash.data()) == 1);
  return hash;
}

}  // namespace abreast::checkpoint
