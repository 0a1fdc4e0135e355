// ioredis, at its defaults, rebuilds a board of a million in one pipeline, and gets no error.
"use strict";

const assert = require("node:assert/strict");
const { connect, main, ports } = require("./common");

const PLAYERS = 1_000_000;
const BATCH = 1000;

main(async () => {
  const client = connect({ port: ports[0] });
  const pipeline = client.pipeline();
  // The scores come in no order, as they would from a table of players.
  const scored = (player) => [(player * 7919) % 1_000_003, `p${player}`];
  for (let first = 0; first < PLAYERS; first += BATCH) {
    pipeline.zadd("board:new", Array.from({ length: BATCH }, (_, i) => scored(first + i)).flat());
  }
  const wrong = (await pipeline.exec()).filter(([, added]) => added !== BATCH);
  assert.equal(wrong.length, 0, `${wrong.length} replies are wrong, the first: ${wrong[0]}`);
  await client.rename("board:new", "board");
  assert.equal(await connect({ port: ports[1] }).call("STRICT", "ZCARD", "board"), PLAYERS);
});
