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

/**
 * Sends a GET, or a POST if there is a `body`. The optional `signal` aborts it. An error has the problem's `code`, unless
 * the node did not reply.
 */
export async function callApi(path, body, signal) {
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : {};
  const response = await fetch(`v1/${path}`, {
    method: body ? 'POST' : 'GET',
    headers,
    body: body && JSON.stringify(body),
    cache: 'no-store',
    signal: AbortSignal.any([AbortSignal.timeout(TIMEOUT_MILLIS), signal].filter(Boolean)),
  }).catch(throwNoReply);
  const reply = await response.json().catch(throwNoReply);
  if (!response.ok) {
    throw Object.assign(new Error(reply.detail), { code: reply.code });
  }
  return reply;
}
