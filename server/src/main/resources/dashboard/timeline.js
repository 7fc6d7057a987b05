// The tasks of each worker during the selected build. Rows shrink to 2 pixels, so that 400 workers fit on one screen.

import { callApi } from './api.js';
import { getSelectedBuild } from './builds.js';
import { createElement, getElement, setContent } from './dom.js';
import { compareNames, formatSeconds, sumValues } from './format.js';

/** By the first word of a span's name. Later kinds are drawn over earlier ones, so computation covers waiting. */
const KIND_COLORS = new Map([
  ['Other', '#cdd4de'], ['Replicate', '#c3a6e8'], ['Pull', '#f2c069'], ['Sync', '#e8906b'],
  ['Assign', '#b5d67a'], ['Sort', '#dd8fb8'], ['Write', '#45b5aa'], ['Train', '#4f9f5a'],
  ['Build', '#4479e0'],
]);
const KINDS_OF_PARTITION_TASKS = { Accumulate: 'Train', TakeCensus: 'Assign', SortByShard: 'Sort' };
const LABEL_WIDTH = 96;
const LABEL_HEIGHT = 13;
const PHASE_HEIGHT = 24;
const AXIS_HEIGHT = 20;
const TARGET_ROWS_HEIGHT = 600;
const MAX_LISTED_STRAGGLER_COUNT = 8;

/** A straggler finishes its tasks later than the median worker by a fraction of the build's duration, and by 0.5 s. */
const STRAGGLER_FRACTION = 0.05;
const MIN_STRAGGLER_SECONDS = 0.5;

/** Every node answers a profile request, so a running build is sampled less often in a larger cluster. */
const MIN_REFRESH_MILLIS = 2000;
const REFRESH_MILLIS_PER_WORKER = 50;

const canvas = getElement('timeline');
const tooltip = getElement('timeline-tooltip');
const order = getElement('timeline-order');

let loaded = { key: null, time: 0 };
let model = createModel({ phases: [], nodes: [] });

export async function refreshTimeline() {
  const build = getSelectedBuild();
  if (!build) {
    return;
  }
  const key = `${build.id}/${build.state}`;
  const refreshMillis = Math.max(MIN_REFRESH_MILLIS, REFRESH_MILLIS_PER_WORKER * model.workers.length);
  if (key !== loaded.key || (build.state === 'running' && performance.now() - loaded.time > refreshMillis)) {
    renderProfile(build, await callApi(`builds/${build.id}/profile`));
    loaded = { key, time: performance.now() };
  }
}

export function renderProfile(build, profile) {
  model = createModel(profile);
  setContent('timeline-title', `build ${build.id} of ${build.dataset}, ${build.state}`);
  setContent('stragglers', describeStragglers());
  setContent('timeline-legend', ...[...KIND_COLORS].reverse().filter(([kind]) => model.kinds.has(kind)).map(([kind, background]) =>
    createElement('span', {}, createElement('i', { style: { background } }), kind)));
  drawTimeline();
}

function getEndSeconds(span) {
  return span.start_seconds + span.duration_seconds;
}

function getKind(span) {
  const word = span.name.split(' ')[0];
  return KIND_COLORS.has(word) ? word : KINDS_OF_PARTITION_TASKS[word] ?? 'Other';
}

function createModel(profile) {
  const workers = profile.nodes.filter((node) => node.role === 'worker').map((node) => ({
    name: node.name,
    spansByKind: Map.groupBy(node.spans, getKind),
    spans: node.spans,
    finishSeconds: Math.max(0, ...node.spans.map(getEndSeconds)),
    cpuSeconds: sumValues(Object.values(node.phases).map((usage) => usage.cpu_seconds)),
  }));
  const finishTimes = workers.map((worker) => worker.finishSeconds).filter((seconds) => seconds > 0).sort((a, b) => a - b);
  const durationSeconds = Math.max(0, ...finishTimes, ...profile.phases.map(getEndSeconds));
  const medianSeconds = finishTimes[(finishTimes.length - 1) >> 1] ?? 0;
  for (const worker of workers) {
    worker.delaySeconds = worker.finishSeconds - medianSeconds;
    worker.isStraggler = worker.delaySeconds > Math.max(MIN_STRAGGLER_SECONDS, STRAGGLER_FRACTION * durationSeconds);
  }
  return {
    workers,
    phases: profile.phases,
    durationSeconds,
    medianSeconds,
    kinds: new Set(workers.flatMap((worker) => [...worker.spansByKind.keys()])),
    rowHeight: Math.max(2, Math.min(22, Math.floor(TARGET_ROWS_HEIGHT / workers.length))),
  };
}

function compareByFinish(first, second) {
  return second.finishSeconds - first.finishSeconds;
}

function describeStragglers() {
  if (model.medianSeconds === 0) {
    return 'No tasks are recorded. Nodes keep the tasks of their last four builds in memory.';
  }
  const stragglers = model.workers.filter((worker) => worker.isStraggler).sort(compareByFinish);
  const names = stragglers.slice(0, MAX_LISTED_STRAGGLER_COUNT)
    .map((worker) => `${worker.name} (+${formatSeconds(worker.delaySeconds)})`);
  const unlistedCount = stragglers.length - names.length;
  return `${model.workers.length} workers. The median worker ended its last task at ${formatSeconds(model.medianSeconds)} (dashed line). `
    + (names.length === 0 ? 'No stragglers.' : `Stragglers: ${names.join(', ')}${unlistedCount > 0 ? ` and ${unlistedCount} more` : ''}.`);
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

function drawAxis(context, getColor, bottom) {
  const magnitude = 10 ** Math.floor(Math.log10(model.durationSeconds / 10));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((size) => model.durationSeconds / size <= 12);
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
      `${worker.name}: ${formatSeconds(worker.cpuSeconds)} of CPU, last task ended at ${formatSeconds(worker.finishSeconds)}`,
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
