// The query form.

import { callApi, getDatasetPath } from './api.js';
import { createElement, createErrorNotice, createNote, createTable, getElement, setContent } from './dom.js';
import { formatCount, formatSeconds } from './format.js';

/** The most hits that the page requests for a range query, and lists for any query. */
const MAX_HIT_COUNT = 1000;

const form = getElement('query-form');
const fields = form.elements;
let target;

/** Sets the version to search: a row of the dataset table, or undefined. */
export function setQueryTarget(newTarget) {
  target = newTarget;
  form.inert = !target;
  setContent('query-title', target
    ? `${target.dataset}, version ${target.version}, dimension ${target.dimension}`
    : 'No dataset has a version.');
}

/** Accepts a JSON array, a printed NumPy array or a row of a spreadsheet. */
function parseVector(name) {
  const words = fields[name].value.split(/[\s,;[\]()]+/).filter((word) => word !== '');
  const invalidWord = words.find((word) => !Number.isFinite(Number(word)));
  if (invalidWord !== undefined) {
    throw new Error(`${name} contains '${invalidWord}', which is not a finite number`);
  }
  return words.map(Number);
}

function readQuery() {
  const query = { type: fields.type.value, version: target.version };
  switch (query.type) {
    case 'knn':
      return { ...query, vector: parseVector('vector'), k: fields.k.valueAsNumber };
    case 'radius':
      return { ...query, vector: parseVector('vector'), radius: fields.radius.valueAsNumber, limit: MAX_HIT_COUNT };
    default:
      return { ...query, lower: parseVector('lower'), upper: parseVector('upper'), limit: MAX_HIT_COUNT };
  }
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
    ids.length === query.limit && 'These are the hits with the smallest ids; there may be more.',
    ids.length > MAX_HIT_COUNT && `The first ${formatCount(MAX_HIT_COUNT)} are listed.`,
  ].filter(Boolean);
  setContent('answer', createNote(notes.join(' ')),
    createElement('div', { className: 'scroll' }, createTable(columns, [...ids.keys()].slice(0, MAX_HIT_COUNT))));
}

async function submitQuery(event) {
  event.preventDefault();
  setContent('answer', createNote('Searching…'));
  try {
    const query = readQuery();
    renderAnswer(query, await callApi(getDatasetPath(target.dataset, 'query'), query));
  } catch (error) {
    setContent('answer', createErrorNotice(error));
  }
}

function fillRandomValues() {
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
fields.type.onchange = showFieldsOfType;
getElement('random-query').onclick = fillRandomValues;
showFieldsOfType();
