// @ts-check
// The compiler that is running. npm links the kit into a project, so it may not be found from this file.

import { createRequire } from "node:module";
import { argv } from "node:process";
import { URL, pathToFileURL } from "node:url";

const manifest = createRequire(argv[1] ?? "").resolve("assemblyscript/package.json");
/** @type {typeof import("assemblyscript")} */
export const asc = await import(new URL("dist/assemblyscript.js", pathToFileURL(manifest)).href);

/**
 * @param {import("assemblyscript").Node} node
 * @returns {import("assemblyscript").Node}
 */
export function withoutParentheses(node) {
  return node instanceof asc.ParenthesizedExpression ? withoutParentheses(node.expression) : node;
}

/**
 * @param {import("assemblyscript").Node} node
 * @returns {Generator<import("assemblyscript").Node>}
 */
export function* descendants(node) {
  for (const child of Object.values(node).flat()) {
    if (child instanceof asc.Node) {
      yield child;
      yield* descendants(child);
    }
  }
}
