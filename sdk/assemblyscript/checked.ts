// What the build makes of a program's arithmetic on integers. arithmetic.mjs finds these by name.

import { overflow } from "./abi";

export function __add<T extends number>(a: T, b: T): T {
  const sum = <T>unchecked(a + b);
  if (isSigned<T>() ? ((a ^ sum) & (b ^ sum)) < 0 : sum < a) overflow();
  return sum;
}

export function __sub<T extends number>(a: T, b: T): T {
  const difference = <T>unchecked(a - b);
  if (isSigned<T>() ? ((a ^ b) & (a ^ difference)) < 0 : a < b) overflow();
  return difference;
}

export function __mul<T extends number>(a: T, b: T): T {
  const product = <T>unchecked(a * b);
  if (isSigned<T>() && a == <T>-1 ? b != 0 && product == b : a != 0 && product / a != b) overflow();
  return product;
}

export function __pow<T extends number>(base: T, exponent: T): T {
  if (exponent < 2) return <T>unchecked(base ** exponent);
  const half = __pow<T>(__mul<T>(base, base), exponent >> 1);
  return exponent & 1 ? __mul<T>(half, base) : half;
}

/** For a conversion between a signed and an unsigned type, both of which hold it if its top bit is clear. */
export function __sign<T extends number>(a: T): T {
  if (isSigned<T>() ? a < 0 : a >> <T>(8 * sizeof<T>() - 1) != 0) overflow();
  return a;
}
