// @ts-check
// Makes `list[next()] -= 1` and `wallet().coins++` evaluate their target once, as JavaScript does.
//
// The compiler evaluates it once to read, and again to write, so the sum of one element would be
// stored in another. This gives it the same assignment with those parts in local variables.

import { asc, descendants, withoutParentheses } from "./compiler.mjs";

/** @typedef {import("assemblyscript").Node} Node */
/** @typedef {import("assemblyscript").Expression} Expression */

const { Token } = asc;
const STEPS = [Token.Plus_Plus, Token.Minus_Minus];
const COMPOUND_ASSIGNMENTS = [
  ...[Token.Plus_Equals, Token.Minus_Equals, Token.Asterisk_Equals, Token.Asterisk_Asterisk_Equals],
  ...[Token.Slash_Equals, Token.Percent_Equals, Token.LessThan_LessThan_Equals],
  ...[Token.GreaterThan_GreaterThan_Equals, Token.GreaterThan_GreaterThan_GreaterThan_Equals],
  ...[Token.Ampersand_Equals, Token.Bar_Equals, Token.Caret_Equals],
];

/** @type {Set<string>} Types are not known when they are needed, so any field of such a name counts. */
const getters = new Set();

/** @param {Node} node */
export function noteGetter(node) {
  if (node instanceof asc.MethodDeclaration && node.is(asc.CommonFlags.Get))
    getters.add(node.name.text);
}

export function evaluateTargetsOnce() {
  const generator = asc.Compiler.prototype;
  const { compileExpression } = generator;
  let locals = 0;

  generator.compileExpression = function (expression, type, constraints) {
    const node = withoutParentheses(expression);
    const target = node.range.source.isLibrary ? undefined : updatedBy(node);
    if (!target || !hasEffects(target))
      return compileExpression.call(this, expression, type, constraints);

    // The index may change what names the list.
    const isIndexedWithEffects =
      target instanceof asc.ElementAccessExpression && hasEffects(target.elementExpression);
    /** @type {number[]} */
    const code = [];
    /** @param {Expression} part */
    const stored = (part) => {
      if (!hasEffects(part) && !isIndexedWithEffects) return part;
      const value = this.compileExpression(part, asc.Type.auto);
      const local = this.currentFlow.addScopedLocal(`target:${locals++}`, this.currentType);
      // @ts-expect-error It is declared private.
      code.push(this.makeLocalAssignment(local, value, local.type, false));
      return asc.Node.createIdentifierExpression(local.name, part.range);
    };
    // A generic function's nodes are compiled again for each type, so they must not change.
    const parts = Object.entries(target).filter(([name]) => /[eE]xpression$/.test(name));
    const plain = copy(target, Object.fromEntries(parts.map(([name, it]) => [name, stored(it)])));
    const update = copy(
      node,
      node instanceof asc.BinaryExpression ? { left: plain } : { operand: plain },
    );
    code.push(compileExpression.call(this, update, type, constraints));
    return this.module.flatten(code, this.currentType.toRef());
  };
}

/**
 * The element or field that a node both reads and writes.
 * @param {Node} node
 */
function updatedBy(node) {
  if (node instanceof asc.BinaryExpression && COMPOUND_ASSIGNMENTS.includes(node.operator))
    return withoutParentheses(node.left);
  const isStep = node instanceof asc.UnaryExpression && STEPS.includes(node.operator);
  return isStep ? withoutParentheses(node.operand) : undefined;
}

/** @param {Node} node */
function hasEffects(node) {
  return [node, ...descendants(node)].some(
    (it) =>
      it instanceof asc.CallExpression ||
      it instanceof asc.NewExpression ||
      (it instanceof asc.PropertyAccessExpression && getters.has(it.property.text)) ||
      (it instanceof asc.BinaryExpression && it.operator === Token.Equals) ||
      updatedBy(it),
  );
}

/**
 * @param {Node} node
 * @param {object} changes
 * @returns {Expression}
 */
function copy(node, changes) {
  return Object.assign(Object.create(Object.getPrototypeOf(node)), node, changes);
}
