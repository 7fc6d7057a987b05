// Runs a kNN, radius or box query, and lists its hits.

import { callApi, getDatasetPath } from './api.js';
import { createElement, createNote, createTable } from './dom.js';
import { describeRows, formatCount, formatQuantity, formatSeconds, selectColumnClass } from './format.js';

/** The most hits or candidates that the page requests for a range query or a print, and lists for any query. */
export const MAX_HIT_COUNT = 1000;

/** Returns the `version` and the `revision` that answered, and the elements of the answer as `content`. */
export async function searchHits(dataset, query, signal) {
  const answer = await fetchAnswer(getDatasetPath(dataset, 'query'), query, signal);
  return { version: answer.version, revision: answer.revision, content: createContent(query, answer) };
}

/** A full page of a radius query holds the smallest ids. As many nearest neighbours are then all within the radius. */
async function fetchAnswer(path, query, signal) {
  const answer = await callApi(path, query, signal);
  return query.type === 'radius' && answer.ids.length === query.limit
    ? callApi(path, { ...query, type: 'knn', version: query.include_unindexed ? undefined : answer.version, k: query.limit, radius: undefined, limit: undefined }, signal)
    : answer;
}

function createContent(query, answer) {
  const { ids, labels, attributes = {}, squared_distances: distances } = answer;
  const columns = [
    ['Id', (index) => ids[index]],
    labels && ['Label', (index) => labels[index], selectColumnClass(labels)],
    ...Object.entries(attributes).map(([name, values]) => [name, (index) => values[index], selectColumnClass(values)]),
    distances && ['Squared distance', (index) => distances[index].toPrecision(7), 'number'],
  ].filter(Boolean);
  const notes = [
    `${formatQuantity(ids.length, 'hit')} from ${describeRows(query, answer)} in ${formatSeconds(answer.elapsed_seconds)}.`,
    ids.length === query.limit && `These are the ${query.type === 'radius' ? 'nearest hits' : 'hits with the smallest ids'}; there may be more.`,
    ids.length > MAX_HIT_COUNT && `The first ${formatCount(MAX_HIT_COUNT)} are listed.`,
  ].filter(Boolean);
  return [
    createNote(notes.join(' ')),
    createElement('div', { className: 'scroll' }, createTable(columns, [...ids.keys()].slice(0, MAX_HIT_COUNT))),
  ];
}
