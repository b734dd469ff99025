// @ts-check
// Runs inside the compiler. It makes `== null` work on `Bytes`, checks the templates of `text`,
// keeps functions' names for traps, and adds to the compiler's errors what to write instead.

import { createRequire } from "node:module";
import { argv } from "node:process";
import { URL, pathToFileURL } from "node:url";

// npm links the kit into a project, so the compiler may not be found from this file.
const compiler = createRequire(argv[1] ?? "").resolve("assemblyscript/package.json");
/** @type {typeof import("assemblyscript")} */
const asc = await import(new URL("dist/assemblyscript.js", pathToFileURL(compiler)).href);

/** @typedef {import("assemblyscript").Node} Node */

/** @type {[RegExp, string][]} */
const ADVICE = [
  [/^Ambiguous operator .*Bytes\./, 'Compare with text("...").'],
  [/^Type '\S*String' .* '\S*Bytes/, 'Write text("...").'],
  [/^Type '[iu]\d+' .* '\S*Bytes/, "Write decimal(number)."],
  [/^Type '\S*Bytes' .* '[iu]\d+'/, "Write bytes.toNumber()."],
  [/^Type '\S*Bytes' .* '\S*String/, 'Write text("...%...", bytes), or bytes.toString().'],
  [
    /^Type '\S*Bytes \| null'/,
    "It may be absent. Compare it with null first, or use db.need(key, message).",
  ],
  [/^Operator '\+' .*Bytes/, 'Write text("%%", left, right).'],
  [
    /^Cannot find name 'JSON'/,
    "Store several fields with record(a, b), and read them with value.field(0).",
  ],
];

export default class {
  /** @param {import("assemblyscript").Parser} parser */
  afterParse(parser) {
    for (const source of parser.sources.filter((it) => !it.isLibrary)) {
      const all = [...descendants(source)];
      const namesOfText = all.flatMap((node) =>
        node instanceof asc.ImportDeclaration && node.foreignName.text === "text"
          ? [node.name.text]
          : [],
      );
      for (const node of all) {
        if (node instanceof asc.BinaryExpression) compareAddresses(node);
        if (
          node instanceof asc.CallExpression &&
          namesOfText.includes(node.expression.range.toString())
        ) {
          const problem = problemWith(node.args[0], node.args.length - 1);
          if (problem)
            parser.error(asc.DiagnosticCode.Transform_0_1, node.range, "lockstep", problem);
        }
      }
    }
    // The compiler prints its errors before it calls any later hook.
    const { diagnostics } = parser;
    diagnostics.push = (...errors) => {
      for (const error of errors) {
        const advice = ADVICE.find(([pattern]) => pattern.test(error.message));
        if (advice) error.message += ` ${advice[1]}`;
      }
      return Array.prototype.push.apply(diagnostics, errors);
    };
  }

  /**
   * @this {import("assemblyscript/transform").Transform}
   * @param {{ runPasses(passes: string[]): void }} module
   */
  afterCompile(module) {
    if (!this.program.options.debugInfo) return;
    // A trap in an inlined function would be put down to its caller.
    this.binaryen.setPassArgument("no-inline", "*");
    module.runPasses(["no-inline"]);
  }
}

/**
 * @param {Node} node
 * @returns {Generator<Node>}
 */
function* descendants(node) {
  for (const child of Object.values(node).flat()) {
    if (child instanceof asc.Node) {
      yield child;
      yield* descendants(child);
    }
  }
}

/**
 * An overloaded `!=` would not tell the compiler that a value is not null.
 * @param {import("assemblyscript").BinaryExpression} node
 */
function compareAddresses(node) {
  const { Node, Token } = asc;
  const comparisons = [
    Token.Equals_Equals,
    Token.Equals_Equals_Equals,
    Token.Exclamation_Equals,
    Token.Exclamation_Equals_Equals,
  ];
  if (!comparisons.includes(node.operator)) return;
  if (node.left instanceof asc.NullExpression) [node.left, node.right] = [node.right, node.left];
  if (!(node.right instanceof asc.NullExpression)) return;
  const { range } = node;
  const usize = Node.createNamedType(Node.createSimpleTypeName("usize", range), null, false, range);
  node.left = Node.createCallExpression(
    Node.createIdentifierExpression("changetype", range),
    [usize],
    [node.left],
    range,
  );
}

/**
 * @param {Node | undefined} template
 * @param {number} parts
 * @returns {string | false}
 */
function problemWith(template, parts) {
  if (template instanceof asc.TernaryExpression) {
    return problemWith(template.ifThen, parts) || problemWith(template.ifElse, parts);
  }
  if (!(template instanceof asc.StringLiteralExpression)) {
    return parts > 0 && "With arguments, the template of `text` must be a string in quotes.";
  }
  const places = template.value.split("%").length - 1;
  if (places === parts || (parts === 0 && !template.value.includes("{%}"))) return false;
  return `The template needs one argument for each \`%\`, so ${places} and not ${parts}. For a percent sign, pass text("%").`;
}
