// The kit for writing Lockstep procedures. docs/procedures.md is the guide.
//
// Every class here is a number in disguise: a handle to something that the host holds. So nothing
// here writes the module's memory, except where it says so, and a procedure that keeps to this kit
// runs with no set-up at all. For that, a function with optional parameters must be `@inline`: the
// compiler would pass the number of arguments in a global.

import * as abi from "./abi";
import { __add, __mul } from "./checked";

/** An immutable byte string: an argument, a key, a value or a result. */
@unmanaged @final
export class Bytes {
  private constructor() {}

  @inline get length(): i32 {
    return abi.length(this);
  }

  /** Either side may be null. Compare with a string as in `value == text("open")`. */
  @inline @operator("==")
  static equal(left: Bytes | null, right: Bytes | null): bool {
    return left && right ? abi.equal(left, right) : !left && !right;
  }

  @inline @operator("!=")
  static differ(left: Bytes | null, right: Bytes | null): bool {
    return !Bytes.equal(left, right);
  }

  /** Whether this is 1 to 64 letters, digits, `_`, `-` and `.`, and so safe to put in a key. */
  @inline isName(): bool {
    return abi.is_name(this);
  }

  /** Aborts with `not_a_number` unless this is a 64-bit number in decimal. */
  @inline toNumber(): i64 {
    return abi.parse_number(this);
  }

  /** Where an ASCII character first occurs at or after `start`, or -1. Traps if `start` is negative. */
  @inline indexOf(character: string, start: i32 = 0): i32 {
    assert(start >= 0, "`indexOf` got a negative place");
    return abi.find(this, character.charCodeAt(0), start);
  }

  /** The build calls this for an `indexOf` whose character is not in quotes. */
  @inline checkedIndexOf(character: string, start: i32 = 0): i32 {
    assert(character.length == 1 && character.charCodeAt(0) < 128, "`indexOf` finds one ASCII character");
    assert(start >= 0, "`indexOf` got a negative place");
    return abi.find(this, character.charCodeAt(0), start);
  }

  /** The bytes from `start` up to `end`, or as many of them as there are. Traps if a place is negative. */
  @inline slice(start: i32, end: i32 = i32.MAX_VALUE): Bytes {
    assert((start | end) >= 0, "`slice` got a negative place");
    return abi.slice(this, start, end);
  }

  /** One field of a value that `record` made, counting from 0. Traps if there is none. */
  field(index: i32): Bytes {
    let colon = 0, end = -1;
    do {
      const start = end + 1;
      colon = this.indexOf(":", start);
      assert(colon > start, "the value is not a record with that field");
      end = colon + 1 + <i32>this.slice(start, colon).toNumber();
      assert(end > colon && this.indexOf(",", end) == end, "the value is not a record");
    } while (index-- != 0);
    return this.slice(colon + 1, end);
  }

  /** Traps unless the bytes are UTF-8. Like `toArray`, it gives the procedure a new instance each call. */
  toString(): string {
    const decoded = String.UTF8.decode(this.toArray().buffer);
    assert(text(decoded) == this, "the bytes are not UTF-8");
    return decoded;
  }

  /** Copies the bytes into the module's memory, so the procedure gets a new instance each call. */
  toArray(): Uint8Array {
    const array = new Uint8Array(this.length);
    abi.memory_write(this, array.dataStart);
    return array;
  }

  @inline static fromArray(array: Uint8Array): Bytes {
    return abi.memory_read(array.dataStart, array.length);
  }
}

/**
 * Text as UTF-8, with up to four `%` replaced in order: `text("{%}/coins", player)`. The build fails unless
 * there is one `%` for each argument. Without arguments, the text is taken as it is: `text("50% off")`.
 */
@inline
export function text(
  template: string,
  a: Bytes = changetype<Bytes>(0),
  b: Bytes = changetype<Bytes>(0),
  c: Bytes = changetype<Bytes>(0),
  d: Bytes = changetype<Bytes>(0),
): Bytes {
  return abi.format(changetype<usize>(template), template.length << 1, a, b, c, d);
}

/** A number in decimal. */
@inline
export function decimal(number: i64): Bytes {
  return abi.print_number(number);
}

/**
 * Up to eight fields of any bytes as one value, which `field` reads. They are stored as netstrings, such as
 * `3:ann,2:30,`, so joining two records gives a longer one.
 */
@inline
export function record(
  a: Bytes,
  b: Bytes = changetype<Bytes>(0),
  c: Bytes = changetype<Bytes>(0),
  d: Bytes = changetype<Bytes>(0),
  e: Bytes = changetype<Bytes>(0),
  f: Bytes = changetype<Bytes>(0),
  g: Bytes = changetype<Bytes>(0),
  h: Bytes = changetype<Bytes>(0),
): Bytes {
  return netstrings(a, b, c, d, e, f, g, h);
}

function netstrings(a: Bytes, b: Bytes, c: Bytes, d: Bytes, e: Bytes, f: Bytes, g: Bytes, h: Bytes): Bytes {
  const rest = changetype<i32>(b) ? netstrings(b, c, d, e, f, g, h, changetype<Bytes>(0)) : text("");
  return text("%:%,%", decimal(a.length), a, rest);
}

/** Builds a long string from many parts. */
@unmanaged @final
export class Buffer {
  @inline constructor() {
    return abi.buffer_new();
  }

  @inline append(part: Bytes): void {
    abi.buffer_append(this, part);
  }

  /** Returns what was appended, and empties the buffer. */
  @inline take(): Bytes {
    return abi.buffer_take(this);
  }
}

/** A call's arguments. Every procedure takes exactly this. */
@unmanaged @final
export class Args {
  private constructor() {}

  @inline get length(): i32 {
    return changetype<i32>(this);
  }

  @inline @operator("[]")
  at(index: i32): Bytes {
    check(<u32>index < <u32>this.length, "wrong number of arguments");
    return changetype<Bytes>(index + 1);
  }
}

/** The rows under a prefix or of a page, in the order that was asked for. */
@unmanaged @final
export class Rows {
  private constructor() {}

  @inline get length(): i32 {
    return <i32>changetype<Bytes>(this).toNumber();
  }

  key(index: i32): Bytes {
    assert(<u32>index < <u32>this.length, "no such row");
    return changetype<Bytes>(changetype<i32>(this) + 1 + 2 * index);
  }

  value(index: i32): Bytes {
    return changetype<Bytes>(changetype<i32>(this.key(index)) + 1);
  }
}

/** The rows that the call declared. A procedure sees its own writes. */
export namespace db {
  @inline export function get(key: Bytes): Bytes | null {
    return abi.get(key);
  }

  @inline export function has(key: Bytes): bool {
    return changetype<i32>(abi.get(key)) != 0;
  }

  /** The key's value. Aborts with `message` if it has none. */
  @inline export function need(key: Bytes, message: string): Bytes {
    const value = abi.get(key);
    check(changetype<i32>(value) != 0, message);
    return changetype<Bytes>(value);
  }

  @inline export function put(key: Bytes, value: Bytes): void {
    abi.put(key, value);
  }

  @inline export function remove(key: Bytes): void {
    abi.put(key, null);
  }

  /** The number under a key, or `absent` if the key does not exist. */
  @inline export function getNumber(key: Bytes, absent: i64 = 0): i64 {
    return abi.get_number(key, absent);
  }

  /** Adds to the number under a key, 0 if absent, and returns the sum. Aborts on overflow. */
  @inline export function add(key: Bytes, amount: i64): i64 {
    return abi.add(key, amount);
  }

  /**
   * Adds to a key without reading it, so the call may declare the key under `deposits`, and then
   * waits for nobody. The sum may pass 64 bits, and is kept behind a value that is not a number.
   */
  @inline export function deposit(key: Bytes, amount: i64): void {
    abi.deposit(key, amount);
  }

  @inline export function scan(prefix: Bytes): Rows {
    return abi.scan(prefix);
  }

  /**
   * The first `limit` rows under a prefix, or those that follow the key `after`. It costs the same however
   * many rows the prefix has. There are fewer than `limit` only at the end.
   */
  @inline export function range(prefix: Bytes, limit: i32, after: Bytes | null = null, reverse: bool = false): Rows {
    return abi.range(prefix, after, limit, i32(reverse));
  }

  /** As `range`, and the call may then change or remove those rows without declaring their keys. See `position` too. */
  @inline export function rangeToWrite(prefix: Bytes, limit: i32, after: Bytes | null = null, reverse: bool = false): Rows {
    return abi.range(prefix, after, limit, i32(reverse) | 2);
  }
}

/** The keys that a sent call or a timer will need, as in `keys().write(a).deposit(b)`. It finds any others by itself. */
@unmanaged @final
export class Keys {
  private constructor() {}

  @inline read(key: Bytes): Keys {
    return abi.declare_key(this, key, 0, 0);
  }

  @inline write(key: Bytes): Keys {
    return abi.declare_key(this, key, 0, 2);
  }

  @inline deposit(key: Bytes): Keys {
    return abi.declare_key(this, key, 0, 4);
  }

  @inline range(prefix: Bytes, limit: i32, reverse: bool = false): Keys {
    return abi.declare_key(this, prefix, limit, i32(reverse));
  }

  @inline rangeToWrite(prefix: Bytes, limit: i32, reverse: bool = false): Keys {
    return abi.declare_key(this, prefix, limit, i32(reverse) | 2);
  }

  /** For one that will itself send a call. */
  @inline send(): Keys {
    return this.write(text("{lockstep/timers/send}"));
  }
}

@inline
export function keys(): Keys {
  return changetype<Keys>(0);
}

/**
 * If this call commits, the cluster runs `procedure(argument)` of this module exactly once, as a later transaction, and
 * not before `dueMs`. If that aborts, it is tried again. The caller declares a write of `{lockstep/timers/send}`.
 */
@inline
export function send(procedure: string, argument: Bytes, needs: Keys = changetype<Keys>(0), dueMs: i64 = 0): void {
  abi.send(text(procedure), argument, dueMs, needs);
}

/**
 * A name for this call's place in the order, which sorts after those of all earlier calls. A key that holds it
 * may be put anywhere in a range that the caller has declared as written.
 */
@inline
export function position(): Bytes {
  return abi.position();
}

/**
 * Calls that the cluster makes by itself. A timer is named by a procedure of this module and one argument.
 * It is kept in rows, so a call that sets or cancels one needs `discover`, and an abort undoes that too.
 */
export namespace timers {
  /** Has `procedure(argument)` run once, when `now()` has reached `dueMs`. It replaces an earlier setting. */
  @inline export function set(procedure: string, argument: Bytes, dueMs: i64): void {
    abi.timer_set(text(procedure), argument, dueMs);
  }

  /** As `set`, with the keys that the procedure will need. */
  @inline export function setWithKeys(procedure: string, argument: Bytes, dueMs: i64, needs: Keys): void {
    abi.timer_set_with_keys(text(procedure), argument, dueMs, needs);
  }

  /** Does nothing if there is no such timer. */
  @inline export function cancel(procedure: string, argument: Bytes): void {
    abi.timer_cancel(text(procedure), argument);
  }
}

/** A number from 0 up with zeros in front, so that keys which hold it sort by it. Traps if it does not fit. */
export function padded(number: i64, digits: i32): Bytes {
  const plain = decimal(number);
  assert(number >= 0 && plain.length <= digits && digits <= 19, "the number does not fit in its digits");
  return text("0000000000000000000%", plain).slice(19 + plain.length - digits);
}

/**
 * Milliseconds since 1970 in UTC, like `Date.now()`. It stands still during a call, and never goes back
 * from one transaction to the next.
 */
@inline
export function now(): i64 {
  return abi.now();
}

/**
 * Random numbers that no caller can predict. An abort undoes the payment for a roll, so make every check
 * before you roll. One number tells nothing of the next.
 */
export namespace random {
  /** From 0 to `bound - 1`, each as likely as the others. Traps unless `bound` is positive. */
  @inline export function below(bound: i64): i64 {
    return abi.random_below(bound);
  }

  /** From `min` to `max`, both included, each as likely as the others. */
  @inline export function between(min: i64, max: i64): i64 {
    assert(min <= max, "the minimum is above the maximum");
    const count = unchecked(max - min + 1);
    if (count > 0) return min + abi.random_below(count);
    // The count has wrapped, so at least half of all numbers will do.
    let roll = abi.random();
    while (roll < min || roll > max) roll = abi.random();
    return roll;
  }

  /** 64 random bits. */
  @inline export function bits(): i64 {
    return abi.random();
  }
}

/** Aborts the transaction with the code `rejected`. */
export function reject(message: Bytes): void {
  abi.reject(message);
  unreachable();
}

/** Rejects the transaction with `message` unless the condition holds. */
@inline
export function check(condition: bool, message: string): void {
  if (!condition) reject(text(message));
}

/** `a + b` in 64 bits. Like a plain `+`, it aborts with `overflow` instead of wrapping. */
@inline
export function checkedAdd(a: i64, b: i64): i64 {
  return __add<i64>(a, b);
}

/** `a * b` in 64 bits, likewise. */
@inline
export function checkedMul(a: i64, b: i64): i64 {
  return __mul<i64>(a, b);
}

export namespace decimal {
  /** What the build makes of `decimal` with a `u64`. */
  export function unsigned(number: u64): Bytes {
    if (<i64>number >= 0) return abi.print_number(number);
    const digits = new Buffer();
    digits.append(abi.print_number(number / 10));
    digits.append(abi.print_number(number % 10));
    return digits.take();
  }
}
