// @ts-check
// Runs inside the compiler. It makes `== null` work on `Bytes`, checks the templates of `text`, the
// arguments of `slice` and `indexOf`, and the types of procedures and keys, refuses `Math.random`,
// keeps functions' names for traps, makes default arguments cheap, and adds to the compiler's errors
// what to write instead.

import { checkArithmetic } from "./arithmetic.mjs";
import { asc, descendants, withoutParentheses } from "./compiler.mjs";
import { evaluateTargetsOnce, noteGetter } from "./targets.mjs";

/** @typedef {import("assemblyscript").Node} Node */

const PREDICTABLE =
  "One number from Math.random() gives away the others. Use the kit's random.below(bound), random.between(min, max) or random.bits().";

/** @type {[RegExp, string][]} */
const ADVICE = [
  [/^User-defined: .*\.slice\(/s, "does not count from the end. For -1, write bytes.length - 1."],
  [
    /^User-defined: .*\.indexOf\(/s,
    "finds one ASCII character. For more, search bytes.toString().",
  ],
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

checkArithmetic();
evaluateTargetsOnce();

export default class {
  /** @param {import("assemblyscript").Parser} parser */
  afterParse(parser) {
    const all = parser.sources.filter((it) => !it.isLibrary).map((it) => [...descendants(it)]);
    parser.sources.find((it) => it.internalPath === "~lib/number")?.statements.forEach(markU64);
    const exportedText = exportedNames(all, "text");
    const exportedDecimal = exportedUnlessOwn(all, "decimal");
    for (const nodes of all) {
      const names = importedNames(nodes, exportedText);
      const decimals = importedNames(nodes, exportedDecimal);
      for (const node of nodes) {
        noteGetter(node);
        if (node instanceof asc.CallExpression) refuseWrongSearches(node);
        if (node instanceof asc.CallExpression) checkComputedSearch(node);
        if (node instanceof asc.CallExpression && isOneOf(decimals, node.expression))
          tellSign(node);
        if (node instanceof asc.BinaryExpression) compareAddresses(node);
        if (node instanceof asc.CallExpression && isOneOf(names, node.expression)) {
          const problem = problemWith(node.args[0], node.args.length - 1);
          if (problem)
            parser.error(asc.DiagnosticCode.Transform_0_1, node.range, "lockstep", problem);
        }
      }
    }
    for (const source of parser.sources.filter((it) => !it.isLibrary))
      source.statements = source.statements.flatMap(fillDefaultsAtCaller);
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
    const instances = this.program.instancesByName;
    const problems = [...instances.values()].flatMap(misuseOfHandles);
    if ([...instances.keys()].some((it) => /^~lib\/math\/NativeMathf?\.random$/.test(it)))
      problems.push(PREDICTABLE);
    // The compiler prints the stack of what a hook throws, and no later diagnostics.
    if (problems.length > 0) throw Object.assign(new Error(), { stack: problems.join("\n") });
    if (!this.program.options.debugInfo) return;
    // A trap in an inlined function would be put down to its caller.
    this.binaryen.setPassArgument("no-inline", "*");
    module.runPasses(["no-inline"]);
  }
}

/**
 * The names under which any file exports one of the kit's.
 * @param {Node[][]} files
 * @param {string} original
 */
function exportedNames(files, original) {
  const exported = new Set([original]);
  for (let known = 0; known < exported.size;) {
    known = exported.size;
    for (const nodes of files) {
      const names = [...exported, ...importedNames(nodes, exported)];
      for (const node of nodes) {
        if (node instanceof asc.ExportMember && names.includes(node.localName.text))
          exported.add(node.exportedName.text);
      }
    }
  }
  return exported;
}

/**
 * The same, but none if the program declares something of that name itself.
 * @param {Node[][]} files
 * @param {string} original
 * @returns {Set<string>}
 */
function exportedUnlessOwn(files, original) {
  const kinds = [asc.FunctionDeclaration, asc.NamespaceDeclaration, asc.VariableDeclaration];
  const declarations = files.flat().filter((it) => it instanceof asc.DeclarationStatement);
  const isOwn = declarations.some(
    (it) =>
      it.name.text === original &&
      it.is(asc.CommonFlags.Export) &&
      kinds.some((kind) => it instanceof kind),
  );
  return isOwn ? new Set() : exportedNames(files, original);
}

/**
 * What one file's imports call the `exported` names.
 * @param {Node[]} nodes
 * @param {Set<string>} exported
 */
function importedNames(nodes, exported) {
  return nodes.flatMap((node) => {
    const namespace = node instanceof asc.ImportStatement && node.namespaceName?.text;
    if (namespace) return [...exported].map((name) => `${namespace}.${name}`);
    const isWanted = node instanceof asc.ImportDeclaration && exported.has(node.foreignName.text);
    return isWanted ? [node.name.text] : [];
  });
}

/**
 * @param {string[]} names
 * @param {Node} expression
 */
function isOneOf(names, expression) {
  return names.includes(expression.range.toString().replace(/\s/g, ""));
}

/**
 * To the host, `Bytes` and `Args` are numbers. So it cannot tell when a number stands in their place,
 * and a hash table would go by that number and not by the content.
 * @param {import("assemblyscript").Element} element
 * @returns {string[]}
 */
function misuseOfHandles(element) {
  const [, table] = /^~lib\/\w+\/(Set|Map)<[^<,]*\/Bytes\b.*>$/.exec(element.internalName) ?? [];
  if (table && element instanceof asc.Class) {
    return [
      `A ${table} does not compare Bytes by content. Use bytes.toString() as its key, or an array's includes(bytes).`,
    ];
  }
  if (!(element instanceof asc.Function && element.is(asc.CommonFlags.ModuleExport))) return [];
  const { parameterTypes, returnType } = element.signature;
  const takesArgs = parameterTypes.every((type) => type.getClass()?.name === "Args");
  const givesBytes = returnType === asc.Type.void || returnType.getClass()?.name === "Bytes";
  if (takesArgs && givesBytes) return [];
  return [
    `The procedure \`${element.name}\` must take (args: Args), and return Bytes or void. For a number, return decimal(number), and for a string, text(string).`,
  ];
}

/**
 * To leave out an argument whose default is not a constant, the compiler sets a global. The procedure
 * would then need a new instance for each call. So such a function gets an inlined front, which has
 * the defaults, and passes all arguments on to its body.
 * @param {import("assemblyscript").Statement} node
 * @returns {import("assemblyscript").Statement[]}
 */
function fillDefaultsAtCaller(node) {
  const { Node } = asc;
  if (node instanceof asc.NamespaceDeclaration)
    node.members = node.members.flatMap(fillDefaultsAtCaller);
  if (!(node instanceof asc.FunctionDeclaration) || !node.body || node.decorators) return [node];
  const { signature, range, typeParameters } = node;
  const isComputed = (/** @type {import("assemblyscript").ParameterNode} */ { initializer }) =>
    initializer && !(initializer instanceof asc.LiteralExpression);
  if (!signature.parameters.some(isComputed)) return [node];
  // The compiler cannot inline the front into its own body.
  const calls = [...descendants(node.body)].filter((it) => it instanceof asc.CallExpression);
  if (calls.some((it) => isOneOf([node.name.text], it.expression))) return [node];

  const name = Node.createIdentifierExpression(`${node.name.text}:body`, node.name.range);
  const parameters = signature.parameters.map((it) =>
    Node.createParameter(asc.ParameterKind.Default, it.name, it.type, null, it.range),
  );
  const required = Node.createFunctionType(parameters, signature.returnType, null, false, range);
  const flags = node.flags & ~asc.CommonFlags.Export;
  const body = Object.assign(Object.create(node), { name, signature: required, flags });
  body.body = node.body;

  const types = typeParameters?.map((it) =>
    Node.createNamedType(Node.createSimpleTypeName(it.name.text, range), null, false, range),
  );
  const args = parameters.map((it) => it.name);
  const call = Node.createCallExpression(name, types ?? null, args, range);
  const isVoid = signature.returnType.range.toString() === "void";
  const last = isVoid
    ? Node.createExpressionStatement(call)
    : Node.createReturnStatement(call, range);
  node.body = Node.createBlockStatement([last], range);
  node.decorators = [
    Node.createDecorator(Node.createIdentifierExpression("inline", range), null, range),
  ];
  body.decorators = null;
  return [node, body];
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

/**
 * @param {Node} node
 * @param {Node} other
 */
function become(node, other) {
  Object.setPrototypeOf(Object.assign(node, other), Object.getPrototypeOf(other));
}

/**
 * @param {string} name
 * @param {import("assemblyscript").Expression} argument
 */
function builtin(name, argument) {
  const { range } = argument;
  const callee = asc.Node.createIdentifierExpression(name, range);
  return asc.Node.createCallExpression(callee, null, [argument], range);
}

/**
 * The compiler takes a `u64` for an `i64` without a word. `isSigned` would evaluate the number
 * a second time, and `isDefined` does not.
 * @param {import("assemblyscript").CallExpression} call
 */
function tellSign(call) {
  const { Node } = asc;
  const { expression, args, range } = call;
  const [number] = args;
  if (!number || args.length > 1) return;
  const name = Node.createIdentifierExpression("unsigned", range);
  const unsigned = Node.createPropertyAccessExpression(expression, name, range);
  const choice = Node.createTernaryExpression(
    hasMethod(number, "isU64"),
    Node.createCallExpression(unsigned, null, args, range),
    Node.createCallExpression(expression, null, args, range),
    range,
  );
  become(call, choice);
}

/**
 * Gives `u64` a method by which it can be known.
 * @param {Node} node
 */
function markU64(node) {
  if (!(node instanceof asc.ClassDeclaration) || node.name.text !== "U64") return;
  const method = node.members.find((it) => it.name.text === "toString");
  const name = asc.Node.createIdentifierExpression("isU64", node.range);
  if (method) node.members.push(Object.assign(Object.create(method), { name }));
}

/**
 * A constant for the compiler to work out, since types are not known yet.
 * @param {import("assemblyscript").Expression} value
 * @param {string} method
 */
function hasMethod(value, method) {
  const name = asc.Node.createIdentifierExpression(method, value.range);
  return builtin("isDefined", asc.Node.createPropertyAccessExpression(value, name, value.range));
}

/**
 * A string's `slice(0, -1)` counts from the end, but that of `Bytes` would trap.
 * And a string's `indexOf` finds any text, but the host one byte.
 * @param {import("assemblyscript").CallExpression} call
 */
function refuseWrongSearches({ expression: method, args, range }) {
  const { Node } = asc;
  if (!(method instanceof asc.PropertyAccessExpression)) return;
  const isBytes = hasMethod(method.expression, "isName");
  // It prints the source of the call.
  const error = builtin("ERROR", Node.createNullExpression(range));
  for (const [at, argument] of args.entries()) {
    const bare = withoutParentheses(argument);
    const isNegated =
      bare instanceof asc.UnaryPrefixExpression && bare.operator === asc.Token.Minus;
    const isLong = bare instanceof asc.StringLiteralExpression && !/^\p{ASCII}$/u.test(bare.value);
    const name = method.property.text;
    if (!((name === "slice" && isNegated) || (name === "indexOf" && isLong))) continue;
    const refused = Node.createCommaExpression([error, argument], range);
    args[at] = Node.createTernaryExpression(isBytes, refused, argument, range);
  }
}

/**
 * What `indexOf` is to find may not be known until the call runs. Only then is it checked there.
 * @param {import("assemblyscript").CallExpression} call
 */
function checkComputedSearch(call) {
  const { Node } = asc;
  const { expression: method, args, range } = call;
  if (!(method instanceof asc.PropertyAccessExpression) || method.property.text !== "indexOf")
    return;
  if (!args[0] || withoutParentheses(args[0]) instanceof asc.StringLiteralExpression) return;
  const name = Node.createIdentifierExpression("checkedIndexOf", range);
  const checked = Node.createPropertyAccessExpression(method.expression, name, range);
  const choice = Node.createTernaryExpression(
    hasMethod(method.expression, "isName"),
    Node.createCallExpression(checked, null, args, range),
    Node.createCallExpression(method, null, args, range),
    range,
  );
  become(call, choice);
}
