// The datasets and their versions. The selected version is the one that the tree map and the query form use.

import { callApi } from './api.js';
import { createBadge, createElement, createLink, createNote, createTable, setContent } from './dom.js';
import { formatCompactCount } from './format.js';
import { setQueryTarget } from './query.js';
import { showTree } from './tree.js';

/** One row per version, newest first, or one row without a version for a dataset that has none. */
let rows = [];
let selection = null;

export async function refreshDatasets() {
  const { datasets } = await callApi('datasets');
  rows = datasets.flatMap((dataset) => (dataset.versions.length === 0
    ? [{ dataset: dataset.name, dimension: dataset.dimension, row_count: dataset.row_count }]
    : dataset.versions.toReversed().map((version, index) =>
      ({ ...version, dataset: dataset.name, dimension: dataset.dimension, isLatest: index === 0 }))));
  await renderDatasets();
}

/** Without a retained selection, follows the latest version of the selected dataset or of the first one. */
function findSelectedRow() {
  const versions = rows.filter((row) => row.version !== undefined);
  const candidates = versions.filter((row) => row.dataset === selection?.dataset);
  return candidates.find((row) => row.version === selection.version) ?? candidates[0] ?? versions[0];
}

function selectRow(row) {
  selection = row;
  renderDatasets();
}

async function renderDatasets() {
  const selected = findSelectedRow();
  setContent('datasets', rows.length === 0 ? createNote('The cluster has no datasets.') : createTable([
    ['Dataset', (row) => row.dataset, 'text'],
    ['Version', (row) => (row.version === undefined ? 'none' : createElement('span', {},
      createLink(`v${row.version}`, () => selectRow(row)), ' ', row.isLatest ? createBadge('latest', 'good') : null))],
    ['Rows', (row) => formatCompactCount(row.row_count), 'number'],
    ['Dimension', (row) => row.dimension, 'number'],
    ['Digest', (row) => row.tree_digest && createElement('code', { title: row.tree_digest }, row.tree_digest.slice(0, 8))],
  ], rows, (row) => row === selected));
  setQueryTarget(selected);
  await showTree(selected);
}
