#include "log/feed/roster.h"

#include <gtest/gtest.h>

#include "log/raft/membership.h"

namespace lockstep::feed {
namespace {

bool observe(Roster& roster, Position position, const raft::Control& control) {
  const Bytes bytes = serialize(control);
  return roster.observe({.position = position, .control = bytes});
}

TEST(Roster, AcceptsEachNumberOnceAndInOrder) {
  Roster roster;
  EXPECT_TRUE(observe(roster, 5, raft::Join{"a", 1, serialize(Member{.disk_bytes = 7})}));
  EXPECT_EQ(roster.seats().at(5).member.disk_bytes, 7);
  EXPECT_FALSE(roster.accept({5, 2}));
  EXPECT_TRUE(roster.accept({5, 1}));
  roster = *Roster::decode(roster.encode());
  EXPECT_EQ(roster.bookmark().stamp.position, 5);
  EXPECT_FALSE(roster.accept({5, 1}));
  EXPECT_TRUE(roster.accept({5, 2}));
}

TEST(Roster, ARestartARemovalAndARebuildEachEndAnIncarnation) {
  Roster roster;
  observe(roster, 1, raft::Join{"a"});
  observe(roster, 2, raft::Join{"b"});
  observe(roster, 3, raft::Join{"a"});
  EXPECT_FALSE(roster.accept({1, 1}));
  EXPECT_TRUE(observe(roster, 4, raft::Remove{"b"}));
  EXPECT_FALSE(roster.accept({2, 1}));
  EXPECT_FALSE(observe(roster, 5, raft::Admit{4}));
  EXPECT_TRUE(roster.accept({3, 1}));
  EXPECT_TRUE(observe(roster, 6, raft::Rebuild{}));
  EXPECT_FALSE(roster.accept({3, 2}));
}

TEST(Roster, RefusesACutEncoding) {
  Roster roster;
  observe(roster, 1, raft::Join{"a"});
  const Bytes bytes = roster.encode();
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(Roster::decode(bytes.substr(0, size)).ok());
}

}  // namespace
}  // namespace lockstep::feed
