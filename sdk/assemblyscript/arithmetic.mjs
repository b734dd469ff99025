// @ts-check
// Makes a program's own arithmetic on integers abort with `overflow` where it would wrap, and so a
// conversion without a cast that would change the sign. Libraries and `unchecked(...)` still wrap.
//
// Only the code generator knows the types, and it has no hook. So this wraps four of its methods,
// and has it call the functions of checked.ts in place of its own instructions.

import { asc, withoutParentheses } from "./compiler.mjs";

/** @typedef {import("assemblyscript").Compiler} Compiler */
/** @typedef {import("assemblyscript").Node} Node */
/** @typedef {import("assemblyscript").Type} Type */
/** @typedef {"add" | "sub" | "mul" | "pow" | "sign"} Check */

const { BinaryOp, Constraints, Token } = asc;
const OPERATORS = [
  ...[Token.Plus, Token.Plus_Equals, Token.Plus_Plus],
  ...[Token.Minus, Token.Minus_Equals, Token.Minus_Minus],
  ...[Token.Asterisk, Token.Asterisk_Equals],
];
const OPERATORS_ON_BITS = [
  ...[Token.Ampersand, Token.Bar, Token.Caret],
  ...[Token.Ampersand_Equals, Token.Bar_Equals, Token.Caret_Equals],
];
/** @type {Map<number, Check>} */
const INSTRUCTIONS = new Map([
  [BinaryOp.AddI32, "add"],
  [BinaryOp.AddI64, "add"],
  [BinaryOp.AddSize, "add"],
  [BinaryOp.SubI32, "sub"],
  [BinaryOp.SubI64, "sub"],
  [BinaryOp.SubSize, "sub"],
  [BinaryOp.MulI32, "mul"],
  [BinaryOp.MulI64, "mul"],
  [BinaryOp.MulSize, "mul"],
]);

export function checkArithmetic() {
  const generator = asc.Compiler.prototype;
  const { compileExpression, convertExpression, makePow } = generator;
  const { binary } = asc.Module.prototype;
  /** @type {{ compiler: Compiler, node: Node } | undefined} The operator that is being compiled. */
  let operator;
  /** @type {WeakSet<Node>} The operands of operations on bits, whose signs do not matter. */
  const masks = new WeakSet();

  generator.compileExpression = function (expression, type, constraints = Constraints.None) {
    const [outer, node] = [operator, withoutParentheses(expression)];
    if (node instanceof asc.BinaryExpression && OPERATORS_ON_BITS.includes(node.operator))
      [node.left, node.right].forEach((it) => masks.add(withoutParentheses(it)));
    // Where it expects a `u64`, the compiler would read -2 as a large one, without a conversion.
    if (type === asc.Type.u64 && isNegativeLiteral(node) && isChecked(this, node)) {
      const signed = this.compileExpression(node, asc.Type.i64);
      const isExplicit = (constraints & Constraints.ConvExplicit) !== 0;
      return this.convertExpression(signed, asc.Type.i64, type, isExplicit, node);
    }
    const isArithmetic = "operator" in node && OPERATORS.some((it) => it === node.operator);
    operator = isArithmetic && isChecked(this, node) ? { compiler: this, node } : undefined;
    const code = compileExpression.call(this, expression, type, constraints);
    operator = outer;
    return code;
  };
  /** @type {(instruction: number, left: number, right: number) => number} */
  asc.Module.prototype.binary = function (instruction, left, right) {
    const check = INSTRUCTIONS.get(instruction);
    if (!check || !operator) return binary.call(this, instruction, left, right);
    const { compiler, node } = operator;
    operator = undefined;
    const call = checked(compiler, node, check, compiler.currentType, [left, right]);
    return call ?? binary.call(this, instruction, left, right);
  };
  generator.makePow = function (left, right, type, node) {
    const call = isChecked(this, node) ? checked(this, node, "pow", type, [left, right]) : null;
    return call ?? makePow.call(this, left, right, type, node);
  };
  generator.convertExpression = function (value, from, to, isExplicit, node) {
    const mayChangeSign =
      isInteger(to) &&
      from.isSignedIntegerValue !== to.isSignedIntegerValue &&
      (from.isSignedIntegerValue || from.size === to.size);
    if (
      mayChangeSign &&
      !isExplicit &&
      !masks.has(withoutParentheses(node)) &&
      isChecked(this, node)
    )
      value = checked(this, node, "sign", from, [value]) ?? value;
    return convertExpression.call(this, value, from, to, isExplicit, node);
  };
}

/**
 * @param {Compiler} compiler
 * @param {Node} node
 */
function isChecked(compiler, node) {
  return !node.range.source.isLibrary && !compiler.currentFlow.is(asc.FlowFlags.UncheckedContext);
}

/** @param {Node} node */
function isNegativeLiteral(node) {
  const isNegated = node instanceof asc.UnaryPrefixExpression && node.operator === Token.Minus;
  return isNegated && node.operand instanceof asc.IntegerLiteralExpression;
}

/** @param {Type} type */
function isInteger(type) {
  return type.isIntegerValue && !type.isBooleanValue;
}

/**
 * A call of the check, or null if none is needed. A result of constants must stay a constant.
 * @param {Compiler} compiler
 * @param {Node} node
 * @param {Check} check
 * @param {Type} type
 * @param {number[]} operands
 */
function checked(compiler, node, check, type, operands) {
  if (!isInteger(type)) return null;
  const constants = operands.flatMap((it) => constant(compiler, it, type) ?? []);
  if (constants.length === operands.length && fits(check, type, constants)) return null;
  const elements = [...compiler.program.elementsByName];
  const [, generic] = elements.find(([name]) => name.endsWith(`/checked/__${check}`)) ?? [];
  const instance =
    generic instanceof asc.FunctionPrototype && compiler.resolver.resolveFunction(generic, [type]);
  if (!instance) throw new Error('A module that is built with the kit must import "lockstep".');
  return compiler.makeCallDirect(instance, operands, node);
}

/**
 * @param {Compiler} compiler
 * @param {number} code
 * @param {Type} type
 */
function constant(compiler, code, type) {
  const value = compiler.module.runExpression(code, asc.ExpressionRunnerFlags.Default);
  if (!value || asc.getExpressionId(value) !== asc.ExpressionId.Const) return null;
  if (type.size < 64) return wrapped(BigInt(asc.getConstValueI32(value)), type);
  const [low, high] = [asc.getConstValueI64Low(value), asc.getConstValueI64High(value)];
  return wrapped((BigInt(high) << 32n) | BigInt(low >>> 0), type);
}

/**
 * @param {Check} check
 * @param {Type} type
 * @param {bigint[]} operands
 */
function fits(check, type, [a = 0n, b = 0n]) {
  if (check === "sign") return BigInt.asIntN(type.size, a) >= 0n;
  if (check === "pow" && (b < 0n || b > type.size)) return false;
  const exact = check === "pow" ? a ** b : { add: a + b, sub: a - b, mul: a * b }[check];
  return exact === wrapped(exact, type);
}

/**
 * @param {bigint} number
 * @param {Type} type
 */
function wrapped(number, type) {
  return (type.isSignedIntegerValue ? BigInt.asIntN : BigInt.asUintN)(type.size, number);
}
