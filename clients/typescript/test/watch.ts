/** ENDPOINTS PREFIX...: prints each watch's rows after every update, for tests/end-to-end/test_watches.py. */

import { connect } from "../src/index.js";

const [endpoints = "", ...prefixes] = process.argv.slice(2);
const client = await connect(endpoints);

async function follow(prefix: string): Promise<void> {
  const view = new Map<string, string>();
  for await (const { epoch, fresh, stale, rows, deleted } of client.watch(prefix)) {
    if (fresh) view.clear();
    for (const { key, value } of rows) view.set(key.toString(), value.toString());
    for (const key of deleted) view.delete(key.toString());
    console.log(JSON.stringify({ prefix, epoch, fresh, stale, view: Object.fromEntries(view) }));
  }
}

await Promise.all(prefixes.map(follow));
