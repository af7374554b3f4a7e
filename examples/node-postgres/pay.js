// Posts the transfers on standard input ("from to amount"), each exactly once, with node-postgres.
const { randomUUID } = require("node:crypto");
const { createInterface } = require("node:readline");
const { setTimeout: sleep } = require("node:timers/promises");
const { Client, DatabaseError } = require("pg");

// node-postgres takes one host, so this goes through those of the URL itself.
const [, hosts, database] = process.env.DATABASE_URL.match(/\/\/([^/]+)\/(.+)/);
const urls = hosts.split(",").map((host) => `postgresql://${host}/${database}`);

async function connect() {
  const client = new Client({ connectionString: urls[0], connectionTimeoutMillis: 5000 });
  urls.push(urls.shift());
  client.on("error", () => {}); // the next query reports it
  await client.connect();
  return client;
}

async function post(client, key, source, destination, amount) {
  await client.query("BEGIN");
  const recorded = await client.query(
    "INSERT INTO transfers (key, source, destination, amount) VALUES ($1, $2, $3, $4) ON CONFLICT (key) DO NOTHING",
    [key, source, destination, amount],
  );
  if (recorded.rowCount === 1) { // or else an earlier try did commit
    // In the order of their ids, so that transfers don't deadlock.
    for (const change of [[source, `-${amount}`], [destination, amount]].sort(([a], [b]) => a - b)) {
      await client.query("UPDATE accounts SET balance = balance + $2 WHERE id = $1", change);
    }
  }
  await client.query("COMMIT");
}

async function main() {
  let client;
  for await (const line of createInterface({ input: process.stdin })) {
    const key = randomUUID();
    for (const deadline = Date.now() + 60_000; ; await sleep(50)) {
      try {
        client ??= await connect();
        await post(client, key, ...line.split(" "));
        break;
      } catch (error) {
        const passing = !(error instanceof DatabaseError) || /^(08|40|57P)/.test(error.code);
        if (!passing || Date.now() > deadline) throw error;
        await client?.end();
        client = undefined;
      }
    }
    console.log("posted", key);
  }
  await client?.end();
}

main();
