// The tasks of each worker during the selected build. Rows shrink to 2 pixels, so that 400 workers fit on one screen.

import { callApi } from './api.js';
import { getSelectedBuild, hasListedBuilds } from './builds.js';
import { createElement, getElement, setContent, showMessage } from './dom.js';
import { compareNames, formatSeconds, sumValues } from './format.js';
import { classifyWorkers, describeMissingData, describeStragglers, getStep } from './stragglers.js';

/** By the first word of a span's name. Later kinds are drawn over earlier ones, so computation covers waiting. */
const KIND_COLORS = new Map([
  ['Other', '#cdd4de'], ['Replicate', '#c3a6e8'], ['Pull', '#f2c069'], ['Sync', '#e8906b'],
  ['Assign', '#b5d67a'], ['Sort', '#dd8fb8'], ['Write', '#45b5aa'], ['Train', '#4f9f5a'],
  ['Build', '#4479e0'],
]);
const KINDS_OF_PARTITION_TASKS = {
  Accumulate: 'Train', CountChildren: 'Assign', DelegatedCountChildren: 'Assign', SortBySubtree: 'Sort', DelegatedSortBySubtree: 'Sort',
};
const LABEL_WIDTH = 96;
const LABEL_HEIGHT = 13;
const PHASE_HEIGHT = 24;
const AXIS_HEIGHT = 20;
const TARGET_ROWS_HEIGHT = 600;
const MIN_TICK_WIDTH = 60;
const MAX_TICK_COUNT = 12;
const EMPTY_PROFILE = { phases: [], nodes: [], incomplete_workers: [] };

/** Every node answers a profile request, so a running build is sampled less often in a larger cluster. */
const MIN_REFRESH_MILLIS = 2000;
const REFRESH_MILLIS_PER_WORKER = 50;

/** An incomplete profile is requested again at doubling intervals up to this, since an unreachable worker may return. */
const MAX_RETRY_MILLIS = 60_000;

const canvas = getElement('timeline');
const tooltip = getElement('timeline-tooltip');
const order = getElement('timeline-order');

/** The profile on display: when it was last requested, and when it was first requested for this `key`. */
let loaded = { key: null, time: 0, firstTime: 0 };
let model = createModel(EMPTY_PROFILE);

export async function refreshTimeline() {
  if (!hasListedBuilds()) {
    return;
  }
  const build = getSelectedBuild();
  const key = `${build?.id}/${build?.state}`;
  if (key !== loaded.key || performance.now() - loaded.time > getRefreshMillis(build)) {
    renderProfile(build, build ? await callApi(`builds/${build.id}/profile`) : EMPTY_PROFILE);
    const time = performance.now();
    loaded = { key, time, firstTime: key === loaded.key ? loaded.firstTime : time };
  }
}

function getRefreshMillis(build) {
  const runningMillis = Math.max(MIN_REFRESH_MILLIS, REFRESH_MILLIS_PER_WORKER * model.workers.length);
  if (build?.state === 'running') {
    return runningMillis;
  }
  return model.workers.some((worker) => worker.isIncomplete)
    ? Math.max(runningMillis, Math.min(MAX_RETRY_MILLIS, loaded.time - loaded.firstTime))
    : Infinity;
}

function renderProfile(build, profile) {
  model = createModel(profile);
  setContent('timeline-title', build && `build ${build.id} of ${build.dataset}, ${build.state}`);
  setContent('stragglers', build ? describeStragglers(model) : 'No build is running or committed.');
  showMessage('timeline-warning', describeMissingData(model));
  setContent('timeline-legend', ...[...KIND_COLORS].reverse().filter(([kind]) => model.kinds.has(kind)).map(([kind, background]) =>
    createElement('span', {}, createElement('i', { style: { background } }), kind)));
  drawTimeline();
}

function getEndSeconds(span) {
  return span.start_seconds + span.duration_seconds;
}

function getKind(span) {
  const step = getStep(span);
  return KIND_COLORS.has(step) ? step : KINDS_OF_PARTITION_TASKS[step] ?? 'Other';
}

function createModel(profile) {
  const nodes = new Map(profile.nodes.filter((node) => node.role === 'worker').map((node) => [node.name, node]));
  const incompleteNames = new Set(profile.incomplete_workers);
  const workers = [...new Set([...nodes.keys(), ...incompleteNames])].map((name) => {
    const { spans = [], phases = {} } = nodes.get(name) ?? {};
    return {
      name,
      spans,
      spansByKind: Map.groupBy(spans, getKind),
      finishSeconds: Math.max(0, ...spans.map(getEndSeconds)),
      cpuSeconds: sumValues(Object.values(phases).map((usage) => usage.cpu_seconds)),
      isIncomplete: incompleteNames.has(name),
    };
  });
  const durationSeconds = Math.max(0, ...workers.map((worker) => worker.finishSeconds), ...profile.phases.map(getEndSeconds));
  return {
    ...classifyWorkers(workers, durationSeconds),
    phases: profile.phases,
    durationSeconds,
    kinds: new Set(workers.flatMap((worker) => [...worker.spansByKind.keys()])),
    rowHeight: Math.max(2, Math.min(22, Math.floor(TARGET_ROWS_HEIGHT / workers.length))),
  };
}

/** Workers with missing data and stragglers precede the others, so that they are found among hundreds. */
function compareByFinish(first, second) {
  return second.isIncomplete - first.isIncomplete
    || second.isStraggler - first.isStraggler
    || second.finishSeconds - first.finishSeconds;
}

function getX(seconds) {
  return LABEL_WIDTH + seconds / model.durationSeconds * (canvas.clientWidth - LABEL_WIDTH);
}

function drawTimeline() {
  model.workers.sort(order.value === 'name' ? (first, second) => compareNames(first.name, second.name) : compareByFinish);
  const bottom = PHASE_HEIGHT + model.workers.length * model.rowHeight;
  const height = model.durationSeconds > 0 ? bottom + AXIS_HEIGHT : 0;
  canvas.style.height = `${height}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  if (height === 0) {
    return;
  }
  const context = canvas.getContext('2d');
  const style = getComputedStyle(canvas);
  const getColor = (name) => style.getPropertyValue(`--${name}`);
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `12px ${style.fontFamily}`;
  context.textBaseline = 'middle';
  drawPhases(context, getColor, bottom);
  drawWorkers(context, getColor);
  drawAxis(context, getColor, bottom);
}

function drawPhases(context, getColor, bottom) {
  for (const phase of model.phases) {
    const left = getX(phase.start_seconds);
    const width = getX(getEndSeconds(phase)) - left;
    context.fillStyle = getColor('line');
    context.fillRect(left, 0, Math.max(1, width - 2), PHASE_HEIGHT - 5);
    context.fillRect(left, 0, 1, bottom);
    context.fillStyle = getColor('text');
    const caption = [`${phase.name} ${formatSeconds(phase.duration_seconds)}`, phase.name]
      .find((text) => context.measureText(text).width < width - 8);
    context.fillText(caption ?? '', left + 4, 10);
  }
}

function drawWorkers(context, getColor) {
  const { rowHeight } = model;
  const barHeight = rowHeight - Math.floor(rowHeight / 4);
  const left = getX(0);
  const pixelsPerSecond = getX(1) - left;
  let nextLabelTop = 0;
  model.workers.forEach((worker, row) => {
    const top = PHASE_HEIGHT + row * rowHeight;
    if (worker.isIncomplete) {
      drawMissingInterval(context, getColor, worker, top, barHeight);
    }
    for (const [kind, color] of KIND_COLORS) {
      context.fillStyle = color;
      for (const span of worker.spansByKind.get(kind) ?? []) {
        const width = Math.max(1, span.duration_seconds * pixelsPerSecond - 0.5);
        context.fillRect(left + span.start_seconds * pixelsPerSecond, top, width, barHeight);
      }
    }
    context.fillStyle = getColor(worker.isStraggler ? 'bad' : 'muted');
    if (worker.isStraggler) {
      context.fillRect(LABEL_WIDTH - 8, top, 5, barHeight);
    }
    if (top >= nextLabelTop) {
      context.fillText(worker.name, 0, top + barHeight / 2, LABEL_WIDTH - 12);
      nextLabelTop = top + (rowHeight < LABEL_HEIGHT ? 3 * LABEL_HEIGHT : 0);
    }
  });
}

/** Shades the time before the first recorded task, which would otherwise look idle. */
function drawMissingInterval(context, getColor, worker, top, height) {
  const width = getX(Math.min(model.durationSeconds, ...worker.spans.map((span) => span.start_seconds))) - LABEL_WIDTH;
  context.fillStyle = getColor('warning');
  context.fillRect(LABEL_WIDTH - 8, top, 5, height);
  context.globalAlpha = 0.15;
  context.fillRect(LABEL_WIDTH, top, width, height);
  context.globalAlpha = 1;
  const caption = 'data missing';
  if (height >= LABEL_HEIGHT && context.measureText(caption).width < width - 8) {
    context.fillText(caption, LABEL_WIDTH + 4, top + height / 2);
  }
}

function drawAxis(context, getColor, bottom) {
  const minStep = model.durationSeconds / Math.min(MAX_TICK_COUNT, (canvas.clientWidth - LABEL_WIDTH) / MIN_TICK_WIDTH);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((size) => size >= minStep);
  context.fillStyle = getColor('muted');
  for (let tick = 0; getX(tick * step) < canvas.clientWidth - 40; tick++) {
    context.fillRect(getX(tick * step), bottom, 1, 5);
    context.fillText(`${Number((tick * step).toPrecision(3))} s`, getX(tick * step) + 3, bottom + 11);
  }
  context.strokeStyle = getColor('text');
  context.setLineDash([4, 3]);
  context.moveTo(getX(model.medianSeconds), PHASE_HEIGHT - 4);
  context.lineTo(getX(model.medianSeconds), bottom);
  context.stroke();
}

function showTooltip({ offsetX, offsetY }) {
  const worker = model.workers[Math.floor((offsetY - PHASE_HEIGHT) / model.rowHeight)];
  tooltip.hidden = !worker;
  if (worker) {
    const seconds = (offsetX - LABEL_WIDTH) / (getX(1) - LABEL_WIDTH);
    const spans = worker.spans.filter((span) => span.start_seconds <= seconds && seconds <= getEndSeconds(span));
    tooltip.textContent = [
      worker.isIncomplete
        ? `${worker.name}: data is missing`
        : `${worker.name}: ${formatSeconds(worker.cpuSeconds)} of CPU, last task ended at ${formatSeconds(worker.finishSeconds)}`,
      ...spans.slice(0, 8).map((span) => `${span.name}: ${formatSeconds(span.duration_seconds)}`),
    ].join('\n');
    tooltip.style.left = `${Math.min(offsetX + 12, canvas.clientWidth - tooltip.offsetWidth)}px`;
    tooltip.style.top = `${offsetY + 16}px`;
  }
}

canvas.onmousemove = showTooltip;
canvas.onmouseleave = () => { tooltip.hidden = true; };
order.onchange = drawTimeline;
addEventListener('resize', drawTimeline);
matchMedia('(prefers-color-scheme: dark)').onchange = drawTimeline;
