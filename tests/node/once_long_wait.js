// A blocking command of the wrapper in clients/node outlasts one lost connection after another.
"use strict";

const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const { Lockstep } = require("../../clients/node");
const { connect, main, ports } = require("./common");

main(async () => {
  const popped = new Lockstep([`127.0.0.1:${ports[0]}`], { patience: 5000 }).blpop("jobs", 100);
  const admin = connect({ port: ports[0] });
  const figure = async (name) => Number((await admin.info()).match(`\\b${name}:(\\d+)`)[1]);
  for (const isProbed of [false, true]) {
    while ((await figure("blocked_clients")) === 0) await sleep(10);
    const connections = await figure("total_connections_received");
    while (isProbed && (await figure("total_connections_received")) === connections) await sleep(10);
    while ((await figure("connected_clients")) > 2) await sleep(10);
    await admin.client("KILL", "TYPE", "normal");
  }
  await admin.rpush("jobs", "one");
  assert.deepEqual(await popped, ["jobs", "one"]);
});
