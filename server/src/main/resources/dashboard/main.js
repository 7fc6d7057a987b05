// Signs in, and keeps each panel up to date.

import { callApi, hasToken, setToken } from './api.js';
import { refreshBuilds, refreshSchedules } from './builds.js';
import { refreshDatasets } from './datasets.js';
import { createElement, getElement, setContent, showMessage } from './dom.js';
import { refreshLatency } from './latency.js';
import { refreshNodes } from './nodes.js';
import { refreshTimeline } from './timeline.js';
import { refreshTree } from './tree.js';

/**
 * A refresh function may return summary tiles, each as [title, value, tone]. `id` is an element in the panel's card, and
 * `dependentIds` are elements in the other cards that show its data.
 */
const PANELS = [
  { id: 'nodes', refresh: refreshNodes, intervalMillis: 3000, needsAdmin: true, needsLeader: true },
  { id: 'builds', refresh: refreshBuilds, intervalMillis: 1000, needsAdmin: true, needsLeader: true, dependentIds: ['timeline'] },
  { id: 'schedules', refresh: refreshSchedules, intervalMillis: 5000, needsAdmin: true, needsLeader: true },
  { id: 'latency', refresh: refreshLatency, intervalMillis: 3000, needsAdmin: true },
  { id: 'timeline', refresh: refreshTimeline, intervalMillis: 500, needsAdmin: true, needsLeader: true },
  { id: 'datasets', refresh: refreshDatasets, intervalMillis: 3000, needsLeader: true, dependentIds: ['tree-map', 'query-form'] },
  { id: 'tree-map', refresh: refreshTree, intervalMillis: 3000 },
];
const RETRY_MILLIS = 2000;

/** A request is reported as overdue long before its timeout, and its reply is still used. */
const OVERDUE_MILLIS = 4000;
const OVERDUE_MESSAGE = `No reply within ${OVERDUE_MILLIS / 1000} s. This node may be hung, or the cluster may have no leader. `
  + 'Any other node serves the same dashboard.';

/** Returns after `millis`, or as soon as the tab is shown or hidden. */
function awaitNextPoll(millis) {
  const signal = AbortSignal.timeout(millis);
  return new Promise((resolve) => {
    signal.onabort = resolve;
    document.addEventListener('visibilitychange', resolve, { signal });
  });
}

function awaitReply(reply, onOverdue) {
  const timer = setTimeout(onOverdue, OVERDUE_MILLIS);
  return reply.finally(() => clearTimeout(timer));
}

function renderSummary() {
  setContent('summary', ...PANELS.flatMap(({ tiles = [], problem }) => tiles.map(([title, value, tone = '']) =>
    createElement('div', { className: `card ${problem ? 'stale' : tone}` },
      createElement('span', { className: 'muted' }, title), createElement('strong', {}, value)))));
  const findCards = (panels) => panels.flatMap(({ id, dependentIds = [] }) => [id, ...dependentIds]).map((id) => getElement(id).closest('.card'));
  const staleCards = findCards(PANELS.filter((panel) => panel.problem));
  findCards(PANELS).forEach((card) => card.classList.toggle('stale', staleCards.includes(card)));
  const problem = PANELS.find((panel) => panel.problem)?.problem;
  showMessage('alert', problem ? `The grey panels are out of date: ${problem}` : '');
}

/**
 * Without a leader each request waits for seconds. All windows share six connections to the node, so they retry one panel
 * at a time, which leaves connections for searches.
 */
function refreshPanel(panel) {
  return panel.problem && panel.needsLeader ? navigator.locks.request('gngtree.retry', panel.refresh) : panel.refresh();
}

/** Polls until the token is refused. A hidden tab sends no requests. */
async function pollPanel(panel) {
  for (;;) {
    if (!document.hidden) {
      try {
        panel.tiles = await awaitReply(refreshPanel(panel), () => {
          panel.problem ??= OVERDUE_MESSAGE;
          renderSummary();
        });
        panel.problem = null;
      } catch (error) {
        if (error.code === 'unauthenticated') {
          location.reload();
          return;
        }
        if (error.code === 'forbidden' && panel.needsAdmin) {
          document.body.classList.add('query-role');
          panel.problem = null;
          return;
        }
        panel.problem = error.message;
      }
      renderSummary();
    }
    await awaitNextPoll(panel.problem ? RETRY_MILLIS : panel.intervalMillis);
  }
}

async function openDashboard() {
  try {
    const node = await awaitReply(callApi('node'), () => showMessage('alert', OVERDUE_MESSAGE));
    setContent('identity', `served by ${node.name}`);
  } catch (error) {
    if (error.code === 'unauthenticated') {
      showMessage('alert', '');
      showMessage('login-error', hasToken() ? error.message : '');
      setToken(null);
      getElement('login').hidden = false;
      getElement('token').focus();
    } else {
      showMessage('alert', error.message);
      setTimeout(openDashboard, RETRY_MILLIS);
    }
    return;
  }
  getElement('content').hidden = false;
  getElement('sign-out').hidden = !hasToken();
  PANELS.forEach(pollPanel);
}

getElement('login').onsubmit = (event) => {
  event.preventDefault();
  // A header cannot hold every character, and a real token is unchanged by this encoding.
  setToken(encodeURIComponent(getElement('token').value.trim()));
  event.target.reset();
  event.target.hidden = true;
  openDashboard();
};
getElement('sign-out').onclick = () => {
  setToken(null);
  location.reload();
};
openDashboard();
