#include "common/base/hash.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace lockstep {
namespace {

TEST(Hash, IsTheSameWithAndWithoutWideInstructions) {
  Rng rng(1);
  Bytes bytes(5000, '\0');
  for (char& byte : bytes) byte = static_cast<char>(rng());
  for (View rest = bytes; !rest.empty(); rest.remove_prefix(1)) {
    ASSERT_EQ(hash64(rest), XXH3_64bits(rest.data(), rest.size())) << rest.size();
  }
}

}  // namespace
}  // namespace lockstep
