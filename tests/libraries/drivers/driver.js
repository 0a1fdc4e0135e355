// The driver for ioredis, node-redis and GLIDE. ../README.md says what a driver does.
"use strict";

const { setTimeout: sleep } = require("node:timers/promises");

const [library, way, name, timeoutText, ...portTexts] = process.argv.slice(2);
const timeout = Number(timeoutText) || undefined;
const addresses = portTexts.map((port) => ({ host: "127.0.0.1", port: Number(port) }));
const password = process.env.PASSWORD;

const OWN = `${name}:own`;
const COUNTER = `{${name}}:counter`;
const SWAPS = `{${name}}:swaps`;
const INCREMENTS = [0, 1, 2, 3, 4].map((key) => `${name}:increments:${key}`);
const SCAN = { match: "scanned:*", count: 1000 };

class BrokenClient extends Error {}

const ignoreErrors = (client) => client.on("error", () => {});

/** The value that follows the counter's, after a moment in which another worker can get in between. */
async function nextValue(client) {
  const value = Number(await client.get(COUNTER)) + 1;
  await sleep(10);
  return String(value);
}

/** Sums over the nodes. `step` takes a node and a cursor, and gives the next cursor and some keys. */
async function countKeys(nodes, step) {
  let total = 0;
  for (const node of nodes) {
    const seen = new Set();
    let cursor = "0";
    do {
      let keys;
      [cursor, keys] = await step(node, cursor);
      keys.forEach((key) => seen.add(key));
    } while (String(cursor) !== "0");
    total += seen.size;
  }
  return total;
}

function ioredis({ Redis, Cluster }) {
  const options = { socketTimeout: timeout, password };
  const sentinelOptions = { sentinelCommandTimeout: timeout, sentinelPassword: password };
  const connectors = {
    cluster: () => new Cluster(addresses, { redisOptions: options }),
    sentinel: () => new Redis({ name: "lockstep", sentinels: addresses, ...sentinelOptions, ...options }),
  };
  const raiseErrors = (replies) => {
    for (const [error] of replies ?? []) if (error) throw error;
    return replies;
  };
  const endTimeoutAtClose = (client) =>
    client.on("close", () => {
      clearTimeout(client.socketTimeoutTimer);
      client.socketTimeoutTimer = undefined;
    });
  return {
    connect: () => ignoreErrors(endTimeoutAtClose(connectors[way]?.() ?? new Redis({ ...addresses[0], ...options }))),
    async swap(client, attempt) {
      await client.watch(COUNTER);
      const value = await nextValue(client);
      return raiseErrors(await client.multi().set(COUNTER, value).rpush(SWAPS, `${attempt}=${value}`).exec());
    },
    async pipeline(client, attempt) {
      raiseErrors(await client.pipeline(INCREMENTS.map((key) => ["hincrby", key, attempt, 1])).exec());
    },
    async scan(client) {
      await client.get(COUNTER); // Until it has connected, a cluster client knows no masters.
      const nodes = way === "cluster" ? client.nodes("master") : [client];
      return countKeys(nodes, (node, cursor) => node.scan(cursor, "MATCH", SCAN.match, "COUNT", SCAN.count));
    },
    publish: (client, message) => client.publish(name, message),
    listen: (client, hear) => client.on("message", (_, message) => hear(message)).subscribe(name),
  };
}

function nodeRedis({ createClient, createCluster, createSentinel }, slotOf) {
  // Its socket timeout counts idle time too, and by default ends the client for good.
  const timeouts = timeout && {
    pingInterval: timeout / 3,
    socket: { socketTimeout: timeout, reconnectStrategy: () => 200 },
  };
  const options = password ? { ...timeouts, password } : timeouts;
  const connectors = {
    cluster: () => createCluster({ rootNodes: addresses.map((socket) => ({ socket })), defaults: options }),
    sentinel: () =>
      createSentinel({
        name: "lockstep",
        sentinelRootNodes: addresses,
        nodeClientOptions: options,
        sentinelClientOptions: options,
      }),
  };
  const leases = new Map(); // A sentinel client takes tens of milliseconds to make a lease, so each is kept.
  async function swapOn(connection, reader, attempt) {
    await connection.watch(COUNTER);
    const value = await nextValue(reader);
    try {
      return await connection.multi().set(COUNTER, value).rPush(SWAPS, `${attempt}=${value}`).exec();
    } catch (error) {
      if (error.constructor.name === "WatchError") return null;
      throw error;
    }
  }
  return {
    async connect() {
      const socket = { ...options?.socket, ...addresses[0] };
      const client = connectors[way]?.() ?? createClient({ ...options, socket });
      await ignoreErrors(client).connect();
      return client;
    },
    async swap(client, attempt) {
      if (way === "sentinel") {
        if (!leases.has(client)) leases.set(client, await client.acquire());
        return swapOn(leases.get(client), leases.get(client), attempt);
      }
      if (client.watch) return swapOn(client, client, attempt);
      await client.get(COUNTER); // Only a command of the cluster client itself makes it ask for a new map.
      return swapOn(await client.nodeClient(client.slots[slotOf(COUNTER)].master), client, attempt);
    },
    pipeline: (client, attempt) => Promise.all(INCREMENTS.map((key) => client.hIncrBy(key, attempt, 1))),
    async scan(client) {
      await client.get(COUNTER);
      const nodes = way === "cluster" ? await Promise.all(client.masters.map(client.nodeClient, client)) : [client];
      return countKeys(nodes, async (node, at) => {
        const { cursor, keys } = await node.scan(at, { MATCH: SCAN.match, COUNT: SCAN.count });
        return [cursor, keys];
      });
    },
    publish: (client, message) => client.publish(name, message),
    listen: (client, hear) => client.subscribe(name, hear),
  };
}

function glide({ GlideClient, GlideClusterClient, Batch, ClusterBatch, ClusterScanCursor, Logger }) {
  const [Client, Commands] = way === "cluster" ? [GlideClusterClient, ClusterBatch] : [GlideClient, Batch];
  Logger.init("off");
  // If its connection breaks during a step of a cluster scan, none of that client's scans ever ends, with Valkey too.
  const withTimeout = (step) => Promise.race([step, sleep(3000).then(() => Promise.reject(new BrokenClient()))]);
  return {
    connect: () => Client.createClient({ addresses, requestTimeout: timeout, credentials: password && { password } }),
    async swap(client, attempt) {
      await client.watch([COUNTER]);
      const value = await nextValue(client);
      return client.exec(new Commands(true).set(COUNTER, value).rpush(SWAPS, [`${attempt}=${value}`]), true);
    },
    pipeline: (client, attempt) =>
      client.exec(
        INCREMENTS.reduce((batch, key) => batch.hincrBy(key, attempt, 1), new Commands(false)),
        true,
      ),
    async scan(client) {
      if (way !== "cluster") return countKeys([client], (node, cursor) => node.scan(cursor, SCAN));
      // This scan starts afresh on another node when the map changes, so it may repeat keys.
      const seen = new Set();
      for (let cursor = new ClusterScanCursor(), keys; !cursor.isFinished(); ) {
        [cursor, keys] = await withTimeout(client.scan(cursor, SCAN));
        keys.forEach((key) => seen.add(key));
      }
      return seen.size;
    },
    publish: (client, message) => client.publish(message, name),
    async listen(client, hear) {
      await client.subscribeLazy([name]);
      for (;;) hear((await client.getPubSubMessage()).message);
    },
  };
}

const slotOf = require("cluster-key-slot");
const jobs = {
  "ioredis-5": () => ioredis(require("ioredis")),
  "ioredis-6": () => ioredis(require("ioredis6")),
  "node-redis-4": () => nodeRedis(require("redis"), slotOf),
  "node-redis-5": () => nodeRedis(require("redis5"), slotOf),
  "node-redis-6": () => nodeRedis(require("redis6"), slotOf),
  "glide-2": () => glide(require("@valkey/valkey-glide")),
}[library]();

const describe = (error) => `${error.message || error.constructor.name}`.replace(/\s+/g, " ").slice(0, 100);

/** Each worker has a client of its own, since these libraries have one connection to a node. */
async function repeat(worker, pauseMs, job) {
  console.log(worker, 0, "started");
  let client;
  for (let number = 1; ; number++) {
    try {
      client ??= await jobs.connect();
      console.log(worker, number, await job(client, `${worker}-${number}`, number));
    } catch (error) {
      console.log(worker, number, "failed", describe(error));
      if (error instanceof BrokenClient) client = undefined;
      await sleep(50);
    }
    await sleep(2 * pauseMs * Math.random());
  }
}

process.on("unhandledRejection", (error) => console.log("publish 0 failed unhandled:", describe(error)));
for (const worker of [0, 1, 2, 3]) {
  repeat(`swap${worker}`, 10, async (client, attempt) => ((await jobs.swap(client, attempt)) ? "done" : "discarded"));
}
for (const worker of [0, 1]) {
  repeat(`pipeline${worker}`, 20, (client, attempt) => jobs.pipeline(client, attempt).then(() => "done"));
}
repeat("own", 20, async (client) => `done ${(await client.incr(OWN)) - Number(await client.get(OWN))}`);
repeat("scan", 200, async (client) => `done ${await jobs.scan(client)}`);
repeat("publish", 50, (client, _, number) => jobs.publish(client, String(number)).then(() => "done"));
repeat("listen", 0, async (client) => {
  await jobs.listen(client, (message) => console.log("listen", message, "done"));
  await new Promise(() => {});
});
