// The map: a tile for each group, and in it a cell for each node. A healthy fleet is dim, so that
// trouble is what the eye finds. Cells are kept and updated, so that a click or the focus survives.

import { $, element, short, whole } from "./dom.js";

const WORDS = { lagging: "lagging", not_serving: "not serving", disputed: "hash differs" };
const LABELS = { lagging: "lags", not_serving: "out", disputed: "differs", unreachable: "silent" };

let selected = null;
let latest = null;

export const selectedNode = () => selected;

function describe({ state, lag_epochs, busy_percent }) {
  if (state === "unreachable") return "unreachable";
  return `${WORDS[state] ?? state}, ${busy_percent}% busy, ${whole(lag_epochs)} epochs behind`;
}

function tone(group) {
  if (group.survives === null) return "bad";
  return group.members.every((member) => member.state === "serving") ? "" : "warn";
}

function makeTile(kind, group) {
  const cells = group.members.map(({ name }) => {
    const cell = element("button", "node");
    cell.dataset.name = name;
    cell.onclick = () => {
      selected = name;
      drawMap(latest);
    };
    return cell;
  });
  const name = element("span", "", element("span", "kind", `${kind} `), group.number);
  const title = element("div", "title", name, element("span", "rate dim"));
  return element("div", "group", title, element("div", "members", ...cells));
}

function drawCell(cell, member, named) {
  const { name, state, leader, busy_percent } = member;
  const heat = busy_percent >= 75 ? "busy" : busy_percent >= 40 && "warm";
  cell.className = ["node", state, heat, leader && "leader", name === selected && "selected"].filter(Boolean).join(" ");
  cell.textContent = named ? name : (LABELS[state] ?? `${busy_percent}%`);
  cell.title = cell.ariaLabel = `${name}: ${describe(member)}`;
}

/** How many more failures the weakest of `groups` survives. */
function drawMargin(place, kind, groups) {
  const least = Math.min(...groups.map((group) => group.survives ?? -1));
  const weakest = groups.filter((group) => (group.survives ?? -1) === least);
  const some = weakest.length > 3 ? `${weakest.length} of them` : `${kind} ${weakest.map((group) => group.number).join(", ")}`;
  const who = groups.length === 1 ? "" : weakest.length === groups.length ? "each " : `${some}: `;
  const margin = ["stopped", "the next failure stops it", "survives 1 more failure"][least + 1];
  place.textContent = who + (margin ?? `survives ${least} more failures`);
  place.className = ["bad", "warn"][least + 1] ?? "";
}

function drawGroups(id, kind, groups, mostRoomy) {
  const place = $(id);
  if (place.children.length !== groups.length) {
    place.replaceChildren(...groups.map((group) => makeTile(kind, group)));
    place.classList.toggle("dense", groups.length > mostRoomy);
  }
  groups.forEach((group, index) => {
    const tile = place.children[index];
    tile.className = `group ${tone(group)}`;
    tile.querySelector(".rate").textContent = `${short(group.per_second)}/s`;
    tile.querySelectorAll(".node").forEach((cell, seat) => drawCell(cell, group.members[seat], id === "epoch-log"));
  });
  drawMargin($(`${id}-margin`), kind, groups);
}

export function drawMap(overview) {
  latest = overview;
  drawGroups("epoch-log", "", [overview.epoch_log], 1);
  drawGroups("lanes", "lane", overview.lanes, 4);
  drawGroups("partitions", "partition", overview.partitions, 16);

  const members = [...overview.lanes, ...overview.partitions].flatMap((group) => group.members);
  const member = members.find(({ name }) => name === selected);
  if (!member) return;
  const notes = overview.notes.filter((note) => note.nodes.includes(selected)).map((note) => note.text);
  $("selected").replaceChildren(element("strong", "blue", selected), " ", [describe(member), `on ${member.host}`, member.build, ...notes].filter(Boolean).join("; "));
  $("node-actions").hidden = $("demo").hidden;
}
