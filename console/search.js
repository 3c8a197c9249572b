// @ts-check
// Finds entities by their indexed attributes and their words. Each hit opens in the inspector.

import { call, queryLatest, typed } from './api.js';
import { counted, exactly, h, show } from './dom.js';
import { stalenessNote } from './panels.js';

/** @typedef {{keys: string[], position: number, page: string | null}} Hits */

const PAGE = 50;

/** Counts searches, so that a slow answer cannot replace a later one's. */
let searches = 0;
/** @type {() => void} Fetches the next page of the search that is shown. */
export let showMore = () => {};

/** @param {{attributes: {indexed: string[], text: string[]}}} overview */
export function showSearchFields({ attributes: { indexed, text } }) {
  const terms = new Map(fields().map(({ ariaLabel, value }) => [ariaLabel, value]));
  const focused = document.activeElement?.ariaLabel;
  show('conditions',
    indexed.map((name) =>
      h('input', { 'data-attribute': name, 'aria-label': `Search by ${name}`, placeholder: name, spellcheck: 'false' })),
    text.length > 0 && h('input', { 'aria-label': 'Search by words', placeholder: `words in ${text.join(', ')}` }),
    indexed.length + text.length === 0 && h('span.note', 'Nothing is indexed. See meridian index add.'));
  // When the indexes change, an element may be given to another attribute.
  for (const field of fields()) {
    const term = terms.get(field.ariaLabel) ?? '';
    if (field.value !== term) field.value = term;
    if (field.ariaLabel === focused && field !== document.activeElement) field.focus();
  }
}

const fields = () => [...document.getElementById('conditions')?.querySelectorAll('input') ?? []];

/** @param {HTMLFormElement} form */
export function search(form) {
  const filled = [...form.querySelectorAll('input')].filter(({ value }) => value !== '');
  const conditions = filled.filter(({ dataset }) => 'attribute' in dataset);
  const where = Object.fromEntries(conditions.map(({ dataset, value }) => [dataset.attribute, typed(value)]));
  const text = filled.find((field) => !conditions.includes(field))?.value;
  show('hits', h('p.note', 'Asking…'));
  fetchPage({ where, text, limit: PAGE }, null);
}

/**
 * @param {object} request
 * @param {Node | null} note Goes above the hits.
 * @param {Hits} [earlier] The pages before.
 */
async function fetchPage(request, note, earlier) {
  const number = ++searches;
  const answer = await (earlier ? call : queryLatest)('v1/search', request).catch((error) => ({ error }));
  if (number !== searches) return;
  if (answer.error) return show('hits', earlier && listed(earlier, note), h('p.bad', answer.error.message));
  note ??= stalenessNote(answer);
  const hits = { keys: [...earlier?.keys ?? [], ...answer.entities], position: answer.position, page: answer.next_page };
  showMore = () => fetchPage({ ...request, page: hits.page }, note, hits);
  show('hits', listed(hits, note));
}

/**
 * @param {Hits} hits
 * @param {Node | null} note
 */
function listed({ keys, position, page }, note) {
  return [
    note?.cloneNode(true),
    h('p.note', `${page ? 'The first ' : ''}${counted(keys.length, 'hit')} at ${exactly(position)}`),
    h('ul.hits', keys.map((key) => h('li', h('button.link', { 'data-entity': key, title: key }, key)))),
    page && h('button', { 'data-more': true }, 'More'),
  ];
}
