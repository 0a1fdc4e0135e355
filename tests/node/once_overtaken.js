// Pushes numbers without awaiting them, and hears no reply until its input ends.
"use strict";

const { once } = require("node:events");
const net = require("node:net");
const { Lockstep } = require("../../clients/node");

async function main() {
  let node;
  const proxy = net.createServer((client) => {
    const socket = (node = net.connect(Number(process.argv[2]), "127.0.0.1"));
    for (const [from, to] of [[client, socket], [socket, client]]) {
      from.on("data", (data) => to.write(data)).on("error", () => {}).on("close", () => to.destroy());
    }
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const db = new Lockstep([`127.0.0.1:${proxy.address().port}`]);
  const calls = [await db.rpush("events", 0)];
  const held = node.pause();
  const timer = setInterval(() => {
    for (let i = 0; i < 10; i++) calls.push(db.rpush("events", calls.length));
  }, 10);
  console.log("ready");
  await once(process.stdin.resume(), "end");
  clearInterval(timer);
  held.resume();
  await Promise.all(calls);
  db.disconnect();
  proxy.close();
}

main();
