// Unmodified clients and libraries on a healthy cluster.
"use strict";

const assert = require("node:assert/strict");
const { once } = require("node:events");
const { Queue, Worker } = require("bullmq");
const { RedisStore } = require("connect-redis");
const { Redis } = require("ioredis");
const { RateLimiterRedis } = require("rate-limiter-flexible");
const { createClient } = require("redis");
const { main, ports } = require("./common");

const count = (n) => Array.from({ length: n }, (_, i) => i + 1);

async function ioredis() {
  const [client, subscriber] = ports.map((port) => new Redis(port, { db: 3 }));
  const replies = await Promise.all(count(2000).flatMap(() => [client.incr("n"), client.get("n")]));
  assert.deepEqual(replies, count(2000).flatMap((i) => [i, String(i)]));
  assert.deepEqual(await client.multi().hset("h", { a: 1 }).hgetall("h").exec(), [[null, 1], [null, { a: "1" }]]);
  client.defineCommand("double", { numberOfKeys: 1, lua: "return 2 * redis.call('GET', KEYS[1])" });
  assert.equal(await client.double("n"), 4000);
  await subscriber.subscribe("chat");
  const [message] = await Promise.all([once(subscriber, "message"), client.publish("chat", "hello")]);
  assert.deepEqual(message, ["chat", "hello"]);
}

async function nodeRedis() {
  const client = await createClient({ url: `redis://127.0.0.1:${ports[0]}` }).connect();
  assert.deepEqual(await client.multi().zAdd("z", { score: 1.5, value: "a" }).zScore("z", "a").exec(), [1, 1.5]);
  const store = new RedisStore({ client });
  await store.set("sid", { cookie: {}, user: "ann" });
  await store.touch("sid", { cookie: {} });
  assert.equal((await store.get("sid")).user, "ann");
  await store.destroy("sid");
  assert.equal(await store.get("sid"), null);
}

async function rateLimiter() {
  const limiters = ports.map((port) => new RateLimiterRedis({ storeClient: new Redis(port), points: 25, duration: 600 }));
  const tries = await Promise.allSettled(count(90).map((i) => limiters[i % ports.length].consume("ann")));
  assert.equal(tries.filter(({ status }) => status === "fulfilled").length, 25);
}

async function workersOfAllNodes() {
  const at = (port) => ({ connection: { host: "127.0.0.1", port } });
  await Promise.all(ports.map((port) => new Worker("mail", async () => {}, at(port)).waitUntilReady()));
  assert.equal((await new Queue("mail", at(ports[0])).getWorkers()).length, ports.length);
}

main(async () => {
  for (const test of [ioredis, nodeRedis, rateLimiter, workersOfAllNodes]) await test();
});
