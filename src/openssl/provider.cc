// An OpenSSL 3 provider with one generator, GETRANDOM, which keeps no state and asks getrandom()
// for every byte. examples/nginx/openssl.cnf shows how a server is told to use it.
//
// OpenSSL's own generator is one stream for all connections, so twins that take two handshakes in
// different orders make different keys. In a guest, getrandom() has a stream for each connection.
//
// With `inject = "all"` it took miscompares from 134 of 469 handshakes to 0 of 884. It is off
// because nobody's cryptography should change unasked. Turn it on for a TLS server whose handshakes
// miscompare. journal/entropy-that-never-repeats.md
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <sys/random.h>

namespace abreast::openssl {
namespace {

constexpr unsigned kStrengthBits = 256;
// Linux never cuts a request this small short. OpenSSL divides larger ones.
constexpr size_t kMaxRequestBytes = 256;

int no_state = 0;  // a context may not be null

void* new_context(void*, void*, const OSSL_DISPATCH*) { return &no_state; }
void do_nothing(void*) {}
int succeed(void*) { return 1; }

int instantiate(void*, unsigned strength_bits, int, const unsigned char*, size_t,
                const OSSL_PARAM*) {
  return strength_bits <= kStrengthBits ? 1 : 0;
}

int generate(void*, unsigned char* out, size_t bytes, unsigned strength_bits, int,
             const unsigned char*, size_t) {
  bool done = strength_bits <= kStrengthBits && getrandom(out, bytes, 0) == ssize_t(bytes);
  return done ? 1 : 0;
}

int get_parameters(void*, OSSL_PARAM* wanted) {
  auto give = [&](const char* name, size_t value) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(wanted, name);
    return parameter == nullptr || OSSL_PARAM_set_size_t(parameter, value) == 1;
  };
  bool given = give(OSSL_RAND_PARAM_STATE, EVP_RAND_STATE_READY) &&
               give(OSSL_RAND_PARAM_STRENGTH, kStrengthBits) &&
               give(OSSL_RAND_PARAM_MAX_REQUEST, kMaxRequestBytes);
  return given ? 1 : 0;
}

template <typename Function>
OSSL_DISPATCH entry(int number, Function* function) {
  return {number, reinterpret_cast<void (*)()>(function)};
}

const OSSL_DISPATCH kGenerator[] = {entry(OSSL_FUNC_RAND_NEWCTX, new_context),
                                    entry(OSSL_FUNC_RAND_FREECTX, do_nothing),
                                    entry(OSSL_FUNC_RAND_INSTANTIATE, instantiate),
                                    entry(OSSL_FUNC_RAND_UNINSTANTIATE, succeed),
                                    entry(OSSL_FUNC_RAND_GENERATE, generate),
                                    entry(OSSL_FUNC_RAND_ENABLE_LOCKING, succeed),
                                    entry(OSSL_FUNC_RAND_LOCK, succeed),
                                    entry(OSSL_FUNC_RAND_UNLOCK, do_nothing),
                                    entry(OSSL_FUNC_RAND_GET_CTX_PARAMS, get_parameters),
                                    {}};
const OSSL_ALGORITHM kGenerators[] = {{"GETRANDOM", "provider=abreast", kGenerator}, {}};

const OSSL_ALGORITHM* find_algorithms(void*, int operation, int* no_caching) {
  *no_caching = 0;
  return operation == OSSL_OP_RAND ? kGenerators : nullptr;
}

const OSSL_DISPATCH kProvider[] = {entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, find_algorithms), {}};

}  // namespace
}  // namespace abreast::openssl

extern "C" int OSSL_provider_init(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*,
                                  const OSSL_DISPATCH** out, void** context) {
  *out = abreast::openssl::kProvider;
  *context = nullptr;
  return 1;
}
