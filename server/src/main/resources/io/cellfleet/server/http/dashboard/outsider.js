// @ts-check
// The notice about the page's own node while that is outside the fleet, where no peer can describe it.

import { fetchOwnReport } from "./api.js";
import { ERROR_STATUSES } from "./charts.js";
import { formatRate, sumValues } from "./format.js";

/** Spans more than the timeout of a store request. */
const SAMPLE_COUNT = 12;

const notice = /** @type {HTMLElement} */ (document.getElementById("outsider"));

/** @type {{timeMs: number, counters: Record<string, number>}[]} */
const samples = [];

export function hideOutsiderNotice() {
  notice.hidden = true;
  samples.length = 0;
}

/** Hides the notice instead if the node does not answer, or is not waiting to join. */
export async function showOutsiderNotice() {
  const report = await fetchOwnReport().catch(() => null);
  if (report?.state !== "starting") return hideOutsiderNotice();
  samples.push({ timeMs: performance.now(), counters: report.counters });
  if (samples.length > SAMPLE_COUNT) samples.shift();
  const errorRate = sumValues(ERROR_STATUSES, (/** @type {number} */ status) => computeRate(`responses_${status}`));
  const isCutOff = computeRate("store_failures") > 0 && computeRate("store_completed_writes") === 0;
  notice.textContent = [
    `${report.nodeId} has not joined or rejoined the fleet.`,
    isCutOff ? "Its requests to the store fail; its log has the error." : "Its log says what it waits for.",
    errorRate > 0 ? `It answers ${formatRate(errorRate)} requests/s with an error.` : "",
  ].join(" ");
  notice.hidden = false;
}

/**
 * Returns the increase per second of the counter `name`. A restart resets it, which gives 0.
 *
 * @type {(name: string) => number}
 */
function computeRate(name) {
  const [first, last] = [samples[0], samples[samples.length - 1]];
  const increase = (last.counters[name] ?? 0) - (first.counters[name] ?? 0);
  return increase > 0 ? (1000 * increase) / (last.timeMs - first.timeMs) : 0;
}
