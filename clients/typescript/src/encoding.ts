import { isInteger, parse } from "lossless-json";

/** Encodes `value` with sorted members, so that equal arguments have equal bytes, as a repeat with a key requires. */
export function encodeJson(value: unknown): string {
  const data = callToJson(value);
  if (typeof data === "string" || data === null) {
    return JSON.stringify(data);
  }
  if (Array.isArray(data)) {
    return `[${Array.from(data, encodeJson).join(",")}]`;
  }
  if (typeof data === "object") {
    const members = listMembers(data).map(([name, member]) => `${JSON.stringify(name)}:${encodeJson(member)}`);
    return `{${members.join(",")}}`;
  }
  return formatScalar(data);
}

/** Returns the query string with its `?`, or "". An array repeats its parameter, and an empty one is `name[]`. */
export function encodeQuery(argument: object): string {
  const parameters = listMembers(argument).flatMap(([name, member]) =>
    member === null ? [] : encodeParameters(name, Array.isArray(member) ? member : [member]),
  );
  return parameters.length === 0 ? "" : `?${parameters.join("&")}`;
}

function encodeParameters(name: string, values: unknown[]): string[] {
  return values.length === 0
    ? [encodeComponent(`${name}[]`)]
    : Array.from(values, (value) => `${encodeComponent(name)}=${encodeComponent(formatScalar(callToJson(value)))}`);
}

export function encodeSegment(name: string, text: string): string {
  // A URL parser resolves "." and ".." even if they are percent-encoded, which would address another route.
  if (typeof text !== "string" || ["", ".", ".."].includes(text)) {
    throw new TypeError(
      `${name}=${JSON.stringify(text)} cannot be sent: expected a string other than "", "." and ".."`,
    );
  }
  return encodeComponent(text);
}

/** Throws a `RangeError` for an integer beyond ±(2^53 - 1), or returns it as a `bigint` if `allowsBigIntegers`. */
export function decodeJson(text: string, allowsBigIntegers: boolean): unknown {
  // JSON.parse is several times faster, and exact for integers of up to 15 digits.
  if (!/(?<![.\d])\d{16}/.test(text)) {
    return JSON.parse(text);
  }
  return parse(text, null, (literal) => {
    const value = Number(literal);
    // A node writes each double with a fraction or an exponent.
    if (Number.isSafeInteger(value) || !isInteger(literal)) {
      return value;
    }
    if (!allowsBigIntegers) {
      throw new RangeError(`the integer ${literal} does not fit a number; call withBigIntegers() on the cell`);
    }
    return BigInt(literal);
  });
}

function encodeComponent(text: string): string {
  try {
    return encodeURIComponent(text);
  } catch (cause) {
    throw new TypeError(`${JSON.stringify(text)} has an unpaired surrogate, expected well-formed text`, { cause });
  }
}

/** Converts a `Date`, or the decimal of a library such as decimal.js, to its string. */
function callToJson(value: unknown): unknown {
  // An application may have added toJSON to the prototype of a bigint or another built-in type.
  if (typeof value !== "object" || Array.isArray(value)) {
    return value;
  }
  if (value instanceof Date) {
    // Unlike toJSON, which returns null, this throws for an invalid date.
    return value.toISOString();
  }
  const convertible = value as { toJSON?: () => unknown } | null;
  return typeof convertible?.toJSON === "function" ? convertible.toJSON() : value;
}

function listMembers(value: object): [string, unknown][] {
  // The content of a Map, Set or Promise is not in its properties, and would be lost.
  const tag = Object.prototype.toString.call(value);
  if (tag !== "[object Object]") {
    throw new TypeError(`The argument has an ${tag}, expected a plain object`);
  }
  return Object.entries(value)
    .filter(([, member]) => member !== undefined)
    .sort(([left], [right]) => (left < right ? -1 : 1));
}

function formatScalar(value: unknown): string {
  if (Object.is(value, -0)) {
    return "-0";
  }
  if (typeof value === "number" && Number.isFinite(value)) {
    // Such a number may have been rounded. With an exponent, a node accepts it as a double and refuses it as a long.
    return Math.abs(value) > Number.MAX_SAFE_INTEGER ? value.toExponential() : String(value);
  }
  if (typeof value === "string" || typeof value === "boolean" || typeof value === "bigint") {
    return String(value);
  }
  const description = typeof value === "number" ? value : `a value of type ${typeof value}`;
  throw new TypeError(`The argument has ${description}, expected a string, boolean, bigint or finite number`);
}
