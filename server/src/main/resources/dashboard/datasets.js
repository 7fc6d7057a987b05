// The datasets and their versions, and the selection that the tree map and the query form use.

import { callApi, hasToken } from './api.js';
import { describeLastBuild } from './builds.js';
import { createBadge, createElement, createLink, createNote, createTable, getElement, setContent } from './dom.js';
import { formatCompactCount, formatQuantity } from './format.js';
import { setQueryTarget } from './query.js';
import { showSetupSteps } from './setup.js';
import { showTree } from './tree.js';

const nameField = getElement('dataset-name');

/** Null until the first reply. Listing the datasets needs a leader. */
let datasets = null;

/** The `dataset` and, unless it follows the latest version, the `pinnedVersion`. Once set, only the user changes it. */
let selection = readSelection();

/** The URL's fragment holds the selection, so that a reload and a bookmark keep it. */
function readSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const version = parameters.get('version');
  return parameters.get('dataset')
    ? { dataset: parameters.get('dataset'), pinnedVersion: /^\d+$/.test(version) ? Number(version) : undefined }
    : null;
}

function setSelection(newSelection) {
  selection = newSelection;
  const parameters = Object.entries({ dataset: selection?.dataset, version: selection?.pinnedVersion });
  history.replaceState(null, '', `#${new URLSearchParams(parameters.filter(([, value]) => value !== undefined))}`);
}

export async function refreshDatasets() {
  ({ datasets } = await callApi('datasets'));
  const firstBuilt = datasets.find((dataset) => dataset.versions.length > 0);
  if (selection === null && firstBuilt) {
    setSelection({ dataset: firstBuilt.name });
  }
  nameField.closest('label').hidden = true;
  showSetupSteps(datasets);
  renderDatasets();
}

/** Returns whether the dataset that `build` read is deleted, even if another has its name now. */
export function isInputDeleted(build) {
  return datasets !== null && !datasets.some((dataset) => dataset.name === build.dataset && build.id >= dataset.first_build_id);
}

/** One row per version, newest first, or one row without a version for a dataset that has none. */
function listRows() {
  return datasets.flatMap((status) => {
    const fields = { status, dataset: status.name, dimension: status.dimension };
    return status.versions.length === 0
      ? [{ ...fields, row_count: status.row_count, isLatest: true }]
      : status.versions.toReversed().map((version, index) => ({ ...version, ...fields, isLatest: index === 0 }));
  });
}

/** Returns the selection with the fields of its row, and with a `problem` if it has no version. */
function resolveTarget(rows) {
  if (selection === null) {
    return { problem: 'No dataset has a version.' };
  }
  const { dataset, pinnedVersion } = selection;
  const versions = rows.filter((row) => row.dataset === dataset);
  if (versions.length === 0) {
    // The list omits the datasets that the token does not open.
    return { ...selection, problem: `Dataset ${dataset} does not exist${hasToken() ? ', or this token does not open it' : ''}.` };
  }
  if (versions[0].version === undefined) {
    return { ...selection, ...versions[0], problem: `Dataset ${dataset} has no version. Only its unindexed rows can be searched.` };
  }
  const selected = versions.find((row) => pinnedVersion === undefined || row.version === pinnedVersion);
  return selected
    ? { ...selection, ...selected, latestVersion: versions[0].version }
    : { ...selection, problem: `Version ${pinnedVersion} of ${dataset} is no longer retained. Select another version.` };
}

function selectRow(row) {
  setSelection({ dataset: row.dataset, pinnedVersion: row.isLatest ? undefined : row.version });
  renderDatasets();
}

function createStatusBadges(status) {
  const badges = [
    status.unindexed_row_count > 0 && createBadge(`${formatQuantity(status.unindexed_row_count, 'row')} not built`, 'warning'),
    status.rolled_back_to && createBadge(`rolled back to v${status.rolled_back_to}`, 'warning'),
    status.normalized && createBadge('normalized', 'neutral'),
    describeLastBuild(status),
  ];
  return createElement('span', { className: 'badges' }, ...badges.filter(Boolean));
}

function renderDatasets() {
  const rows = listRows();
  const target = resolveTarget(rows);
  const getKey = (row) => `${row.dataset}/${row.version}`;
  setContent('datasets', rows.length === 0 ? createNote('The cluster has no datasets.') : createTable([
    ['Dataset', (row) => createElement('div', {}, row.dataset, row.isLatest ? createStatusBadges(row.status) : null), 'text message'],
    ['Version', (row) => (row.version === undefined ? createLink('none', () => selectRow(row)) : createElement('span', {},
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
  setSelection(dataset === '' ? null : { dataset });
  setQueryTarget(selection ?? {});
};
nameField.value = selection?.dataset ?? '';
setQueryTarget(selection ?? {});
window.onhashchange = () => location.reload();
