// Libraries in cluster mode, at their defaults, leave a node that has gone and always see their own writes.
"use strict";

const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const { Cluster } = require("ioredis");
const { createCluster } = require("redis");
const { main, ports, startFaults } = require("./common");

const PLAYERS = 20;
const KEYS = 30;

/** One player writes and reads back each of its keys. Returns how many commands failed. */
async function play(client, name, value) {
  let failed = 0;
  for (let i = 0; i < KEYS; i++) {
    const key = `${name}:${i}`;
    const seen = await client.set(key, String(value)).then(() => client.get(key)).catch(() => void failed++);
    assert.ok(seen === undefined || seen === String(value), `${key} was set to ${value}, and reads ${seen}`);
    await client.exists(key).catch(() => failed++);
    await sleep(20 * Math.random());
  }
  return failed;
}

main(async () => {
  const nodeRedis = createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${ports[0]}` }] }).on("error", () => {});
  await nodeRedis.connect();
  const ioredis = new Cluster([{ host: "127.0.0.1", port: ports[0] }]).on("error", () => {});
  const players = Object.entries({ nodeRedis, ioredis }).flatMap(([library, client]) =>
    Array.from({ length: PLAYERS }, (_, i) => (value) => play(client, `${library}:${i}`, value)),
  );
  await Promise.all(players.map((player) => player(0)));

  // New visitors keep coming. If all of node-redis's requests waited for the dead node, no other could answer MOVED.
  let visitors = 0;
  setInterval(() => nodeRedis.exists(`visitor:${visitors++}`).catch(() => {}), 10);

  const faults = startFaults();
  await Promise.all(
    players.map(async (player) => {
      let value = 1;
      while (!faults.over) await player(value++);
      assert.equal(await player(value), 0);
    }),
  );
});
