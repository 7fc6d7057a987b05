// Finds the workers that delayed a build. Finishing late is no proof: a healthy worker finishes late when it waits for
// a slow peer or takes over its tasks. A straggler must therefore also be slow in steps that involve no other node.

import { compareNames, formatQuantity, formatSeconds, sumValues } from './format.js';

const LOCAL_STEPS = new Set(['Accumulate', 'CountChildren', 'Build', 'Write', 'Sync']);

/** A delay counts if it exceeds this fraction of the build's duration, and MIN_DELAY_SECONDS. */
const MIN_DELAY_FRACTION = 0.05;
const MIN_DELAY_SECONDS = 0.5;

/** The slowdown that makes a straggler of a worker that finished late, and of one whose tasks went to others in time. */
const MIN_SLOWDOWN_IF_LATE = 1.4;
const MIN_SLOWDOWN = 2;

const MAX_LISTED_WORKER_COUNT = 8;

export function getStep(span) {
  return span.name.split(' ')[0];
}

function computeMedian(values) {
  return values.toSorted((first, second) => first - second)[(values.length - 1) >> 1] ?? 0;
}

/** Returns the `count` and the total `seconds` of each local `step` of a worker. */
function summarizeLocalSteps(worker) {
  return [...Map.groupBy(worker.spans.filter((span) => LOCAL_STEPS.has(getStep(span))), getStep)]
    .map(([step, spans]) => ({ step, count: spans.length, seconds: sumValues(spans.map((span) => span.duration_seconds)) }));
}

/** Returns the median `finishSeconds`, and the workers with `delaySeconds`, `slowdown`, `isLate` and `isStraggler`. */
export function classifyWorkers(workers, durationSeconds) {
  const minDelaySeconds = Math.max(MIN_DELAY_SECONDS, MIN_DELAY_FRACTION * durationSeconds);
  const medianSeconds = computeMedian(workers.map((worker) => worker.finishSeconds).filter((seconds) => seconds > 0));
  const summaries = workers.map(summarizeLocalSteps);
  const medianStepSeconds = new Map([...Map.groupBy(summaries.flat(), ({ step }) => step)]
    .map(([step, totals]) => [step, computeMedian(totals.map(({ count, seconds }) => seconds / count))]));
  const classifyWorker = (worker, index) => {
    const actualSeconds = sumValues(summaries[index].map(({ seconds }) => seconds));
    const expectedSeconds = sumValues(summaries[index].map(({ step, count }) => count * medianStepSeconds.get(step)));
    const slowdown = expectedSeconds > 0 ? actualSeconds / expectedSeconds : 1;
    const delaySeconds = worker.finishSeconds - medianSeconds;
    const isLate = delaySeconds > minDelaySeconds;
    const isStraggler = actualSeconds - expectedSeconds > minDelaySeconds && slowdown > (isLate ? MIN_SLOWDOWN_IF_LATE : MIN_SLOWDOWN);
    return { ...worker, delaySeconds, slowdown, isLate, isStraggler };
  };
  return { medianSeconds, workers: workers.map(classifyWorker) };
}

function formatList(items) {
  const unlistedCount = items.length - MAX_LISTED_WORKER_COUNT;
  return items.slice(0, MAX_LISTED_WORKER_COUNT).join(', ') + (unlistedCount > 0 ? ` and ${unlistedCount} more` : '');
}

export function describeStragglers({ workers, medianSeconds }) {
  if (medianSeconds === 0) {
    return 'No tasks are recorded. Nodes keep the tasks of their last four builds in memory.';
  }
  const stragglers = workers.filter((worker) => worker.isStraggler)
    .sort((first, second) => second.slowdown - first.slowdown)
    .map(({ name, isLate, delaySeconds, slowdown }) =>
      `${name} (${isLate ? `+${formatSeconds(delaySeconds)}, ` : ''}${slowdown.toFixed(1)} times as slow)`);
  const scope = workers.some((worker) => worker.isIncomplete) ? ' in the recorded tasks' : '';
  return `${formatQuantity(workers.length, 'worker')}. The median worker ended its last task at ${formatSeconds(medianSeconds)} (dashed line). `
    + (stragglers.length === 0 ? `No stragglers${scope}.` : `Stragglers: ${formatList(stragglers)}.`);
}

/** Returns an empty string if the record of every worker is complete. */
export function describeMissingData({ workers }) {
  const names = workers.filter((worker) => worker.isIncomplete).map((worker) => worker.name).sort(compareNames);
  return names.length === 0 ? '' : `Data is missing for ${formatList(names)}. `
    + 'A worker that has restarted or is unreachable cannot report its tasks, and may have delayed the others.';
}
