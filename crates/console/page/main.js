// Asks the address that served this page for an overview once a second, while the tab is visible.

import { drawChart } from "./chart.js";
import { $, element, whole } from "./dom.js";
import { drawMap, selectedNode } from "./map.js";

const INTERVAL_MS = 1000;
/** Giving up closes the connection, so a load balancer can lead the next one to a live node. */
const TIMEOUT_MS = 3000;
const TONES = { healthy: "good", degraded: "warn", unavailable: "bad" };

async function ask(path, method = "GET") {
  const token = sessionStorage.getItem("token");
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  // Giving up on one of the demo's actions would cancel it, and a drop can take longer to set up.
  const signal = method === "GET" ? AbortSignal.timeout(TIMEOUT_MS) : null;
  const response = await fetch(path, { method, headers, cache: "no-store", signal });
  return { code: response.status, demo: response.headers.has("lockstep-demo"), body: await response.json() };
}

function drawHealth(word, tone, headline) {
  Object.assign($("health"), { textContent: word, className: `badge ${tone}` });
  $("headline").textContent = headline;
  document.title = `Lockstep: ${word}`;
}

function drawTraffic({ traffic, history }) {
  for (const id of ["committed", "aborted", "refused"]) $(id).textContent = whole(traffic[id]);
  for (const id of ["p50", "p99"]) $(id).textContent = traffic[`${id}_ms`]?.toFixed(1) ?? "–";
  drawChart($("throughput"), history, { refused: "bad", aborted: "warn", committed: "good" });
  drawChart($("latency"), history, { p99_ms: "violet", p50_ms: "blue" });
}

function drawList(id, items, otherwise) {
  $(id).replaceChildren(...(items.length ? items : [element("li", "dim", otherwise)]));
}

function drawHotKeys(keys) {
  const item = ({ key, partition, writes_per_second }) => {
    const bar = element("div", "bar");
    bar.style.width = `${Math.max(1, (100 * writes_per_second) / keys[0].writes_per_second)}%`;
    const cells = [element("code", "", key), element("small", "", `partition ${partition}`), element("strong", "", whole(writes_per_second))];
    return element("li", "", element("div", "row", ...cells), bar);
  };
  drawList("hot-keys", keys.map(item), "No key stands out.");
}

function drawProcedures(procedures) {
  const item = ({ name, committed, aborted, refused, stale_runs }) => {
    const troubles = Object.entries({ aborted, refused, "stale runs": stale_runs }).filter(([, rate]) => rate);
    const detail = element("small", "", troubles.map(([what, rate]) => `${whole(rate)} ${what}`).join(" · "));
    return element("li", "", element("div", "row", element("code", "", name), detail, element("strong", "", whole(committed))));
  };
  drawList("procedures", procedures.map(item), "Nothing is being called.");
}

function drawContendedSets(sets) {
  const item = ({ busiest_tag, tags, host, host_busy_percent, writes_per_second, bridges_per_second }) => {
    const bar = element("div", "bar");
    bar.style.width = `${Math.max(1, host_busy_percent ?? 0)}%`;
    const load = host_busy_percent === null ? "stopped" : `${host_busy_percent}% busy`;
    const others = element("small", "", tags > 1 ? `and ${whole(tags - 1)} more` : "");
    const cells = [element("code", "", `{${busiest_tag}}`), others, element("strong", "", whole(writes_per_second))];
    const detail = element("small", "", `host partition ${host}, ${load} · ${whole(bridges_per_second)} bridges a second`);
    return element("li", "", element("div", "row", ...cells), detail, bar);
  };
  const notable = sets.filter((set) => !set.trivial);
  $("contention").hidden = !notable.length;
  $("contended-sets").replaceChildren(...notable.map(item));
}

function drawHashes({ agreeing, differing, repaired }, partitions) {
  const verdict = differing.length
    ? element("strong", "bad", `Replicas differ in partition ${differing.join(", ")}. `)
    : "";
  const count = element("strong", agreeing === partitions ? "good" : "warn", `${agreeing} of ${partitions}`);
  const past = repaired.length ? ` Repaired after a mismatch: partition ${repaired.join(", ")}.` : "";
  $("hashes").replaceChildren(verdict, count, " partitions found their replicas equal in the last second.", past);
}

function drawBackup(backup) {
  if (!backup) return $("backup").replaceChildren(element("strong", "warn", "None."), " Start one with ", element("code", "", "lockstep backup"), ".");
  const lag = `${backup.failing ? "Failing, " : ""}${(backup.lag_ms / 1000).toFixed(1)} s behind`;
  $("backup").replaceChildren(element("strong", backup.failing ? "bad" : "", lag), `, in partition ${backup.slowest_partition}.`);
}

function drawMoves(moves) {
  const item = ({ source, target, slots, phase }) => element("li", "", `${whole(slots)} slots from partition ${source} to ${target}: ${phase}`);
  $("resize").hidden = !moves.length;
  $("moves").replaceChildren(...moves.map(item));
}

function drawNotes(notes, throttled) {
  const item = ({ nodes, text }) => {
    const who = nodes.length > 2 ? `${nodes[0]} and ${nodes.length - 1} others` : nodes.join(", ");
    return element("li", "", element("strong", "blue", who), " ", text);
  };
  drawList("notes", notes.map(item), "Nothing is throttled or catching up.");
  $("throttled").textContent = throttled ? `${whole(throttled)} requests throttled` : "";
}

function draw(overview) {
  const { cluster, nodes, nodes_serving, epoch, limit } = overview;
  drawHealth(overview.health, TONES[overview.health], overview.headline);
  $("identity").textContent = `${nodes_serving} of ${nodes} nodes serving · epoch ${whole(epoch)} · cluster ${cluster} · ${overview.builds.summary}`;
  $("limit").textContent = `${limit[0].toUpperCase()}${limit.slice(1)}.`;
  drawTraffic(overview);
  drawMap(overview);
  drawHotKeys(overview.hot_keys);
  drawProcedures(overview.procedures);
  drawContendedSets(overview.contended_sets);
  drawHashes(overview.hashes, overview.partitions.length);
  drawBackup(overview.backup);
  drawMoves(overview.moves);
  drawNotes(overview.notes, overview.throttled);
}

async function refresh() {
  const main = document.querySelector("main");
  const lost = { body: { reason: { message: `${location.host} does not answer, so what is shown is old` } } };
  const { code, demo, body } = await ask("/v1/overview").catch(() => lost);
  const signedOut = code === 401 || code === 403;
  $("sign-in").hidden = !signedOut;
  main.classList.toggle("stale", code !== 200);
  if (code !== 200) {
    main.hidden ||= signedOut;
    return drawHealth(signedOut ? "signed out" : "out of touch", "", body.reason.message);
  }
  [main.hidden, $("demo").hidden] = [false, !demo];
  draw(body);
}

function describeLookUp({ status, reason, found }) {
  if (status !== "committed") return [element("strong", "bad", "Could not look: "), reason.message];
  if (!found) return ["No record. It has not run so far, or it is too old to be remembered."];
  const { epoch, index } = found.position;
  const detail = found.reason?.message ?? found.result?.base64 ?? found.result;
  return [
    element("strong", found.status === "committed" ? "good" : "warn", found.status),
    ` at epoch ${whole(epoch)}, index ${index}`,
    ...(detail ? [": ", element("code", "", detail)] : []),
  ];
}

/** The body of the reply, or one that says why there is none. */
const bodyOf = (asking) => asking.then(({ body }) => body, (error) => ({ reason: error }));

$("look-up").onsubmit = async (event) => {
  event.preventDefault();
  const answer = await bodyOf(ask(`/v1/requests/${encodeURIComponent($("request-id").value)}`));
  $("found").replaceChildren(...describeLookUp(answer));
};

$("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", $("token").value.trim());
  $("token").value = "";
};

async function act(path) {
  const { said, request_id, reason } = await bodyOf(ask(`/demo/${path}`, "POST"));
  $("demo-says").textContent = said ?? reason.message;
  if (request_id) $("request-id").value = request_id;
}

$("drop").onclick = () => act("drop");
for (const button of $("node-actions").children) {
  button.onclick = () => act(`nodes/${selectedNode()}/${button.dataset.action}`);
}

for (;;) {
  const pause = new Promise((resolve) => setTimeout(resolve, INTERVAL_MS));
  if (!document.hidden) await refresh().catch(console.error);
  await pause;
}
