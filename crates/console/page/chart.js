// A line chart of the last minutes. A longer history is Prometheus's job.

import { short } from "./dom.js";

const LEAST_SECONDS = 30;
/** A longer silence is drawn as a gap. */
const GAP_SECONDS = 4;
const [LEFT, TOP, BOTTOM] = [40, 8, 20];

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.textContent = text;
  return made;
}

/** The least round number, with a round half, that is no less than `value`. */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= value);
}

/** The stretches of `history` in which `field` is known. */
function stretches(history, field) {
  const known = history.filter((sample) => sample[field] !== null);
  return known.reduce((found, sample, index) => {
    if (index === 0 || sample.seconds - known[index - 1].seconds > GAP_SECONDS) found.push([]);
    found.at(-1).push(sample);
    return found;
  }, []);
}

/** `tones` gives the colour of each field to draw. The last is drawn on top. */
export function drawChart(svg, history, tones) {
  const { width, height } = svg.getBoundingClientRect();
  const now = history.at(-1).seconds;
  const span = Math.max(LEAST_SECONDS, Math.ceil((now - history[0].seconds) / 10) * 10);
  const values = history.flatMap((sample) => Object.keys(tones).map((field) => sample[field]));
  const top = roundUp(Math.max(10, ...values));
  const x = (seconds) => LEFT + (width - LEFT - 2) * (1 - (now - seconds) / span);
  const y = (value) => TOP + (height - TOP - BOTTOM) * (1 - value / top);

  const shapes = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
    shape("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, short(value)),
  ]);
  shapes.push(
    shape("text", { x: LEFT, y: height - 3 }, `${span} s ago`),
    shape("text", { x: width, y: height - 3, "text-anchor": "end" }, "now"),
  );
  for (const [field, tone] of Object.entries(tones)) {
    if (history.every((sample) => !sample[field])) continue;
    for (const stretch of stretches(history, field)) {
      const curve = "M" + stretch.map((sample) => `${x(sample.seconds)},${y(sample[field])}`).join("L");
      shapes.push(
        shape("path", { class: `area ${tone}`, d: `${curve}V${y(0)}H${x(stretch[0].seconds)}Z` }),
        shape("path", { class: `curve ${tone}`, d: `${curve}h0` }),
      );
    }
  }
  svg.replaceChildren(...shapes);
}
