// The latency histogram of the cluster. Nodes report counters since their start; this file turns them into a window.

import { callApi } from './api.js';
import { createElement, createNote, setContent } from './dom.js';
import { formatCount, formatQuantity, formatSeconds, sumValues } from './format.js';

const WINDOW_MILLIS = 5 * 60_000;
const RATE_WINDOW_MILLIS = 15_000;

/** The counters of each node at its previous reply: its buckets followed by its failures. */
const previousCounts = new Map();
let previousTime = null;
let intervals = [];

export async function refreshLatency() {
  const statistics = await callApi('cluster/query-statistics');
  const bounds = statistics.bucket_upper_bounds_seconds;
  const now = performance.now();
  const increments = takeIncrements(statistics.nodes);
  if (previousTime !== null) {
    intervals.push({ startTime: previousTime, counts: addCounts(increments, bounds) });
  }
  previousTime = now;
  intervals = intervals.filter((interval) => interval.startTime > now - WINDOW_MILLIS);

  const windowCounts = addCounts(intervals.map((interval) => interval.counts), bounds);
  const hasRecentQueries = sumValues(windowCounts) > 0;
  const counts = hasRecentQueries ? windowCounts : addCounts(statistics.nodes.map(listCounts), bounds);
  const buckets = counts.slice(0, -1);
  const answerCount = sumValues(buckets);
  setContent('latency-title', hasRecentQueries
    ? `all nodes, last ${formatSeconds(Math.round((now - intervals[0].startTime) / 1000))}`
    : 'all nodes, since their start');
  const quantiles = answerCount === 0 ? '' : [['median', 0.5], ['p90', 0.9], ['p99', 0.99]]
    .map(([name, quantile]) => `, ${name} ${formatQuantile(buckets, bounds, quantile)}`).join('');
  setContent('latency',
    createNote(`${formatCount(answerCount)} answered, ${formatCount(counts.at(-1))} failed${quantiles}`),
    answerCount === 0 ? null : createHistogram(buckets, bounds),
    answerCount === 0 ? null : createElement('div', { className: 'legend' }, 'Upper bound of each bucket in milliseconds'));
  return [
    ['Queries per second', formatRate(now)],
    ['Query latency, p99', answerCount === 0 ? '–' : formatQuantile(buckets, bounds, 0.99), counts.at(-1) > 0 ? 'warning' : ''],
  ];
}

function listCounts(node) {
  return [...node.bucket_counts, node.failure_count];
}

function addCounts(countLists, bounds) {
  return Array.from({ length: bounds.length + 2 }, (_, index) => sumValues(countLists.map((counts) => counts[index])));
}

/** A counter that decreased shows that its node has restarted. */
function takeIncrements(nodes) {
  return nodes.map((node) => {
    const counts = listCounts(node);
    const previous = previousCounts.get(node.name) ?? counts;
    previousCounts.set(node.name, counts);
    const increments = counts.map((count, index) => count - previous[index]);
    return increments.some((increment) => increment < 0) ? counts : increments;
  });
}

function formatRate(now) {
  const recent = intervals.filter((interval) => interval.startTime > now - RATE_WINDOW_MILLIS);
  const queryCount = sumValues(recent.flatMap((interval) => interval.counts));
  return recent.length === 0 ? '–' : (1000 * queryCount / (now - recent[0].startTime)).toFixed(1);
}

/** Returns the upper bound of the bucket that holds the quantile. */
function formatQuantile(buckets, bounds, quantile) {
  let remainingCount = Math.ceil(quantile * sumValues(buckets));
  const index = buckets.findIndex((count) => (remainingCount -= count) <= 0);
  return index < bounds.length ? `≤ ${formatSeconds(bounds[index])}` : `> ${formatSeconds(bounds.at(-1))}`;
}

function createHistogram(buckets, bounds) {
  const maxCount = Math.max(...buckets);
  const bars = buckets.map((count, index) => createElement('div', { title: formatQuantity(count, 'query', 'queries') },
    createElement('div', { className: 'slot' }, createElement('div', {
      className: 'bar',
      style: { height: count === 0 ? '0' : `max(2px, ${100 * count / maxCount}%)` },
    })),
    index < bounds.length ? String(bounds[index] * 1000) : '∞'));
  const firstIndex = Math.max(0, buckets.findIndex((count) => count > 0) - 1);
  const endIndex = Math.max(firstIndex + 10, buckets.findLastIndex((count) => count > 0) + 2);
  return createElement('div', { className: 'histogram' }, ...bars.slice(firstIndex, endIndex));
}
