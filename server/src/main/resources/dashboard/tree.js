// A treemap of one tree node: a tile per child, divided into its own children. An area is proportional to a row count.

import { callApi, getDatasetPath } from './api.js';
import { createElement, createErrorNotice, createLink, createNote, getElement, setContent } from './dom.js';
import { formatCompactCount, formatCount, formatQuantity, sumValues } from './format.js';

const MIN_CAPTION_WIDTH = 44;
const MIN_CAPTION_HEIGHT = 24;

const map = getElement('tree-map');

/** A browser opens six connections to a node, and the other panels need theirs. */
const CHILD_REQUEST_COUNT = 2;

/** Identifies the version on display. */
let shownKey = null;

/** The requested tree node: its `target`, its `path`, the `controller` that aborts its requests, the promise `loading`, and then its `node`. */
let view = null;

/** Shows the root of the version that datasets.js has selected, unless that version is on display. */
export function showTree(target) {
  const key = target.problem ?? `${target.dataset}/${target.version}/${target.tree_digest}`;
  setContent('tree-title', target.problem ?? `${target.dataset}, version ${target.version}. ${describeCounts(target)}; click a tile to descend.`);
  if (key === shownKey) {
    return;
  }
  shownKey = key;
  view?.controller.abort();
  view = null;
  setContent('tree-path');
  setContent('tree-map', target.problem ? null : createNote('Loading…'));
  setContent('tree-details');
  if (!target.problem) {
    showNode(target, []);
  }
}

/** A tree never changes. The dataset's counts show how many rows the latest version has lost, but not an earlier one. */
function describeCounts({ isLatest, row_count: rowCount, status }) {
  if (!isLatest) {
    return 'Area shows rows, including any deleted since the build';
  }
  const lostCount = rowCount + (status.unindexed_row_count ?? 0) - status.row_count;
  return lostCount > 0 ? `Area shows rows, including ${formatCount(lostCount)} deleted or removed since the build` : 'Area shows rows';
}

/** Waits for a pending request, repeats a failed one, or reads the workers of the shown node again, since they can change. */
export async function refreshTree() {
  const current = view;
  if (current === null) {
    return;
  }
  await current.loading;
  if (current !== view) {
    return;
  }
  if (current.node === undefined) {
    await showNode(current.target, current.path);
  } else if (current.node.workers) {
    try {
      renderDetails(await fetchNode(current, current.path));
    } catch (error) {
      if (current === view) {
        throw error;
      }
    }
  }
}

async function fetchNode({ target, controller }, path) {
  const node = await callApi(getDatasetPath(target.dataset, `tree?version=${target.version}&path=${path.join('.')}`), undefined, controller.signal);
  controller.signal.throwIfAborted();
  return node;
}

function showNode(target, path) {
  view?.controller.abort();
  view = { target, path, controller: new AbortController() };
  view.loading = loadNode(view);
  return view.loading;
}

async function loadNode(current) {
  try {
    current.node = await fetchNode(current, current.path);
  } catch (error) {
    if (current === view) {
      setContent('tree-details');
      setContent('tree-map', createErrorNotice(error));
    }
    return;
  }
  const childNodes = [];
  renderNode(current, childNodes);
  renderDetails(current.node);
  const children = current.node.children.entries();
  for (let count = 0; count < CHILD_REQUEST_COUNT; count++) {
    loadChildren(current, children, childNodes);
  }
}

/** Divides the tiles of the `children` that no other call takes. A child whose shard is unreachable stays undivided. */
async function loadChildren(current, children, childNodes) {
  for (const [position, child] of children) {
    childNodes[position] = child.leaf ? null : await fetchNode(current, [...current.path, child.index]).catch(() => null);
    if (current !== view) {
      return;
    }
    renderNode(current, childNodes);
  }
}

function renderNode({ target, path, node }, childNodes) {
  setContent('tree-path', createLink('root', () => showNode(target, [])), ...path.flatMap((index, depth) =>
    ['›', createLink(`child ${index}`, () => showNode(target, path.slice(0, depth + 1)))]));
  const children = node.children.map((child, position) => ({ ...child, children: childNodes[position]?.children ?? [] }));
  const bounds = { x: 0, y: 0, width: map.clientWidth, height: map.clientHeight };
  const tiles = layOutTiles(children, bounds).map((tile) =>
    createTile(tile, bounds, () => showNode(target, [...path, tile.child.index])));
  setContent('tree-map', ...(tiles.length > 0 ? tiles : [createElement('p', { className: 'leaf' }, 'This node is a leaf.')]));
}

function renderDetails(node) {
  setContent('tree-details', [
    formatQuantity(node.row_count, 'row'),
    node.children.length > 0 && formatQuantity(node.children.length, 'child', 'children'),
    node.row_count > 0 && `ids ${formatCount(node.min_id)} to ${formatCount(node.max_id)}`,
    node.radius !== undefined && `radius ${node.radius.toPrecision(3)}`,
    node.workers && `shard ${node.shard} on ${node.workers.join(', ')}`,
  ].filter(Boolean).join(' · '));
}

function createTile(tile, bounds, onclick) {
  const { child, width, height } = tile;
  const title = `child ${child.index}: ${formatQuantity(child.row_count, 'row')}`
    + (child.leaf ? ', a leaf' : '') + (child.shard === undefined ? '' : `, shard ${child.shard}`);
  const innerBounds = { x: 0, y: 0, width, height };
  const subtiles = layOutTiles(child.children, innerBounds).map((subtile) => createElement('span', {
    className: 'subtile',
    style: { ...getPosition(subtile, innerBounds), '--lightness': `${58 + (subtile.child.index * 7) % 23}%` },
  }));
  const hasCaption = width >= MIN_CAPTION_WIDTH && height >= MIN_CAPTION_HEIGHT;
  const style = { ...getPosition(tile, bounds), '--hue': 170 + (child.index * 47) % 85 };
  return createElement('button', { type: 'button', className: 'tile', title, ariaLabel: title, onclick, style },
    hasCaption ? createElement('span', { className: 'caption' }, formatCompactCount(child.row_count)) : null,
    ...subtiles);
}

function getPosition(tile, bounds) {
  return {
    left: `${100 * tile.x / bounds.width}%`,
    top: `${100 * tile.y / bounds.height}%`,
    width: `${100 * tile.width / bounds.width}%`,
    height: `${100 * tile.height / bounds.height}%`,
  };
}

/** Splits the children, largest first, into two groups of similar row count, and the bounds across their longer side. */
function layOutTiles(children, bounds) {
  if (children.length <= 1) {
    return children.map((child) => ({ ...bounds, child }));
  }
  const sorted = children.toSorted((first, second) => second.row_count - first.row_count);
  const totalRowCount = sumValues(sorted.map((child) => child.row_count));
  let firstRowCount = sorted[0].row_count;
  let firstCount = 1;
  while (firstRowCount + sorted[firstCount].row_count / 2 < totalRowCount / 2) {
    firstRowCount += sorted[firstCount++].row_count;
  }
  const [start, size] = bounds.width >= bounds.height ? ['x', 'width'] : ['y', 'height'];
  const firstSize = bounds[size] * firstRowCount / totalRowCount;
  return [
    ...layOutTiles(sorted.slice(0, firstCount), { ...bounds, [size]: firstSize }),
    ...layOutTiles(sorted.slice(firstCount), { ...bounds, [start]: bounds[start] + firstSize, [size]: bounds[size] - firstSize }),
  ];
}
