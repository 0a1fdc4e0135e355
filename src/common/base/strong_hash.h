// For what has to be told apart even if a client tries to make two things look alike: the first half of a SHA-256.
#pragma once

#include <openssl/sha.h>

#include <array>

#include "common/base/bytes.h"

namespace lockstep {

using StrongHash = std::array<uint64_t, 2>;

// Of a list of numbers and strings.
class StrongHasher {
 public:
  StrongHasher();
  StrongHasher& add(uint64_t number);
  StrongHasher& add(View bytes);  // behind its length
  StrongHash finish();

 private:
  SHA256_CTX state_{};
};

}  // namespace lockstep
