// With LD_PRELOAD, makes OpenSSL refuse every list of key exchange groups, as one does whose
// providers lack X25519.
#include <dlfcn.h>
#include <openssl/ssl.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] long SSL_CTX_ctrl(SSL_CTX* context, int command,
                                                            long number, void* pointer) {
  if (command == SSL_CTRL_SET_GROUPS_LIST) {
    return 0;
  }
  const auto original = reinterpret_cast<decltype(&SSL_CTX_ctrl)>(dlsym(RTLD_NEXT, "SSL_CTX_ctrl"));
  return original(context, command, number, pointer);
}
