#include "common/io/linux/tcp.h"

#include <gmock/gmock.h>

namespace lockstep::io {
namespace {

// A port of this test's own, which takes no connections until it is told to listen.
struct Port {
  Port() : descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const SocketAddress any = resolve({"127.0.0.1", 0}, Lookup::kNumbersOnly)->front();
    EXPECT_EQ(bind(*descriptor, any.get(), any.length), 0);
    address = SocketAddress::local_of(*descriptor);
  }

  Descriptor descriptor;
  SocketAddress address;
};

Bytes reached_among(std::initializer_list<SocketAddress> addresses) {
  const Result<Descriptor> connection = connect_to_any(addresses, [] { return true; });
  if (!connection.ok()) return Bytes(message_of(connection.status()));
  SocketAddress peer;
  EXPECT_EQ(getpeername(**connection, peer.get(), &peer.length), 0);
  return peer.text();
}

TEST(Tcp, EveryAddressOfANameIsTried) {
  const Port refusing;
  const Port silent;  // its backlog is full
  const Port open;
  ASSERT_EQ(listen(*silent.descriptor, 0), 0);
  ASSERT_EQ(listen(*open.descriptor, 8), 0);
  const Result<Descriptor> filler = connect_to_any(std::array{silent.address, refusing.address}, [] { return true; });
  ASSERT_TRUE(filler.ok());

  EXPECT_EQ(reached_among({refusing.address, silent.address, open.address}), open.address.text());
  EXPECT_THAT(reached_among({refusing.address, refusing.address}), ::testing::HasSubstr("refused"));
}

}  // namespace
}  // namespace lockstep::io
