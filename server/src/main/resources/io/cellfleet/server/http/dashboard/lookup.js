// @ts-check
// The form that looks up one cell, and its result. The result is not refreshed by the polls.

import { UnauthorizedError, fetchCell } from "./api.js";
import { createElement, escapeInvisible, formatBytes, formatCount, formatTime } from "./format.js";

/** @typedef {{json: string, omittedBytes: number}} StoredJson */
/**
 * @template T
 * @typedef {{entries: (T & StoredJson)[], hasMore: boolean}} Excerpt
 */
/**
 * @typedef {object} Cell
 * @property {string} type
 * @property {string} id
 * @property {string} owner
 * @property {number} version
 * @property {string[]} knownTypes
 * @property {Excerpt<{name: string}>} values
 * @property {{entries: (Excerpt<{key: string, omittedKeyBytes: number}> & {name: string, size: number})[], hasMore: boolean}} maps
 * @property {Excerpt<{name: string, time: string, method: string}>} alarms
 * @property {Excerpt<{type: string, id: string, method: string}>} messages
 * @property {Excerpt<{method: string, attemptNumber: number}>} [tasks] An owner of 0.4.0 reports neither tasks nor handlers.
 * @property {Excerpt<{method: string, awaitedOutcomeCount: number}>} [handlers]
 */

const form = /** @type {HTMLFormElement} */ (document.getElementById("lookup"));
const status = /** @type {HTMLElement} */ (document.getElementById("lookup-status"));
const result = /** @type {HTMLElement} */ (document.getElementById("cell"));
const [typeInput, idInput, keyInput] = form.querySelectorAll("input");

/** Numbers the lookups, so that a late answer does not replace a later one. */
let lookupCount = 0;

form.addEventListener("submit", (event) => {
  event.preventDefault();
  showCell(typeInput.value.trim(), idInput.value, keyInput.value);
});

/** @type {(type: string, id: string) => void} */
export function lookUpCell(type, id) {
  [typeInput.value, idInput.value, keyInput.value] = [type, id, ""];
  idInput.focus();
  form.scrollIntoView({ block: "center" });
  // An input drops the line breaks that an id may have.
  showCell(type, id, "");
}

/** @type {(type: string, id: string, fromKey: string) => Promise<void>} */
async function showCell(type, id, fromKey) {
  const lookupNumber = ++lookupCount;
  result.replaceChildren();
  setStatus("", "Looking up");
  try {
    const cell = await fetchCell({ type, id, fromKey });
    if (lookupNumber === lookupCount) renderCell(cell);
  } catch (error) {
    const reason = error instanceof UnauthorizedError ? "The node refused the token" : /** @type {Error} */ (error).message;
    if (lookupNumber === lookupCount) setStatus("error", `The lookup failed: ${reason}`);
  }
}

/** @type {(className: string, text: string) => void} */
function setStatus(className, text) {
  Object.assign(status, { className, textContent: escapeInvisible(text) });
}

/** @type {(cell: Cell) => void} */
function renderCell({ type, id, owner, version, knownTypes, values, maps, alarms, messages, tasks, handlers }) {
  const isEmpty = [values, maps, alarms, messages, tasks, handlers].every((excerpt) => !excerpt?.entries.length);
  if (isEmpty && !knownTypes.includes(type)) {
    return setStatus("error", `The application on ${owner} has no type "${type}". It has: ${knownTypes.join(", ")}`);
  }
  const summary = `${type} ${JSON.stringify(id)} · version ${version} · read from ${owner} at ${formatTime(Date.now() / 1000)}`;
  setStatus("", isEmpty ? `${summary} · no state, alarm or pending message` : summary);
  if (isEmpty) return;
  result.replaceChildren(
    ...renderExcerpt("Values", ["Name", "Value"], values, (value) => [value.name]),
    ...maps.entries.flatMap((map) =>
      renderExcerpt(`Map ${map.name}`, ["Key", "Value"], map, (entry) => [entry.omittedKeyBytes > 0 ? `${entry.key}…` : entry.key], `${map.entries.length} of ${formatCount(map.size)} shown`),
    ),
    ...(maps.hasMore ? [createElement("p", "", "The cell has further maps.")] : []),
    ...renderExcerpt("Alarms", ["Name", "Time", "Method", "Argument"], alarms, (alarm) => [alarm.name, alarm.time, alarm.method]),
    ...renderExcerpt("Pending messages", ["Receiver", "Method", "Argument"], messages, (message) => [`${message.type}/${message.id}`, message.method]),
    ...(tasks && handlers
      ? [
          ...renderExcerpt("Pending tasks", ["Method", "Attempts", "Argument"], tasks, (task) => [task.method, String(task.attemptNumber)]),
          ...renderExcerpt("Pending handlers", ["Method", "Awaited outcomes", "Argument"], handlers, (handler) => [handler.method, String(handler.awaitedOutcomeCount)]),
        ]
      : [createElement("p", "", `${owner} runs an earlier release, which does not report pending tasks and handlers.`)]),
  );
}

/**
 * Returns a heading and a table, whose last column is each entry's JSON.
 *
 * @type {<T>(title: string, headings: string[], excerpt: Excerpt<T>, listTexts: (entry: T) => string[], note?: string) => HTMLElement[]}
 */
function renderExcerpt(title, headings, { entries, hasMore }, listTexts, note) {
  const heading = createElement("h3", "", title, " ", createElement("small", "", note ?? (hasMore ? `first ${entries.length} shown` : entries.length || "none")));
  if (entries.length === 0) return [heading];
  const rows = entries.map((entry) => {
    const texts = listTexts(entry).map((text) => createElement("td", "", createElement("bdi", "", escapeInvisible(text))));
    const omission = entry.omittedBytes > 0 ? [createElement("span", "badge warning", `${formatBytes(entry.omittedBytes)} omitted`)] : [];
    return createElement("tr", "", ...texts, createElement("td", "", createElement("code", "", escapeInvisible(entry.json)), ...omission));
  });
  const head = createElement("thead", "", createElement("tr", "", ...headings.map((text) => createElement("th", "", text))));
  return [heading, createElement("div", "scroll", createElement("table", "", head, createElement("tbody", "", ...rows)))];
}
