// Calls the HTTP API of the node that served the page.

const TOKEN_KEY = 'gngtree.token';
const TIMEOUT_MILLIS = 40_000;

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** Stores the token for this tab, or removes it if `token` is null. */
export function setToken(token) {
  if (token === null) {
    sessionStorage.removeItem(TOKEN_KEY);
  } else {
    sessionStorage.setItem(TOKEN_KEY, token);
  }
}

export function getDatasetPath(dataset, suffix) {
  return `datasets/${encodeURIComponent(dataset)}/${suffix}`;
}

function throwNoReply(cause) {
  throw new Error('This node does not reply. Any other node serves the same dashboard.', { cause });
}

/** An integer that a number cannot hold, such as the attribute value 2^60 + 1, becomes its text. */
function parseReply(text) {
  return JSON.parse(text, (key, value, context) =>
    (Math.abs(value) > Number.MAX_SAFE_INTEGER && /^-?\d+$/.test(context.source) ? context.source : value));
}

/** Encodes a query. Its `filter` is JSON text and is sent unparsed, which keeps large integers and repeated names for the node to check. */
function encodeBody({ filter, ...fields }) {
  const json = JSON.stringify(fields);
  return filter === undefined ? json : `${json.slice(0, -1)},"filter":${filter}}`;
}

/**
 * Sends a GET, or a POST if there is a `body`, which is a query or a file. The optional `signal` aborts it. An error has the problem's `code`, unless
 * the node did not reply.
 */
export async function callApi(path, body, signal) {
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : {};
  const response = await fetch(`v1/${path}`, {
    method: body ? 'POST' : 'GET',
    headers,
    body: body instanceof Blob ? body : body && encodeBody(body),
    cache: 'no-store',
    signal: AbortSignal.any([AbortSignal.timeout(TIMEOUT_MILLIS), signal].filter(Boolean)),
  }).catch(throwNoReply);
  const reply = await response.text().then(parseReply).catch(throwNoReply);
  if (!response.ok) {
    throw Object.assign(new Error(reply.detail), { code: reply.code });
  }
  return reply;
}
