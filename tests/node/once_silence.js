// The wrapper in clients/node waits as long as a blocking command asks, but not on a node that has gone silent.
"use strict";

const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const { Lockstep } = require("../../clients/node");
const { main, ports, startFaults } = require("./common");

main(async () => {
  const client = new Lockstep(ports.map((port) => `127.0.0.1:${port}`));
  assert.equal(await client.blpop("nothing", 7), null);
  await client.set("port", (await client.info("server")).match(/tcp_port:(\d+)/)[1]);
  for (const faults = startFaults(); !faults.over; ) await sleep(10);
  assert.deepEqual(await Promise.all([client.xread("STREAMS", "events", "0"), client.incr("gold")]), [null, 1]);
});
