// Two copies that run the same commands, one all in memory and one that goes cold before each. Any difference between
// them would be drift in a cluster, and stops the process.
#pragma once

#include "common/base/check.h"
#include "node/data/keyspace/upkeep.h"
#include "node/data/values/digest.h"
#include "testing/random_commands.h"
#include "testing/session.h"

namespace lockstep::testing {

class Twins {
 public:
  // Returns whether the command was accepted.
  bool step(Visitor<uint64_t(uint64_t bound)> choose) {
    const std::vector<Bytes> command = random_command(choose);
    hot_.now = cold_.now += static_cast<UnixMs>(choose(4) * 100);
    if (choose(8) == 0) sweep();
    const Bytes reply = hot_(command);
    if (reply != cold_(command) || hot_.fingerprint() != cold_.fingerprint())
      DIE("the copies differ after " + command[0]);
    CHECK(hot_.events.size() == cold_.events.size());
    return !reply.starts_with('-');
  }

  // Compares the whole state, and then sees that deleting every key leaves no record behind.
  void finish() {
    CHECK(hot_.catalog.encode() == cold_.catalog.encode());
    CHECK(digest_of(hot_) == digest_of(cold_));
    for (int database = 0; database < keyspace::kDatabasesMin; ++database) {
      hot_.database = database;
      CHECK(hot_({"EVAL", "for _, key in ipairs(redis.call('KEYS', '*')) do redis.call('DEL', key) end", "0"}) ==
            "nil");
    }
    hot_.sweep();
    hot_.transact([](keyspace::Context& context) {
      for (const keyspace::Contents& contents : context.catalog.databases) {
        CHECK(context.txn.size(contents.keys).records + context.txn.size(contents.pages).records + contents.deadlines ==
              0);
      }
    });
  }

 private:
  static Bytes digest_of(Session& session) {
    return values::digest(*session.checkpoint(), session.catalog, session.now).value();
  }
  void sweep() {
    hot_.sweep();
    cold_.sweep();
  }

  Session hot_;
  Session cold_{{.all_cold = true}};
};

}  // namespace lockstep::testing
