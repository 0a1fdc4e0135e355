// A cache over a store in memory, on the simulator.
#pragma once

#include "common/base/check.h"
#include "node/storage/cache/txn.h"
#include "sim/world.h"
#include "testing/memory_store.h"

namespace lockstep::testing {

struct CacheRig {
  static constexpr cache::Space kSpace = 7;
  using Model = std::map<Bytes, Bytes>;

  CacheRig(uint64_t seed, size_t budget_bytes, View planted_bug = {})
      : world(seed),
        env((world.chaos().plant(planted_bug), world.add_machine("node").env())),
        store(env.loop, {.read_delay = 300us, .write_delay = 2ms}),
        cache(env, store, {}, [](const Status& cause) { DIE(message_of(cause)); }),
        txn(cache) {
    cache.set_budget(budget_bytes);
  }

  // Returns how often it had to wait.
  int transact(Visitor<void()> body, cache::WorkLimit limit = {}) { return transact(txn, body, limit); }
  int transact(cache::Txn& runner, Visitor<void()> body, cache::WorkLimit limit = {}) {
    cache::Hold hold(cache, [] {});
    hold.make_urgent();
    for (;;) {
      runner.begin(limit, &hold);
      try {
        body();
      } catch (const cache::OverWorkLimit&) {
        if (!runner.cold()) {
          runner.abort();
          throw;
        }
      }
      if (!runner.cold()) break;
      runner.abort_and_wait(hold);
      CHECK(world.run_until([&] { return !hold.waiting(); }, 1s));
    }
    runner.commit();
    return hold.waits();
  }
  void go_cold() {
    cache.write("", [] {});
    CHECK(world.run_until([&] { return cache.writes_under_way() == 0; }, 1s));
    cache.evict_all();
  }
  void put(View name, View value) {
    transact([&] { txn.find(kSpace, name).assign(value); });
    spill_if_due();
  }
  void spill_if_due() {
    if (!cache.wants_write()) return;
    cache.write(std::nullopt, [] {});
    world.run_for(3ms);
  }
  Bytes get(View name) {
    Bytes value;
    transact([&] { value = txn.find(kSpace, name).value(); });
    spill_if_due();
    return value;
  }

  // Makes the same random changes to the records and to the model, and checks each record that it meets.
  static void scramble(cache::Txn& txn, Model& model, Rng rng) {
    for (uint64_t left = 1 + rng.below(6); left > 0; --left) {
      const Bytes name = std::to_string(rng.below(300));
      cache::Record record = txn.find(kSpace, name);
      if (!txn.cold()) {
        CHECK(record.exists() == model.contains(name));
        CHECK(record.value() == (record.exists() ? model[name] : ""));
      }
      const cache::Txn::Savepoint savepoint = txn.mark();
      const std::optional<Bytes> before = model.contains(name) ? std::optional(model[name]) : std::nullopt;
      const Bytes text(rng.below(rng.chance(0.1) ? 3000 : 60), static_cast<char>('a' + rng.below(26)));
      const uint64_t choice = rng.below(5);
      const size_t offset = rng.below(before.value_or("").size() + 1);
      const size_t removed = rng.below(before.value_or("").size() - offset + 1);
      if (choice == 0) {
        record.erase();
        model.erase(name);
      } else if (choice == 1 || !before) {
        record.assign(text, "!");
        model[name] = text + "!";
      } else if (choice == 2) {
        record.splice(offset, removed, record.value().substr(0, 20));
        model[name].replace(offset, removed, before->substr(0, 20));
      } else {
        record.splice(offset, removed, text);
        model[name].replace(offset, removed, text);
      }
      if (rng.chance(0.2)) {
        txn.rollback(savepoint);
        model.erase(name);
        if (before) model[name] = *before;
      }
    }
  }

  sim::World world;
  io::Env& env;
  MemoryStore store;
  cache::Cache cache;
  cache::Txn txn;
};

}  // namespace lockstep::testing
