// Formats values and creates elements. Strings only ever become text nodes.

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];
const TIME_OF_DAY_MAX_AGE_MS = 12 * 3600_000;
const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const compareText = new Intl.Collator("en", { numeric: true }).compare;
export const sumValues = (items, getValue) => items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);
export const formatCount = (count) => (count < 100_000 ? integerFormat : compactFormat).format(count);
export const formatRate = (rate) => (rate > 0 && rate < 1 ? Math.max(rate, 0.1).toFixed(1) : formatCount(rate));
export const formatMillis = (millis) => `${millis > 0 && millis < 10 ? millis.toFixed(1) : formatCount(millis)} ms`;

export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), BYTE_UNITS.length - 1);
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

export function formatTime(dateSeconds) {
  const date = new Date(dateSeconds * 1000);
  return Date.now() - date < TIME_OF_DAY_MAX_AGE_MS ? date.toTimeString().slice(0, 8) : date.toDateString().slice(4, 10);
}

/** Writes control and format characters, such as U+202E, as JSON escapes, so that they neither hide nor reorder text. */
export const escapeInvisible = (text) =>
  text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (character) =>
    character.split("").map((unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`).join(""),
  );

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}
