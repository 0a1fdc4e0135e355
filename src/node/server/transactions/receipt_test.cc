#include "node/server/transactions/receipt.h"

#include <gtest/gtest.h>

#include "testing/slow_socket.h"

namespace lockstep::server {
namespace {

TEST(Receipt, DoesNotComeBeforeTheLastByteOfAReplyThatTlsHadYetToWrap) {
  constexpr size_t kRecordOverhead = 22;
  testing::SlowSocket socket;
  socket.output() += "*1\r\n:1\r\n";
  const Receipt receipt(socket, socket.written());
  socket.output() += Bytes(kRecordOverhead, 't');
  for (; socket.unsent() > 0; ++socket.bytes_max, socket.flush())
    EXPECT_FALSE(receipt.has_come(socket, socket.written())) << socket.sent();
  EXPECT_TRUE(receipt.has_come(socket, socket.written()));
}

TEST(Receipt, ComesOnAConnectionThatAlwaysHasMoreToSend) {
  testing::SlowSocket socket;
  socket.output() += "*1\r\n:1\r\n";
  const Receipt receipt(socket, socket.written());
  socket.output() += Bytes(8 * kKiB, 'x');
  socket.bytes_max = 4 * kKiB;
  socket.flush();
  EXPECT_TRUE(receipt.has_come(socket, socket.written()));
}

}  // namespace
}  // namespace lockstep::server
