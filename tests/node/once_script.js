// Runs a script through the wrapper in clients/node, and sends its source if the cluster does not have it.
"use strict";

const { createHash } = require("node:crypto");
const { Lockstep } = require("../../clients/node");
const { main, ports } = require("./common");

const EARN = "return redis.call('INCR', 'gold')";

main(async () => {
  const client = new Lockstep([`127.0.0.1:${ports[0]}`], { password: "pw" });
  await client.evalsha(createHash("sha1").update(EARN).digest("hex"), 0).catch((error) => {
    if (!error.message.startsWith("NOSCRIPT")) throw error;
    return client.eval(EARN, 0);
  });
});
