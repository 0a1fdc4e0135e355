// node-redis in cluster mode, at its defaults, reaches every key once the nodes have been restarted one at a time.
"use strict";

const { setTimeout: sleep } = require("node:timers/promises");
const { createCluster } = require("redis");
const { main, ports, startFaults } = require("./common");

const keys = Array.from({ length: 600 }, (_, i) => `key:${i}`);

main(async () => {
  const client = createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${ports[0]}` }] }).on("error", () => {});
  await client.connect();
  const readAll = () => Promise.all(keys.map((key) => client.exists(key)));
  await readAll();

  const faults = startFaults();
  for (let i = 0; !faults.over; i++) {
    client.exists(keys[i % keys.length]).catch(() => {});
    await sleep(2);
  }
  await readAll();
});
