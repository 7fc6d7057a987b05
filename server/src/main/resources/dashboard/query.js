// The query form. An answer is on display only while the form holds the query and the selection that produced it.

import { callApi, getDatasetPath } from './api.js';
import { createElement, createErrorNotice, createNote, createTable, getElement, setContent, showMessage } from './dom.js';
import { formatCount, formatSeconds } from './format.js';
import { parseScalar, parseVector } from './vector.js';

/** The most hits that the page requests for a range query, and lists for any query. */
const MAX_HIT_COUNT = 1000;
const PREVIEW_VALUE_COUNT = 4;

const form = getElement('query-form');
const fields = form.elements;

/** The selection of datasets.js. It has only a typed `dataset`, if any, until the datasets are listed. */
let target = {};

/** The pending or displayed search: its abort `controller` and, once answered, its `version`. */
let search = null;

export function setQueryTarget(newTarget) {
  if (['dataset', 'pinnedVersion', 'problem'].some((field) => target[field] !== newTarget[field])) {
    discardAnswer();
  }
  target = newTarget;
  getElement('random-query').disabled = target.dimension === undefined;
  setContent('query-title', target.version === undefined
    ? target.dataset
    : `${target.dataset}, version ${target.version}${target.isLatest ? ' (latest)' : ''}, dimension ${target.dimension}`
      + (target.status.normalized ? ', rows of length 1' : ''));
  showWarning();
}

function showWarning() {
  const { problem, pinnedVersion, latestVersion, status } = target;
  if (pinnedVersion < latestVersion) {
    showMessage('query-warning', `Searches use version ${pinnedVersion}, but the latest is version ${latestVersion}.`);
  } else if (search?.version < latestVersion) {
    showMessage('query-warning', `This answer is from version ${search.version}. Search again to use version ${latestVersion}.`);
  } else if (status?.unindexed_row_count > 0) {
    showMessage('query-warning', `Searches omit the ${formatCount(status.unindexed_row_count)} rows that version ${latestVersion} lacks.`);
  } else {
    showMessage('query-warning', problem ?? '');
  }
}

function discardAnswer() {
  search?.controller.abort();
  search = null;
  setContent('answer');
  showWarning();
}

function readVector(name) {
  const values = parseVector(name, fields[name].value);
  if (target.dimension !== undefined && values.length !== target.dimension) {
    const preview = values.slice(0, PREVIEW_VALUE_COUNT).join(', ') + (values.length > PREVIEW_VALUE_COUNT ? ', …' : '');
    const advice = target.dimension === 1 && /\d,\d/.test(fields[name].value) ? '; a single comma separates values, so write a decimal point' : '';
    throw new Error(`${name} [${preview}] has dimension ${values.length}, but ${target.dataset} has dimension ${target.dimension}${advice}`);
  }
  return values;
}

/** Without a pinned version the node chooses the latest one, which the page may not have listed yet. */
function readQuery() {
  if (target.dataset === undefined) {
    throw new Error(target.problem ?? 'Enter the name of a dataset.');
  }
  const query = { type: fields.type.value, version: target.pinnedVersion };
  switch (query.type) {
    case 'knn':
      return { ...query, vector: readVector('vector'), k: fields.k.valueAsNumber };
    case 'radius':
      return { ...query, vector: readVector('vector'), radius: parseScalar('radius', fields.radius.value), limit: MAX_HIT_COUNT };
    default:
      return { ...query, lower: readVector('lower'), upper: readVector('upper'), limit: MAX_HIT_COUNT };
  }
}

/** A full page of a radius query holds the smallest ids. As many nearest neighbours are then all within the radius. */
async function fetchAnswer(query, signal) {
  const path = getDatasetPath(target.dataset, 'query');
  const answer = await callApi(path, query, signal);
  return query.type === 'radius' && answer.ids.length === query.limit
    ? callApi(path, { type: 'knn', version: answer.version, vector: query.vector, k: query.limit }, signal)
    : answer;
}

function renderAnswer(query, answer) {
  const { ids, labels, squared_distances: distances } = answer;
  const columns = [
    ['Id', (index) => ids[index]],
    labels && ['Label', (index) => labels[index], 'text'],
    distances && ['Squared distance', (index) => distances[index].toPrecision(7), 'number'],
  ].filter(Boolean);
  const notes = [
    `${formatCount(ids.length)} hits from version ${answer.version} in ${formatSeconds(answer.elapsed_seconds)}.`,
    ids.length === query.limit && `These are the ${query.type === 'radius' ? 'nearest hits' : 'hits with the smallest ids'}; there may be more.`,
    ids.length > MAX_HIT_COUNT && `The first ${formatCount(MAX_HIT_COUNT)} are listed.`,
  ].filter(Boolean);
  setContent('answer', createNote(notes.join(' ')),
    createElement('div', { className: 'scroll' }, createTable(columns, [...ids.keys()].slice(0, MAX_HIT_COUNT))));
}

async function submitQuery(event) {
  event.preventDefault();
  discardAnswer();
  search = { controller: new AbortController() };
  const { signal } = search.controller;
  setContent('answer', createNote('Searching…'));
  try {
    const query = readQuery();
    const answer = await fetchAnswer(query, signal);
    signal.throwIfAborted();
    search.version = answer.version;
    renderAnswer(query, answer);
    showWarning();
  } catch (error) {
    if (!signal.aborted) {
      setContent('answer', createErrorNotice(error));
    }
  }
}

function fillRandomValues() {
  discardAnswer();
  const vector = Array.from({ length: target.dimension }, () => 2 * Math.random() - 1);
  for (const [name, offset] of [['vector', 0], ['lower', -1], ['upper', 1]]) {
    fields[name].value = vector.map((value) => (value + offset).toFixed(3)).join(', ');
  }
}

function showFieldsOfType() {
  for (const label of form.querySelectorAll('[data-types]')) {
    label.hidden = !label.dataset.types.split(' ').includes(fields.type.value);
    label.control.disabled = label.hidden;
  }
}

form.onsubmit = submitQuery;
form.oninput = discardAnswer;
fields.type.onchange = () => {
  discardAnswer();
  showFieldsOfType();
};
// A browser restores the type after a navigation, without a change event.
window.addEventListener('pageshow', showFieldsOfType);
getElement('random-query').onclick = fillRandomValues;
showFieldsOfType();
