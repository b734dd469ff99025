import assert from "node:assert/strict";
import { request } from "node:http";
import { after, before, test } from "node:test";
import { newPage, startBrowser, startCluster } from "./stage.js";

let browser, cluster;
before(async () => {
  browser = await startBrowser();
  cluster = await startCluster("--demo");
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

test("a node serves the console by itself, with a look-up and without the demo's buttons", async () => {
  const { page, shows, errors, origins } = await newPage(browser);
  cluster.run("put", "k", "v", "--id", "{k}order/1");
  await page.goto(`http://${cluster.node}/`);
  await shows("#identity", "9 of 9 nodes serving");
  await shows("#hashes", "2 of 2");
  await shows("#partitions-margin", "each survives 2 more failures");

  for (const [id, finding] of [["{k}order/1", /^committed at epoch/], ["never sent", "No record"]]) {
    await page.fill("#request-id", id);
    await page.press("#request-id", "Enter");
    await shows("#found", finding);
  }
  await page.click("#partitions [data-name=rep-1-2]");
  await shows("#selected", "rep-1-2");
  assert.ok((await page.isHidden("#drop")) && (await page.isHidden("[data-action=kill]")));
  assert.equal((await fetch(`http://${cluster.node}/demo/nodes/rep-1-2/kill`, { method: "POST" })).status, 404);
  assert.deepEqual([errors, [...origins]], [[], [`http://${cluster.node}`]]);
  await page.close();
});

test("in the demo a drop shows as a hot key, and nodes are paused, killed and brought back", async () => {
  const { page, shows, errors, photograph } = await newPage(browser);
  const tell = async (name, action, state) => {
    await page.locator(`[data-name=${name}]`).last().click();
    await page.click(`[data-action=${action}]`);
    await shows(`[data-name=${name}].${state}`);
  };
  await page.goto(cluster.console);
  // Its set-up outlasts the page's patience with an overview.
  const replicas = JSON.parse(cluster.run("status", "--json")).nodes.filter(({ role }) => role === "replica");
  replicas.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  await page.click("#drop");
  await page.waitForTimeout(3500);
  replicas.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
  await shows("#hot-keys", "{drop:sword");
  await shows("#procedures", ".claim");
  await shows("#committed", /[1-9]/);
  await page.click("#look-up button");
  await shows("#found", /^committed/);

  await tell("rep-0-1", "kill", "unreachable");
  await shows("#partitions-margin", "partition 0: survives 1 more failure");
  await tell("seq-0-0", "pause", "unreachable");
  await shows("#lanes-margin", "the next failure stops it");
  await shows("#health", "degraded");
  await photograph("demo");

  await tell("seq-0-0", "resume", "serving");
  await tell("rep-0-1", "restart", "serving");
  await shows("#identity", "9 of 9 nodes serving");
  cluster.run("verify");
  assert.deepEqual(errors, []);
  await page.close();
});

test("a page opens with the traffic before it, and shows the build, the backup and a move", async (t) => {
  const own = await startCluster();
  t.after(own.stop);
  const { page, shows, errors } = await newPage(browser);
  own.run("bench", "--players", "1000", "--rate", "200", "--warmup", "0", "--seconds", "4", "--filler-bytes", "40000");
  const { history } = await (await fetch(`http://${own.node}/v1/overview`)).json();
  assert.ok(history.some(({ seconds, committed, p99_ms }) => seconds < -1 && committed > 0 && p99_ms > 0));

  await page.goto(`http://${own.node}/`);
  await shows("#throughput .area.good");
  await shows("#identity", /build \d/);
  await shows("#backup", "None.");
  own.run("backup", "--to", `${own.dir}/backup`);
  await shows("#backup", /s behind/);

  // A move to a partition that is paused lasts long enough to be seen.
  const paused = JSON.parse(own.run("status", "--json")).nodes.filter(({ partition }) => partition === 0);
  const resize = own.start("resize", "--dir", own.dir, "--partitions", "1");
  while (!(await (await fetch(`http://${own.node}/v1/status`)).json()).moves.length) assert.equal(resize.exitCode, null);
  paused.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  await shows("#moves", "slots from partition 1 to 0").finally(() => {
    paused.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
    resize.kill("SIGKILL");
  });
  assert.deepEqual(errors, []);
  await page.close();
});

test("a page from elsewhere cannot press the demo's buttons", async () => {
  const kill = (headers) =>
    new Promise((resolve) => {
      const options = { method: "POST", headers, agent: false };
      request(`${cluster.console}demo/nodes/rep-0-0/kill`, options, (reply) => resolve(reply.resume().statusCode)).end();
    });
  const rebound = `evil.example:${new URL(cluster.console).port}`;
  assert.equal(await kill({ origin: "http://evil.example" }), 403);
  assert.equal(await kill({ origin: `http://${rebound}`, host: rebound }), 403);
});

test("a secure cluster shows nothing without a token, and a revoked viewer takes no other with it", async (t) => {
  const secure = await startCluster("--secure");
  t.after(secure.stop);
  const signIn = async (name) => {
    const token = secure.run("token", "create", name, "--role", "read-only").trim();
    const viewer = await newPage(browser);
    await viewer.page.goto(`https://${secure.node}/`);
    await viewer.shows("#health", "signed out");
    assert.ok(await viewer.page.isHidden("main"));
    await viewer.page.fill("#token", token);
    await viewer.page.press("#token", "Enter");
    await viewer.shows("#identity", "9 of 9 nodes serving");
    return viewer;
  };
  const [first, second] = [await signIn("first"), await signIn("second")];
  secure.run("token", "revoke", "first");
  await first.shows("#health", "signed out");
  for (let round = 0; round < 2; round++) await second.page.waitForResponse("**/v1/overview");
  await second.shows("#identity", "9 of 9 nodes serving");
  assert.deepEqual([first.errors, second.errors], [[], []]);
  await Promise.all([first.page.close(), second.page.close()]);
});

/** A real overview, grown to 10 lanes and 200 partitions, on a bad day. */
function fleetLike(overview) {
  const grow = (group, prefix, length) =>
    Array.from({ length }, (_, number) => ({
      ...group,
      number,
      per_second: prefix === "seq" ? 46_000 : 2000,
      members: [0, 1, 2].map((zone) => ({
        name: `${prefix}-${number}-${zone}`,
        state: "serving",
        leader: prefix === "seq" && zone === number % 3,
        lag_epochs: 1,
        busy_percent: number === 42 ? 88 : 20,
      })),
    }));
  const [lanes, partitions] = [grow(overview.lanes[0], "seq", 10), grow(overview.partitions[0], "rep", 200)];
  partitions[173].members[1].state = "unreachable";
  partitions[88].members[2].state = "not_serving";
  partitions[7].members[0].state = "lagging";
  partitions[173].survives = partitions[88].survives = 1;
  return {
    ...overview,
    ...{ lanes, partitions, nodes: 630, nodes_serving: 628, health: "degraded", headline: "no answer from rep-173-1" },
    traffic: { committed: 459_200, aborted: 800, refused: 0, unknown: 0, p50_ms: 12, p99_ms: 21 },
    hashes: { agreeing: 200, differing: [], repaired: [] },
    procedures: [{ name: "exchange.place", committed: 900, aborted: 0, refused: 0, stale_runs: 2200 }],
    hot_keys: [{ key: "<img src=x>", partition: 42, writes_per_second: 60_000 }],
    contended_sets: [
      { busiest_tag: "<img src=y>", tags: 20, host: 42, host_busy_percent: 88, writes_per_second: 60_000, bridges_per_second: 5, trivial: false },
    ],
    notes: [{ nodes: ["rep-88-2"], text: "fetching state from rep-88-0: 41% done, 4198 MiB received" }],
  };
}

test("200 partitions fit on a laptop's screen, and a key's name is never taken for markup", async () => {
  const { page, shows, errors, photograph } = await newPage(browser);
  const real = await (await fetch(`http://${cluster.node}/v1/overview`)).json();
  await page.route("**/v1/overview", (route) => route.fulfill({ json: fleetLike(real) }));
  await page.goto(`http://${cluster.node}/`);
  await shows("#partitions-margin", "partition 88, 173: survives 1 more failure");
  await shows("#hot-keys", "<img src=x>");
  await shows("#procedures", /2.200 stale runs/);
  await shows("#contended-sets", "{<img src=y>}");
  await shows("#contended-sets", "host partition 42, 88% busy");
  await page.click("[data-name=rep-88-2]");
  await shows("#selected", "41% done");
  await photograph("fleet");

  const boxes = await page.$$eval("#partitions .node", (cells) => cells.map((cell) => cell.getBoundingClientRect().toJSON()));
  assert.equal(boxes.length, 600);
  assert.ok(boxes.every((box) => box.width >= 10 && box.height >= 10 && box.bottom <= 900 && box.right <= 1440));
  assert.deepEqual(errors, []);
  await page.close();
});
