// The wrapper in clients/node gets the reply to a read that takes longer than a node may be silent.
"use strict";

const assert = require("node:assert/strict");
const { once } = require("node:events");
const net = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");
const { Lockstep } = require("../../clients/node");
const { main, ports } = require("./common");

async function passOn(client) {
  const node = net.connect(ports[0], "127.0.0.1").on("error", () => {});
  node.pipe(client);
  for await (const data of client) {
    if (data.includes("KEYS")) await sleep(6500);
    node.write(data);
  }
}

main(async () => {
  const slow = net.createServer((client) => passOn(client.on("error", () => {})).catch(() => {}));
  await once(slow.listen(0, "127.0.0.1"), "listening");
  const client = new Lockstep([`127.0.0.1:${slow.address().port}`], { patience: 3000 });
  assert.deepEqual(await Promise.all([client.keys("guild:*"), client.incr("gold")]), [[], 1]);
});
