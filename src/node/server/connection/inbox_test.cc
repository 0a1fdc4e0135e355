#include "node/server/connection/inbox.h"

#include <gtest/gtest.h>
#include <malloc.h>

namespace lockstep::server {
namespace {

TEST(Inbox, AShortStartOfARequestTakesLittleMoreThanIsCounted) {
  const Bytes chunk(kKiB, 'v');
  for (const size_t request_bytes : {3 * kKiB, 15 * kKiB, 200 * kKiB, 10 * kMiB}) {
    Inbox inbox;
    while (inbox.received() < std::min(request_bytes, Inbox::kChunkBytes)) {
      inbox.add(chunk, request_bytes);
      inbox.keep(request_bytes);
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
      ASSERT_LE(malloc_usable_size(const_cast<char*>(inbox.rest().data())), 3 * inbox.held_bytes()) << request_bytes;
    }
  }
}

}  // namespace
}  // namespace lockstep::server
