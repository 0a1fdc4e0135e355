// ioredis for Lockstep. Every write is numbered with ONCE, so it can be retried on another node and takes effect once.
//
//   const client = new Lockstep(["10.0.0.1:6379", "10.0.0.2:6379"]);
//   await client.incrby("gold", 5);
"use strict";

const { randomInt, randomUUID } = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");
const { Command, Redis } = require("ioredis");

const PASSING = /^(LOADING|CLUSTERDOWN|TRYAGAIN|NOTRUN|INDOUBT) /;
const USES_NO_NUMBER = /^(OOM|NOSCRIPT) /;
const USED = /^STALESEQ |already used for another command/;
const CONNECTION_STATE = /^(auth|consistency|discard|exec|hello|monitor|multi|quit|reset|select|(un)?watch|[ps]?(un)?subscribe)$/;
const WINDOW = 512; // half of the server's
const REPLY_MS = 6000; // a node that is alive answers sooner

// A cluster remembers each id for good, so all clients of this process with the same nodes and user share theirs.
const idsByCluster = new Map();

/** No node answered in time. A write has taken effect once or not at all. */
class GaveUp extends Error {}

function hangUp(redis) {
  redis.disconnect();
  redis.stream?.destroy();
}

/** One connection. ioredis never reconnects or resends on it: half of a resent transaction would run singly. */
class Link {
  #blocking = 0;
  #probing = null;
  signsOfLife = 0; // given while a command was blocked
  level = false; // whether its node is known to have all that the client has seen elsewhere

  constructor(address, options) {
    const [, host, port] = address.match(/^\[?(.*?)\]?:(\d+)$/);
    const fixed = { host, port: Number(port), protocol: 2, retryStrategy: null, enableReadyCheck: false, enableOfflineQueue: true };
    this.redis = new Redis({ connectTimeout: 2000, keepAlive: 5000, ...options, ...fixed });
    this.redis.on("error", (error) => (this.cause = error));
    this.flags = this.send([["COMMAND"]]).then(([table]) => {
      if (this.cause?.name === "ReplyError") throw this.cause; // ioredis goes on after a refused SELECT
      const rows = table.flatMap((row) => [row, ...row[9]]);
      return new Map(rows.map((row) => [String(row[0]), row[2].map(String)]));
    });
  }

  async send(commands, blocks = false) {
    let waiting = true;
    const timer = setTimeout(async () => {
      const alive = this.#blocking > 0 && (await (this.#probing ??= this.#probe()));
      this.signsOfLife += alive;
      if (waiting) alive ? timer.refresh() : this.close();
    }, REPLY_MS);
    this.#blocking += blocks;
    try {
      return await Promise.all(commands.map((words) => this.redis.callBuffer(words[0], words.slice(1))));
    } catch (error) {
      throw this.cause?.name === "ReplyError" ? this.cause : error; // such as a wrong password
    } finally {
      this.#blocking -= blocks;
      waiting = false;
      clearTimeout(timer);
    }
  }

  /** Whether the node answers on another connection, while this one is blocked. A refusal is a sign of life too. */
  async #probe() {
    const redis = this.redis.duplicate().on("error", () => {});
    const timer = setTimeout(() => hangUp(redis), REPLY_MS);
    try {
      return Boolean(await redis.ping());
    } catch (error) {
      return error.name === "ReplyError";
    } finally {
      this.#probing = null;
      clearTimeout(timer);
      hangUp(redis);
    }
  }

  close() {
    hangUp(this.redis);
  }
}

/** Gets a method for each of ioredis's commands, and a twin of it that returns Buffers. */
class Commands {
  constructor(keyPrefix) {
    this.keyPrefix = keyPrefix;
  }

  call(name, ...args) {
    return this.take(commandOf(name, args, { keyPrefix: this.keyPrefix, replyEncoding: "utf8" }));
  }

  callBuffer(name, ...args) {
    return this.take(commandOf(name, args, { keyPrefix: this.keyPrefix }));
  }
}

function takeCallback(args) {
  return typeof args.at(-1) === "function" ? args.pop() : undefined;
}

function withCallback(promise, callback) {
  if (callback) promise.then((value) => callback(null, value), callback);
  return promise;
}

function commandOf(name, args, options) {
  const callback = takeCallback(args);
  name = name.toLowerCase();
  args = args.flat();
  // ioredis does not know where the keys of STRICT are.
  if (name === "strict" && args.length > 0) args = wordsOf(commandOf(String(args[0]), args.slice(1), options));
  return new Command(name, args, options, callback);
}

for (const name of Redis.prototype.getBuiltinCommands()) {
  Commands.prototype[name] = function (...args) {
    return this.call(name, ...args);
  };
  Commands.prototype[`${name}Buffer`] = function (...args) {
    return this.callBuffer(name, ...args);
  };
}

// ioredis reshapes the arguments and replies of lower-case names only, and `command` does that already.
function wordsOf(command) {
  return [command.name.toUpperCase(), ...command.args];
}

function flagsOf(table, words) {
  const [name, second] = words.slice(0, 2).map((word) => String(word).toLowerCase());
  if (name === "strict" && second) return flagsOf(table, words.slice(1));
  return table.get(`${name}|${second}`) ?? table.get(name) ?? ["write"]; // it may be newer than the table
}

function refuseConnectionState({ name }) {
  if (CONNECTION_STATE.test(name)) throw new Error(`${name} would not follow the client to another node`);
}

function convert(command, reply) {
  command.resolve(reply);
  return command.promise;
}

/** Gathers commands. `exec` gives [error, reply] pairs as ioredis does, or null if a watched key has changed. */
class Transaction extends Commands {
  #commands = [];
  #run;
  #outcome;

  constructor(keyPrefix, run, commands = []) {
    super(keyPrefix);
    this.#run = run;
    for (const [name, ...args] of commands) this[name](...args);
  }

  take(command) {
    refuseConnectionState(command);
    if (this.#outcome) throw new Error("this transaction has been sent");
    this.#commands.push(command);
    return this;
  }

  exec(callback) {
    return withCallback((this.#outcome ??= this.#send()), callback);
  }

  async #send() {
    const replies = await this.#run(this.#commands.map(wordsOf));
    const pair = async (reply, i) => {
      const command = this.#commands[i];
      if (!(reply instanceof Error)) return [null, await convert(command, reply)];
      command.callback?.(reply);
      return [reply, null];
    };
    return replies && Promise.all(replies.map(pair));
  }
}

/**
 * A failed command is retried on the next node for `patience` milliseconds. Reads reflect this client's earlier writes,
 * also after it has moved. Commands that were not awaited one by one may change order when they are retried. Further
 * options go to ioredis.
 */
class Lockstep extends Commands {
  #nodes;
  #next;
  #patience;
  #options;
  #link = null;
  #ids;
  #closed = false;

  constructor(nodes, { patience = 30000, keyPrefix, ...options } = {}) {
    super(keyPrefix);
    this.#nodes = nodes;
    const cluster = JSON.stringify([options.username, ...[...nodes].sort()]);
    if (!idsByCluster.has(cluster)) idsByCluster.set(cluster, []);
    this.#ids = idsByCluster.get(cluster);
    this.#next = randomInt(nodes.length);
    this.#patience = patience;
    this.#options = options;
  }

  take(command) {
    this.#run(command).then(command.resolve, command.reject);
    return command.promise;
  }

  multi(commands) {
    return this.#transaction([], commands);
  }

  /** Gives an object whose `multi` starts a transaction guarded by these keys, on whichever node it ends up. */
  watch(...args) {
    const callback = takeCallback(args);
    const keys = commandOf("watch", args, { keyPrefix: this.keyPrefix }).args;
    const guard = ([point]) => ({ multi: (commands) => this.#transaction([["LOCKSTEP", "REWATCH", point, ...keys]], commands) });
    return withCallback(this.#retry((link) => link.send([["LOCKSTEP", "WATCH", ...keys], ["UNWATCH"]])).then(guard), callback);
  }

  disconnect() {
    this.#closed = true;
    this.#link?.close();
  }

  async #run(command) {
    refuseConnectionState(command);
    const words = wordsOf(command);
    return this.#numbered(async (link, table, number) => {
      const flags = flagsOf(table, words);
      const prefix = flags.includes("write") ? number() : link.level || command.name === "strict" ? [] : ["STRICT"];
      const [reply] = await link.send([[...prefix, ...words]], flags.includes("blocking"));
      link.level ||= flags.includes("readonly") && !flags.includes("write");
      return reply;
    });
  }

  #transaction(watches, given) {
    const attempt = (commands) => (link, _, number) => link.send([...watches, ["MULTI"], ...commands, [...number(), "EXEC"]]);
    return new Transaction(this.keyPrefix, async (commands) => (await this.#numbered(attempt(commands))).at(-1), given);
  }

  /** An id takes no new write while its oldest one is near falling out of the server's window. */
  #takeNumber() {
    let id = this.#ids.find(({ last, open }) => open.size === 0 || last - open.values().next().value < WINDOW);
    if (!id) this.#ids.push((id = { name: randomUUID(), last: 0, open: new Set() }));
    const sequence = ++id.last;
    id.open.add(sequence);
    return { words: ["ONCE", id.name, sequence], release: () => id.open.delete(sequence) };
  }

  /** `attempt` calls its third argument for the words that number a write. */
  async #numbered(attempt) {
    let taken;
    let sent = 0;
    const number = () => (sent++, (taken ??= this.#takeNumber()).words);
    const run = () => this.#retry((link, table) => attempt(link, table, number));
    try {
      return await run();
    } catch (error) {
      if (sent < 2 || !USES_NO_NUMBER.test(error.message) || (await this.#withdraw(taken.words))) throw error;
      return await run();
    } finally {
      taken?.release();
    }
  }

  /**
   * OOM and NOSCRIPT leave a number free for an earlier attempt that is still on its way. This uses it up, in either way
   * that the user is allowed, and returns false if it had been.
   */
  async #withdraw(number) {
    let cause;
    for (const nothing of [[["MULTI"], [...number, "EXEC"]], [[...number, "EVAL", "return", 0]]]) {
      try {
        await this.#retry((link) => link.send(nothing));
        return true;
      } catch (error) {
        if (error instanceof GaveUp) throw error;
        if (USED.test(error.message)) return false;
        cause = error;
      }
    }
    throw new GaveUp("a write was refused, but an earlier attempt of it may still take effect", { cause });
  }

  async #retry(attempt) {
    let deadline;
    for (let pause = 5; ; pause = Math.min(2 * pause, 250)) {
      if (this.#closed) throw new GaveUp("the client was disconnected");
      const link = (this.#link ??= new Link(this.#nodes[this.#next++ % this.#nodes.length], this.#options));
      const { signsOfLife } = link;
      try {
        return await attempt(link, await link.flags);
      } catch (error) {
        const final = error.name === "ReplyError" && !PASSING.test(error.message);
        if (final && (await link.flags.catch(() => null))) throw error;
        if (link === this.#link) this.#link = null;
        link.close();
        if (final) throw error;
        if (!deadline || link.signsOfLife > signsOfLife) deadline = Date.now() + this.#patience;
        if (Date.now() >= deadline) throw new GaveUp(`no node answered within ${this.#patience} ms`, { cause: error });
        await sleep(pause);
      }
    }
  }
}

module.exports = { GaveUp, Lockstep };
