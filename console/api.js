// Calls to the node that served the page. It talks to no other.

const TOKEN = 'meridian-token';
const DENIAL = 'meridian-denial';
const PATIENCE_MS = 8_000;
/** How long a query waits for the other regions to confirm that its snapshot is the latest. */
const LATEST_TIMEOUT_MS = 2_000;

/** The node answered, and said no. Any other error means that it did not answer. */
export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.isDenial = status === 401 || status === 403;
    this.isUnavailable = status === 429 || status >= 500;
  }
}

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const keepToken = (token) => sessionStorage.setItem(TOKEN, token.replace(/[^!-~]/g, ''));

/**
 * Forgets the token and loads the page again, so that nothing that the token was shown is left.
 * @param {string} [denial] Why the node refused the token.
 */
export function signOut(denial = '') {
  sessionStorage.removeItem(TOKEN);
  sessionStorage.setItem(DENIAL, denial);
  location.reload();
}

export const lastDenial = () => sessionStorage.getItem(DENIAL);

/**
 * Queries the latest snapshot. If the node cannot get that, it queries the node's own, and `isLatest` is false.
 * @param {string} path
 * @param {object} query
 */
export async function queryLatest(path, query) {
  try {
    return { ...await call(path, { ...query, latest: true, timeout_ms: LATEST_TIMEOUT_MS }), isLatest: true };
  } catch (error) {
    if (!error.isUnavailable) throw error;
    return { ...await call(path, query), isLatest: false };
  }
}

/** A `POST` if there is a body, and otherwise a `GET`. */
export async function call(path, body) {
  const text = await (await send(path, body)).text();
  return path.startsWith('v1/') ? parse(text) : JSON.parse(text);
}

/** The first entry that a watch gives, or `null` if it has passed `through` without one. */
export async function firstEntry(query, through) {
  const response = await send(`v1/watch?${new URLSearchParams(query)}`);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let unread = ''; ;) {
      const { value, done } = await reader.read();
      if (done) throw new Error('the stream ended early');
      const lines = (unread + value).split('\n');
      unread = lines.pop();
      for (const line of lines.filter((line) => line.startsWith('data: '))) {
        const event = parse(line.slice('data: '.length));
        if (event.error) throw new Error(event.error.message);
        if (event.writes && event.position <= through) return event;
        if (event.position >= through) return null;
      }
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}

async function send(path, body) {
  const headers = { 'content-type': 'application/json' };
  if (hasToken()) headers.authorization = `Bearer ${sessionStorage.getItem(TOKEN)}`;
  const response = await fetch(path, {
    method: body ? 'POST' : 'GET',
    headers,
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch((cause) => {
    throw new Error('the node that serves this page did not answer', { cause });
  });
  if (response.ok) return response;
  const text = await response.text();
  throw new Refusal(response.status, text.startsWith('{') ? parse(text).error.message : text);
}

/** An attribute may be a 64-bit integer, or a float such as `1.0`. Those keep their exact text. */
function parse(text) {
  return JSON.parse(text, (_, value, context) => {
    const isChanged = typeof value === 'number' && context?.source && JSON.stringify(value) !== context.source;
    return isChanged ? JSON.rawJSON(context.source) : value;
  });
}

/**
 * A number, a boolean, bytes or a quoted string is read as JSON. Anything else, such as 00123, is text.
 * @param {string} text
 */
export function typed(text) {
  try {
    const value = JSON.parse(text);
    if (typeof value !== 'object') return JSON.rawJSON(text);
    return typeof value?.base64 === 'string' ? value : text;
  } catch {
    return text;
  }
}

/**
 * A value as JSON, but for text that cannot be taken for anything else, which needs no quotes.
 * @param {unknown} value
 */
export function spelled(value) {
  const isPlain = typeof value === 'string' && value !== 'null' && typed(value) === value;
  return isPlain && !/^$|^ | $| {2}|[^\S ]|\p{Cc}/u.test(value) ? value : JSON.stringify(value);
}
