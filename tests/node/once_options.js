// The wrapper in clients/node takes ioredis's options and ways of calling, for a user who may use only some keys.
"use strict";

const assert = require("node:assert/strict");
const { Lockstep } = require("../../clients/node");
const { main, ports } = require("./common");

const calledBack = (start) => new Promise((resolve) => start((...results) => resolve(results)));

main(async () => {
  const connect = (options) => new Lockstep([`127.0.0.1:${ports[0]}`], { password: "root", ...options });
  const [admin, prefixed] = [connect(), connect({ keyPrefix: "game:" })];

  await prefixed.set("gold", 5);
  assert.deepEqual([await prefixed.get("gold"), await prefixed.call("STRICT", "GET", "gold")], ["5", "5"]);
  const guard = await prefixed.watch("gold");
  const once = prefixed.multi([["incr", "gold"]]);
  assert.deepEqual([await once.exec(), await once.exec()], [[[null, 6]], [[null, 6]]]);
  assert.equal(await guard.multi().del("gold").exec(), null);
  assert.deepEqual(await admin.keys("*"), ["game:gold"]);

  const game = connect({ username: "game", password: "pw" });
  assert.deepEqual([await game.get("game:gold"), await game.incr("game:gold")], ["6", 7]);

  assert.deepEqual(await calledBack((done) => admin.rpush("bag", "sword", done)), [null, 1]);
  assert.match((await calledBack((done) => admin.incr("bag", done)))[0].message, /WRONGTYPE/);
  assert.deepEqual(await calledBack((done) => admin.multi().rpush("bag", "potion", done).exec()), [null, 2]);
  assert.deepEqual(await calledBack((done) => admin.multi().llen("bag").exec(done)), [null, [[null, 2]]]);

  const many = Array.from({ length: 200000 }, (_, i) => i);
  assert.equal(await admin.rpush("many", many), many.length);
  assert.equal(await connect({ enableOfflineQueue: false }).get("game:gold"), "7");

  assert.throws(() => admin.multi().select(1), /would not follow/);
  await assert.rejects(connect({ db: 16 }).set("astray", 1), /DB index/);
  assert.equal(await admin.exists("astray"), 0);
});
