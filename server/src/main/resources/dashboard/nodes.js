// The health of the nodes, as the leader sees it.

import { callApi } from './api.js';
import { createBadge, createElement, createTable, setContent, showMessage } from './dom.js';
import { compareNames, formatBytes, formatCount, formatQuantity } from './format.js';

export async function refreshNodes() {
  const cluster = await callApi('cluster');
  const nodes = cluster.nodes
    .map((node) => ({ ...node, ...classifyNode(node, cluster) }))
    .sort((first, second) => compareNames(first.name, second.name));
  setContent('node-summary', `${formatQuantity(cluster.replica_count, 'replica')} per file`);
  setContent('node-grid', ...nodes.map((node) =>
    createElement('span', { className: node.tone, title: `${node.name}: ${node.state}` })));
  setContent('nodes', createTable([
    ['Node', (node) => node.name, 'text'],
    ['State', (node) => createBadge(node.state, node.tone)],
    ['Zone', (node) => node.zone, 'text'],
    ['Release', (node) => node.release ?? null],
    ['Files', (node) => (isWorker(node) ? formatCount(node.blob_count) : null), 'number'],
    ['Free disk', (node) => (isWorker(node) && node.alive ? formatBytes(node.usable_disk_bytes) : null), 'number'],
  ], nodes.toSorted((first, second) => first.rank - second.rank), { getKey: (node) => node.name }));
  showMessage('node-advice', nodes.some(isWorker) ? '' : 'No worker has registered. Start one with gngtree worker.');
  return [
    createAliveTile('Coordinators up', nodes.filter((node) => !isWorker(node))),
    createAliveTile('Workers up', nodes.filter(isWorker)),
    createReplicationTile(cluster),
  ];
}

function isWorker(node) {
  return node.role === 'worker';
}

/** The rank puts the nodes that need attention at the top of the table. */
function classifyNode(node, cluster) {
  if (node.heartbeat_pending) {
    return { state: 'unknown', tone: 'neutral', rank: 1 };
  }
  if (!node.alive) {
    return { state: 'down', tone: 'bad', rank: 0 };
  }
  if (node.draining) {
    return { state: 'draining', tone: 'warning', rank: 1 };
  }
  return node.name === cluster.leader ? { state: 'leader', tone: 'active', rank: 2 } : { state: 'up', tone: 'good', rank: 3 };
}

function createAliveTile(title, nodes) {
  const aliveCount = nodes.filter((node) => node.alive).length;
  const pendingCount = nodes.filter((node) => node.heartbeat_pending).length;
  const isDegraded = nodes.length === 0 || aliveCount + pendingCount < nodes.length;
  return pendingCount > 0
    ? [title, `${aliveCount}, ${pendingCount} unknown`, isDegraded ? 'bad' : 'neutral']
    : [title, `${aliveCount} of ${nodes.length}`, isDegraded ? 'bad' : 'good'];
}

function createReplicationTile(cluster) {
  if (cluster.unavailable_blob_count > 0) {
    return ['Unavailable files', formatCount(cluster.unavailable_blob_count), 'bad'];
  }
  const count = cluster.under_replicated_blob_count;
  if (count > 0 && cluster.nodes.some((node) => isWorker(node) && node.heartbeat_pending)) {
    return ['Under-replicated files', 'unknown', 'neutral'];
  }
  if (count === 0 && cluster.zone_violation_count > 0) {
    return ['Files in too few zones', formatCount(cluster.zone_violation_count), 'warning'];
  }
  return ['Under-replicated files', formatCount(count), count > 0 ? 'warning' : 'good'];
}
