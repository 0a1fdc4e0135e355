// ioredis for Lockstep. Every write is numbered with ONCE, so it can be retried on another node and takes effect once.
//
//   const client = new Lockstep(["10.0.0.1:6379", "10.0.0.2:6379"]);
//   await client.incrby("gold", 5);
"use strict";

const { randomInt, randomUUID } = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");
const { Command, Redis } = require("ioredis");

const PASSING = /^(LOADING|CLUSTERDOWN|TRYAGAIN|NOTRUN|INDOUBT|ERR max number of clients) /;
const NODES_MARK = "(connect again)"; // ends each of those on an ordered connection, unless a script has made it up
const RUNS_SCRIPT = /^(eval|fcall)/i;
const USES_NO_NUMBER = /^(OOM|NOSCRIPT|NOPERM) /;
const USED = /^STALESEQ |already used for another command/;
const CONNECTION_STATE = /^(auth|consistency|discard|exec|hello|monitor|multi|quit|reset|select|(un)?watch|[ps]?(un)?subscribe)$/;
const WINDOW = 512; // half of the server's
const REPLY_MS = 6000; // a node that is alive answers sooner, unless the command blocks or is a long read
const PAUSE_MS_MIN = 5; // before the next node is tried
const PAUSE_MS_MAX = 250;
const SHUT_OUT = "this user was turned away while a write was retried";
const MAY_STILL_RUN = "a write was refused, but an earlier attempt of it may still take effect";
const FIXED_OPTIONS = {
  protocol: 2,
  retryStrategy: null,
  reconnectOnError: null,
  enableReadyCheck: false,
  enableOfflineQueue: true,
  enableAutoPipelining: false, // it loses the name of a command that is sent by `callBuffer`
};

// A cluster remembers each id for good, so all clients of this process with the same nodes and user share theirs.
const idsByCluster = new Map();

/** No node answered in time. A write has taken effect once or not at all. */
class GaveUp extends Error {}

function parseAddress(address) {
  const [, host, port] = address.match(/^\[?(.*?)\]?:(\d+)$/) ?? [];
  if (!port) throw new Error(`${address} is not HOST:PORT`);
  return { host, port: Number(port) };
}

function hangUp(redis) {
  redis.disconnect();
  redis.stream?.destroy();
}

/** One connection. ioredis never reconnects or resends on it: half of a resent transaction would run singly. */
class Link {
  #unanswered = 0;
  #blocking = 0;
  #silence = null; // a timer, while something is unanswered
  #waiting = []; // calls, until it is ready
  #ready;
  #closed = false;
  #isOrdered = false; // its node runs nothing behind a command that has to be retried
  signsOfLife = 0; // given while a command was blocked
  oldestAnswered = Infinity; // the place of a call
  level = false; // whether its node is known to have all that the client has seen elsewhere

  constructor(address, options, pause) {
    this.#ready = this.#open(address, options, pause);
    const release = () => {
      for (const { resume } of this.#waiting.sort((one, other) => one.place - other.place)) resume();
      this.#waiting = null;
    };
    this.#ready.then(release, release);
  }

  async #open(address, options, pause) {
    if (pause > 0) await sleep(pause);
    if (this.#closed) throw new Error("Connection is closed.");
    this.redis = new Redis({ connectTimeout: 2000, keepAlive: 5000, ...options, ...FIXED_OPTIONS, ...address });
    this.redis.on("error", (error) => (this.cause = error));
    this.redis.on("connect", () => this.redis.stream.on("data", () => this.#silence?.refresh()));
    const [[table]] = await Promise.all([this.send([["COMMAND"]]), this.#askForOrder()]);
    if (this.cause?.name === "ReplyError") throw this.cause; // ioredis goes on after a refused SELECT
    const rows = table.flatMap((row) => [row, ...row[9]]);
    this.table = new Map(rows.map((row) => [String(row[0]), row[2].map(String)]));
  }

  async #askForOrder() {
    try {
      this.#isOrdered = String(await this.send([["CONSISTENCY", "ORDERED"]])) === "ORDERED";
    } catch (error) {
      if (!error.message.startsWith("ERR ")) throw error; // as a node before release 0.6.0 answers
    }
  }

  /** Whether this error is the command's own reply, which a retry would not change. */
  isFinal(error, runsScript) {
    if (error.name !== "ReplyError") return false;
    return !PASSING.test(error.message) || Boolean(runsScript && this.table && this.#isOrdered && !error.message.endsWith(NODES_MARK));
  }

  /** Waits until the call with this place may be sent. Those that wait together go on in the order of their places. */
  async turn(place) {
    await (this.#waiting && new Promise((resume) => this.#waiting.push({ place, resume })));
    await this.#ready;
  }

  async send(commands, blocks = false) {
    if (this.#unanswered++ === 0) this.#silence = setTimeout(() => this.#onSilence(), REPLY_MS);
    this.#blocking += blocks;
    try {
      return await Promise.all(commands.map((words) => this.redis.callBuffer(words[0], words.slice(1))));
    } catch (error) {
      throw this.cause?.name === "ReplyError" ? this.cause : error; // such as a wrong password
    } finally {
      this.#blocking -= blocks;
      if (--this.#unanswered === 0) {
        clearTimeout(this.#silence);
        this.#silence = null;
      }
    }
  }

  async #onSilence() {
    const timer = this.#silence;
    const alive = this.#blocking > 0 && (await this.#probe());
    this.signsOfLife += alive;
    if (timer === this.#silence) alive ? timer.refresh() : this.close();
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
      clearTimeout(timer);
      hangUp(redis);
    }
  }

  close() {
    if (this.redis && !this.#closed) hangUp(this.redis);
    this.#closed = true;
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
 * also after it has moved. Writes take effect in the order in which they were given. Further options go to ioredis.
 */
class Lockstep extends Commands {
  #nodes;
  #next;
  #patience;
  #options;
  #link = null;
  #pause = 0;
  #calls = 0;
  #ids;
  #closed = false;

  constructor(nodes, { patience = 30000, keyPrefix, ...options } = {}) {
    super(keyPrefix);
    this.#nodes = nodes.map(parseAddress);
    const cluster = JSON.stringify([options.username, ...[...nodes].sort()]);
    if (!idsByCluster.has(cluster)) idsByCluster.set(cluster, []);
    this.#ids = idsByCluster.get(cluster);
    this.#next = randomInt(nodes.length);
    this.#patience = patience;
    this.#options = options;
  }

  /** For one write or transaction that must run once for this key, whichever process sends it until that time. */
  once(key, untilMs) {
    const given = ["ONCE", "UNTIL", Number(untilMs), key, 1];
    const keyed = new Commands(this.keyPrefix);
    keyed.take = (command) => this.take(command, /^(script|function)$/.test(command.name) ? undefined : given);
    keyed.multi = (commands) => this.#transaction([], commands, given);
    return keyed;
  }

  take(command, given) {
    this.#run(command, given).then(command.resolve, command.reject);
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

  async #run(command, given) {
    refuseConnectionState(command);
    const words = wordsOf(command);
    const start = performance.now();
    return this.#numbered(async (link, number) => {
      const flags = flagsOf(link.table, words);
      // A read can take any time. But its first silence may be the connection's alone, which a new one mends.
      const mayBeLong = !flags.includes("write") && performance.now() - start >= REPLY_MS;
      const prefix = flags.includes("write") ? number() : link.level || command.name === "strict" ? [] : ["STRICT"];
      const [reply] = await link.send([[...prefix, ...words]], mayBeLong || flags.includes("blocking"));
      link.level ||= flags.includes("readonly") && !flags.includes("write");
      return reply;
    }, RUNS_SCRIPT.test(words[command.name === "strict" ? 1 : 0]), given);
  }

  #transaction(watches, queued, given) {
    const attempt = (commands) => (link, number) => link.send([...watches, ["MULTI"], ...commands, [...number(), "EXEC"]]);
    return new Transaction(this.keyPrefix, async (commands) => (await this.#numbered(attempt(commands), false, given)).at(-1), queued);
  }

  /** An id takes no new write while its oldest one is near falling out of the server's window. */
  #takeNumber() {
    let id = this.#ids.find(({ last, open }) => open.size === 0 || last - open.values().next().value < WINDOW);
    if (!id) this.#ids.push((id = { name: randomUUID(), last: 0, open: new Set() }));
    const sequence = ++id.last;
    id.open.add(sequence);
    return { words: ["ONCE", id.name, sequence], release: () => id.open.delete(sequence) };
  }

  /** `attempt` calls its second argument for the words that number a write, which may be `given`. */
  async #numbered(attempt, runsScript, given) {
    let taken = given && { words: given, release() {} };
    let sent = 0;
    const number = () => (sent++, (taken ??= this.#takeNumber()).words);
    const run = () => this.#retry((link) => attempt(link, number), () => sent > 0, runsScript);
    try {
      return await run();
    } catch (error) {
      if (sent < 2 || !USES_NO_NUMBER.test(error.message)) throw error;
      if (given) throw new GaveUp(MAY_STILL_RUN, { cause: error }); // its sender will use it again
      if (await this.#withdraw(taken.words)) throw error;
      return await run().catch((cause) => {
        throw /^NOPERM /.test(cause.message) ? new GaveUp(SHUT_OUT, { cause }) : cause;
      });
    } finally {
      taken?.release();
    }
  }

  /**
   * Some refusals leave a number free for an earlier attempt that is still on its way. This uses it up, in either way
   * that the user is allowed, and returns false if it had been.
   */
  async #withdraw(number) {
    let cause;
    for (const nothing of [[["MULTI"], [...number, "EXEC"]], [[...number, "EVAL", "return", 0]]]) {
      try {
        await this.#retry((link) => link.send(nothing), () => true);
        return true;
      } catch (error) {
        if (error instanceof GaveUp) throw error;
        if (USED.test(error.message)) return false;
        cause = error;
      }
    }
    throw new GaveUp(MAY_STILL_RUN, { cause });
  }

  /** While `isInDoubt`, an error from logging in would pass for the write's own, and so for proof that it has not run. */
  async #retry(attempt, isInDoubt = () => false, runsScript = false) {
    const place = this.#calls++;
    for (let deadline; ; ) {
      if (this.#closed) throw new GaveUp("the client was disconnected");
      const link = (this.#link ??= new Link(this.#nodes[this.#next++ % this.#nodes.length], this.#options, this.#pause));
      const { signsOfLife } = link;
      try {
        await link.turn(place);
        const reply = await attempt(link);
        link.oldestAnswered = Math.min(link.oldestAnswered, place);
        return reply;
      } catch (error) {
        const final = link.isFinal(error, runsScript);
        if (final && link.table) {
          link.oldestAnswered = Math.min(link.oldestAnswered, place);
          throw error;
        }
        const madeHeadway = link.oldestAnswered < place || link.signsOfLife > signsOfLife;
        this.#leave(link, madeHeadway);
        if (final) throw isInDoubt() ? new GaveUp(SHUT_OUT, { cause: error }) : error;
        if (!deadline || madeHeadway) deadline = Date.now() + this.#patience;
        if (Date.now() >= deadline) throw new GaveUp(`no node answered within ${this.#patience} ms`, { cause: error });
      }
    }
  }

  #leave(link, madeHeadway) {
    link.close();
    if (link !== this.#link) return;
    this.#link = null;
    this.#pause = madeHeadway ? PAUSE_MS_MIN : Math.min(Math.max(2 * this.#pause, PAUSE_MS_MIN), PAUSE_MS_MAX);
  }
}

module.exports = { GaveUp, Lockstep };
