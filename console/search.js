// @ts-check
// Finds entities by their indexed attributes and their words. Each hit opens in the inspector.

import { call } from './api.js';
import { counted, exactly, h, show } from './dom.js';

const PAGE = 50;

/** Counts searches, so that a slow answer cannot replace a later one's. */
let searches = 0;
/** @type {() => void} Fetches the next page of the search that is shown. */
export let showMore = () => {};

/** @param {{attributes: {indexed: string[], text: string[]}}} overview */
export function showSearchFields({ attributes: { indexed, text } }) {
  show('conditions',
    indexed.map((name) =>
      h('input', { 'data-attribute': name, 'aria-label': `Search by ${name}`, placeholder: name, spellcheck: 'false' })),
    text.length > 0 && h('input', { 'aria-label': 'Search by words', placeholder: `words in ${text.join(', ')}` }),
    indexed.length + text.length === 0 && h('span.note', 'Nothing is indexed. See meridian index add.'));
}

/** @param {HTMLFormElement} form */
export function search(form) {
  const filled = [...form.querySelectorAll('input')].filter(({ value }) => value !== '');
  const conditions = filled.filter(({ dataset }) => 'attribute' in dataset);
  const where = Object.fromEntries(conditions.map(({ dataset, value }) => [dataset.attribute, typed(value)]));
  const text = filled.find((field) => !conditions.includes(field))?.value;
  show('hits', h('p.note', 'Asking…'));
  fetchPage({ where, text, limit: PAGE }, []);
}

/**
 * A number, a boolean or a quoted string is read as JSON. Anything else, such as 00123, is text.
 * @param {string} text
 */
function typed(text) {
  try {
    return text === 'null' ? text : JSON.rawJSON(text);
  } catch {
    return text;
  }
}

/**
 * @param {object} request
 * @param {string[]} earlier The hits of the pages before.
 */
async function fetchPage(request, earlier) {
  const number = ++searches;
  const answer = await call('v1/search', request).catch((error) => ({ error }));
  if (number !== searches) return;
  if (answer.error) return show('hits', h('p.bad', answer.error.message));
  const [keys, page] = [[...earlier, ...answer.entities], answer.next_page];
  showMore = () => fetchPage({ ...request, page }, keys);
  show('hits',
    h('p.note', `${page ? 'The first ' : ''}${counted(keys.length, 'hit')} at ${exactly(answer.position)}`),
    h('ul.hits', keys.map((key) => h('li', h('button.link', { 'data-entity': key, title: key }, key)))),
    page && h('button', { 'data-more': true }, 'More'));
}
