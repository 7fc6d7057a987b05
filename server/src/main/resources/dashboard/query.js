// The query form. An answer is on display only while the form holds the query and the selection that produced it.

import { searchCandidates } from './candidates.js';
import { createElement, createErrorNotice, createNote, getElement, setContent, showMessage } from './dom.js';
import { formatQuantity } from './format.js';
import { MAX_HIT_COUNT, searchHits } from './hits.js';
import { parseCount, parseScalar, parseVector } from './vector.js';

const PREVIEW_VALUE_COUNT = 4;

const form = getElement('query-form');
const fields = form.elements;

/** The selection of datasets.js. It has only a typed `dataset`, if any, until the datasets are listed. */
let target = {};

/** The pending or displayed search: its abort `controller` and, once answered, its `version` and `revision`. */
let search = null;

/** The column that the user chose in "Group by", by dataset. */
const groupColumns = new Map();

export function setQueryTarget(newTarget) {
  if (['dataset', 'pinnedVersion', 'problem'].some((field) => target[field] !== newTarget[field])) {
    discardAnswer();
  }
  target = newTarget;
  fields.unindexed.disabled = target.pinnedVersion !== undefined;
  const columns = ['label', ...listAttributeNames()];
  setContent('group-columns', ...columns.map((name) => createElement('option', { value: name, dataset: { key: name } }, name)));
  const chosenColumn = groupColumns.get(target.dataset);
  if (columns.includes(chosenColumn) && fields.group.value !== chosenColumn) {
    fields.group.value = chosenColumn;
  }
  getElement('random-query').disabled = target.dimension === undefined;
  setContent('query-title', target.version === undefined
    ? target.dataset
    : `${target.dataset}, version ${target.version}${target.isLatest ? ' (latest)' : ''}, dimension ${target.dimension}`
      + (target.status.normalized ? ', rows of length 1' : ''));
  showWarning();
}

function listAttributeNames() {
  return (target.status?.attribute_columns ?? []).map((column) => column.name);
}

function includesUnindexed() {
  return fields.unindexed.checked && target.pinnedVersion === undefined;
}

function showWarning() {
  const { problem, pinnedVersion, latestVersion, status } = target;
  if (search?.revision < status?.revision) {
    showMessage('query-warning', 'Rows were imported, deleted or corrected since this answer. Search again.');
  } else if (includesUnindexed() && status) {
    showMessage('query-warning', '');
  } else if (pinnedVersion < latestVersion) {
    showMessage('query-warning', `Searches use version ${pinnedVersion}, but the latest is version ${latestVersion}.`);
  } else if (search?.version < latestVersion) {
    showMessage('query-warning', `This answer is from version ${search.version}. Search again to use version ${latestVersion}.`);
  } else if (!problem && status?.unindexed_row_count > 0) {
    showMessage('query-warning', `Searches omit the ${formatQuantity(status.unindexed_row_count, 'row')} that version ${latestVersion} lacks.`);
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

function readFilter() {
  const text = fields.filter.value.trim();
  if (text === '') {
    return undefined;
  }
  try {
    JSON.parse(text);
  } catch (error) {
    throw new Error(`filter is not JSON like {"finger": {"in": [1, 2]}}: ${error.message}`, { cause: error });
  }
  return text;
}

/** Without a pinned version the node chooses the latest one, which the page may not have listed yet. */
function readQuery() {
  if (target.dataset === undefined) {
    throw new Error(target.problem ?? 'Enter the name of a dataset.');
  }
  const options = {
    version: target.pinnedVersion,
    include_unindexed: includesUnindexed() || undefined,
    filter: readFilter(),
    case_id: fields.case.value.trim() || undefined,
  };
  const attributes = listAttributeNames();
  const query = { ...options, type: fields.type.value, attributes: attributes.length > 0 ? attributes : undefined };
  switch (query.type) {
    case 'candidates':
      return { ...options, group_by: fields.group.value || 'label', k: parseCount('k', fields.voters.value), limit: MAX_HIT_COUNT };
    case 'knn':
      return { ...query, vector: readVector('vector'), k: parseCount('k', fields.k.value) };
    case 'radius':
      return { ...query, vector: readVector('vector'), radius: parseScalar('radius', fields.radius.value), limit: MAX_HIT_COUNT };
    default:
      return { ...query, lower: readVector('lower'), upper: readVector('upper'), limit: MAX_HIT_COUNT };
  }
}

async function submitQuery(event) {
  event.preventDefault();
  discardAnswer();
  search = { controller: new AbortController() };
  const { signal } = search.controller;
  setContent('answer', createNote('Searching…'));
  try {
    const query = readQuery();
    const { version, revision, content } = await (query.group_by
      ? searchCandidates(target.dataset, fields.print.files[0], query, signal)
      : searchHits(target.dataset, query, signal));
    signal.throwIfAborted();
    Object.assign(search, { version, revision });
    setContent('answer', ...content);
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
  getElement('random-query').hidden = fields.type.value === 'candidates';
}

form.onsubmit = submitQuery;
form.oninput = discardAnswer;
fields.type.onchange = () => {
  discardAnswer();
  showFieldsOfType();
};
fields.group.onchange = () => groupColumns.set(target.dataset, fields.group.value);
// A browser restores the type after a navigation, without a change event.
window.addEventListener('pageshow', showFieldsOfType);
getElement('random-query').onclick = fillRandomValues;
showFieldsOfType();
