// Ranks the candidates for the vectors of a print's file.

import { callApi, getDatasetPath } from './api.js';
import { createElement, createNote, createTable } from './dom.js';
import { describeRows, formatCount, formatQuantity, formatSeconds, selectColumnClass } from './format.js';

/** Returns the `version` and the `revision` that answered, and the elements of the answer as `content`. The node reads `file`. */
export async function searchCandidates(dataset, file, options, signal) {
  const decodePath = getDatasetPath(dataset, `decode-vectors?file=${encodeURIComponent(file.name)}`);
  const { vectors, messages } = await callApi(decodePath, await readFile(file), signal);
  const answer = await callApi(getDatasetPath(dataset, 'candidates'), { ...options, vectors }, signal);
  const summary = `${formatQuantity(answer.candidates.length, 'candidate')} for ${formatQuantity(vectors.length, 'vector')}, `
    + `from ${describeRows(options, answer)} at revision ${answer.revision}, in ${formatSeconds(answer.elapsed_seconds)}.`
    + (answer.candidates.length === options.limit ? ' These have the most votes; there may be more, also with as many as the last.' : '');
  const table = createTable([
    [options.group_by, (candidate) => candidate.value, selectColumnClass(answer.candidates.map((candidate) => candidate.value))],
    ['Votes', (candidate) => formatCount(candidate.score), 'number'],
    ['Share of the vectors', (candidate) => createElement('progress', { value: candidate.score / vectors.length })],
  ], answer.candidates);
  return {
    version: answer.version,
    revision: answer.revision,
    content: [createNote(summary), ...messages.map(createNote), createElement('div', { className: 'scroll' }, table)],
  };
}

/** A file that has changed since its selection fails here, instead of as a request without a reply. */
async function readFile(file) {
  try {
    return new Blob([await file.arrayBuffer()]);
  } catch (error) {
    throw new Error(`${file.name} cannot be read, or has changed; select it again.`, { cause: error });
  }
}
