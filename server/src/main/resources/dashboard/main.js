// Signs in, and keeps each panel up to date.

import { callApi, hasToken, setToken } from './api.js';
import { refreshBuilds, refreshSchedules } from './builds.js';
import { refreshDatasets } from './datasets.js';
import { createElement, getElement, setContent, showMessage } from './dom.js';
import { refreshLatency } from './latency.js';
import { refreshNodes } from './nodes.js';
import { refreshTimeline } from './timeline.js';

/** A refresh function may return summary tiles, each as [title, value, tone]. */
const PANELS = [
  { refresh: refreshNodes, intervalMillis: 3000, needsAdmin: true },
  { refresh: refreshBuilds, intervalMillis: 1000, needsAdmin: true },
  { refresh: refreshSchedules, intervalMillis: 5000, needsAdmin: true },
  { refresh: refreshLatency, intervalMillis: 3000, needsAdmin: true },
  { refresh: refreshTimeline, intervalMillis: 500, needsAdmin: true },
  { refresh: refreshDatasets, intervalMillis: 3000, needsAdmin: false },
];
const RETRY_MILLIS = 2000;

function sleep(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}

function renderSummary() {
  const tiles = PANELS.flatMap((panel) => panel.tiles ?? []);
  setContent('summary', ...tiles.map(([title, value, tone = '']) => createElement('div', { className: `card ${tone}` },
    createElement('span', { className: 'muted' }, title), createElement('strong', {}, value))));
  const error = PANELS.find((panel) => panel.error)?.error;
  showMessage('alert', error ? `Some panels are out of date: ${error.message}` : '');
}

/** Polls until the token is refused. A hidden tab sends no requests. */
async function pollPanel(panel) {
  for (;;) {
    if (!document.hidden) {
      try {
        panel.tiles = await panel.refresh();
        panel.error = null;
      } catch (error) {
        if (error.code === 'unauthenticated') {
          location.reload();
          return;
        }
        if (error.code === 'forbidden' && panel.needsAdmin) {
          document.body.classList.add('query-role');
          return;
        }
        panel.error = error;
      }
      renderSummary();
    }
    await sleep(panel.error ? RETRY_MILLIS : panel.intervalMillis);
  }
}

async function openDashboard() {
  try {
    const node = await callApi('node');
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
