// The datasets and their versions, and the selection that the tree map and the query form use.

import { callApi } from './api.js';
import { createBadge, createElement, createLink, createNote, createTable, getElement, setContent } from './dom.js';
import { formatCompactCount } from './format.js';
import { setQueryTarget } from './query.js';
import { showSetupSteps } from './setup.js';
import { showTree } from './tree.js';

const nameField = getElement('dataset-name');

/** Null until the first reply. Listing the datasets needs a leader. */
let datasets = null;

/** The `dataset` and, unless it follows the latest version, the `pinnedVersion`. Once set, only the user changes it. */
let selection = null;

export async function refreshDatasets() {
  ({ datasets } = await callApi('datasets'));
  const firstBuilt = datasets.find((dataset) => dataset.versions.length > 0);
  selection ??= firstBuilt ? { dataset: firstBuilt.name } : null;
  nameField.closest('label').hidden = true;
  showSetupSteps(datasets);
  renderDatasets();
}

/** Returns whether the dataset that `build` read is deleted, even if another has its name now. */
export function isInputDeleted(build) {
  return datasets !== null && !datasets.some((dataset) => dataset.name === build.dataset && build.id >= dataset.first_build_id);
}

function isDatasetDeleted(name) {
  return datasets !== null && !datasets.some((dataset) => dataset.name === name);
}

/** One row per version, newest first, or one row without a version for a dataset that has none. */
function listRows() {
  return datasets.flatMap((dataset) => (dataset.versions.length === 0
    ? [{ dataset: dataset.name, dimension: dataset.dimension, row_count: dataset.row_count }]
    : dataset.versions.toReversed().map((version, index) =>
      ({ ...version, dataset: dataset.name, dimension: dataset.dimension, isLatest: index === 0 }))));
}

/** Returns the selection with the fields of its row, or with the `problem` that explains why it has no row. */
function resolveTarget(rows) {
  if (selection === null) {
    return { problem: 'No dataset has a version.' };
  }
  const { dataset, pinnedVersion } = selection;
  const versions = rows.filter((row) => row.dataset === dataset && row.version !== undefined);
  if (versions.length === 0) {
    return { ...selection, problem: `Dataset ${dataset} ${isDatasetDeleted(dataset) ? 'does not exist' : 'has no version'}.` };
  }
  const selected = versions.find((row) => pinnedVersion === undefined || row.version === pinnedVersion);
  return selected
    ? { ...selection, ...selected, latestVersion: versions[0].version }
    : { ...selection, problem: `Version ${pinnedVersion} of ${dataset} is no longer retained. Select another version.` };
}

function selectRow(row) {
  selection = { dataset: row.dataset, pinnedVersion: row.isLatest ? undefined : row.version };
  renderDatasets();
}

function renderDatasets() {
  const rows = listRows();
  const target = resolveTarget(rows);
  const getKey = (row) => `${row.dataset}/${row.version}`;
  setContent('datasets', rows.length === 0 ? createNote('The cluster has no datasets.') : createTable([
    ['Dataset', (row) => row.dataset, 'text'],
    ['Version', (row) => (row.version === undefined ? 'none' : createElement('span', {},
      createLink(`v${row.version}`, () => selectRow(row)), ' ', row.isLatest ? createBadge('latest', 'good') : null))],
    ['Rows', (row) => formatCompactCount(row.row_count), 'number'],
    ['Dimension', (row) => row.dimension, 'number'],
    ['Digest', (row) => row.tree_digest && createElement('code', { title: row.tree_digest }, row.tree_digest.slice(0, 8))],
  ], rows, { getKey, selectedKey: getKey(target) }));
  setQueryTarget(target);
  showTree(target);
}

// A query needs no leader, so the form takes a typed name until the datasets are listed.
nameField.oninput = () => {
  const dataset = nameField.value.trim();
  selection = dataset === '' ? null : { dataset };
  setQueryTarget(selection ?? {});
};
