// Uses the Redis port through node-redis. RedisPortIT runs it as: node_redis.js PORT
const assert = require("node:assert/strict");
const { createClient } = require("redis");

async function main(port) {
  const client = createClient({ url: `redis://127.0.0.1:${port}` });
  await client.connect();

  const hello = await client.hello();
  // Later releases leave a reply of protocol 2 as a flat list.
  const fields = Array.isArray(hello) ? { id: hello[7], mode: hello[9] } : hello;
  assert.equal(fields.id, await client.clientId());
  assert.equal(fields.mode, "standalone");

  const get = (await client.command()).find((each) => each.name === "get");
  assert.deepEqual([get.arity, get.firstKeyIndex, [...get.categories]], [2, 1, ["@read"]]);
  assert.equal((await client.commandInfo(["set"]))[0].arity, -3);

  const key = `node-redis-${fields.id}`;
  assert.deepEqual(await client.multi().incr(key).incrBy(key, 4).exec(), [1, 5]);
  await client.quit();
}

main(process.argv[2]);
