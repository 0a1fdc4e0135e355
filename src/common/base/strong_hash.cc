// The replacement for these calls looks its algorithm up each time, which costs more than hashing a command.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "common/base/strong_hash.h"

namespace lockstep {

StrongHasher::StrongHasher() { SHA256_Init(&state_); }

StrongHasher& StrongHasher::add(uint64_t number) {
  SHA256_Update(&state_, &number, sizeof number);
  return *this;
}

StrongHasher& StrongHasher::add(View bytes) {
  add(bytes.size());
  SHA256_Update(&state_, bytes.data(), bytes.size());
  return *this;
}

StrongHash StrongHasher::finish() {
  std::array<uint64_t, SHA256_DIGEST_LENGTH / sizeof(uint64_t)> sum{};
  SHA256_Final(reinterpret_cast<unsigned char*>(sum.data()), &state_);
  return {sum[0], sum[1]};
}

}  // namespace lockstep
