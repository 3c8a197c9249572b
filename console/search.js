// @ts-check
// Finds entities by their indexed attributes and their words. Each hit opens in the inspector.

import { call, queryLatest, spelled, typed } from './api.js';
import { counted, exactly, h, show } from './dom.js';
import { stalenessNote } from './panels.js';

/** @typedef {{keys: string[], values: Record<string, Record<string, {value: unknown}>>, position: number, page: string | null}} Hits */

const PAGE = 50;
const BOUNDS = [['at_least', 'at least'], ['at_most', 'at most']];
const LOOKS_LIKE_A_NUMBER = /^-?\d[\d,]*(\.\d+)?$/;
const TAG = /<\/?[a-z][^<>]*>/gi;

/** Counts searches, so that a slow answer cannot replace a later one's. */
let searches = 0;
/** @type {() => void} Fetches the next page of the search that is shown. */
export let showMore = () => {};

/** @param {{attributes: {indexed: string[], text: string[], ordered?: string[]}}} overview */
export function showSearchFields({ attributes: { indexed, text, ordered = [] } }) {
  const terms = new Map(fields().map(({ ariaLabel, value }) => [ariaLabel, value]));
  const focused = document.activeElement?.ariaLabel;
  show('conditions',
    indexed.map((name) => labelled(name, { 'data-attribute': name, 'aria-label': `Search by ${name}`, spellcheck: 'false' })),
    text.length > 0 && labelled(`words in ${text.join(', ')}`, { 'aria-label': 'Search by words' }),
    ordered.map((name) => h('span.range', BOUNDS.map(([bound, words]) =>
      labelled(`${name} ${words}`, { 'data-attribute': name, 'data-bound': bound, 'aria-label': `${name} ${words}` })))),
    ordered.length > 0 && h('select', { 'aria-label': 'Sort' }, h('option', { value: '' }, 'unsorted'),
      ordered.map((attribute) => [false, true].map((descending) =>
        h('option', { value: JSON.stringify({ attribute, descending }) }, `${attribute}, ${descending ? 'falling' : 'rising'}`)))),
    indexed.length + text.length + ordered.length === 0 && h('span.note', 'Nothing is indexed. See meridian index add.'));
  // When the indexes change, an element may be given to another attribute.
  for (const field of fields()) {
    const term = terms.get(field.ariaLabel) ?? '';
    if (field.value !== term) field.value = term;
    if (field.ariaLabel === focused && field !== document.activeElement) field.focus();
  }
}

/**
 * @param {string} label
 * @param {object} attributes
 */
const labelled = (label, attributes) => h('label', h('small.note', label), h('input', attributes));

const fields = () => /** @type {HTMLInputElement[]} */ ([...document.querySelectorAll('#conditions :is(input, select)')]);

export function search() {
  const [conditions, request] = [new Map(), { text: '', sort: undefined, limit: PAGE }];
  const shown = new Set();
  const filled = fields().filter(({ value }) => value.trim() !== '');
  if (filled.length === 0) return refuse('Fill in a field.');
  for (const { dataset: { attribute, bound }, value: spaced, localName } of filled) {
    const value = spaced.trim();
    if (bound && LOOKS_LIKE_A_NUMBER.test(value) && typed(value) === value) {
      return refuse(`Write ${value} without commas or leading zeros, or in quotes to compare it as text.`);
    }
    if (localName === 'select') request.sort = JSON.parse(value);
    else if (attribute === undefined) request.text = value;
    else conditions.set(attribute, { ...conditions.get(attribute), [bound ?? 'equals']: typed(value) });
    if (bound || localName === 'select') shown.add(attribute ?? JSON.parse(value).attribute);
  }
  if (/[<>]=?\s*-?\d/.test(request.text.replace(TAG, ' '))) {
    return refuse('Words cannot be compared. Each ordered attribute has fields for its range: see meridian index add.');
  }
  const where = Object.fromEntries([...conditions].map(([name, { equals, ...range }]) =>
    [name, Object.keys(range).length === 0 ? equals : { ...range, any_of: equals === undefined ? undefined : [equals] }]));
  show('hits', h('p.note', 'Asking…'));
  fetchPage({ ...request, where, text: request.text || undefined, attributes: shown.size > 0 ? [...shown] : undefined }, null);
}

/** @param {string} reason */
function refuse(reason) {
  searches += 1;
  show('hits', h('p.bad', reason));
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
  const [keys, values] = [[...earlier?.keys ?? [], ...answer.entities], { ...earlier?.values, ...answer.values }];
  const hits = { keys, values, position: answer.position, page: answer.next_page };
  showMore = () => fetchPage({ ...request, page: hits.page }, note, hits);
  show('hits', listed(hits, note));
}

/**
 * @param {Hits} hits
 * @param {Node | null} note
 */
function listed({ keys, values, position, page }, note) {
  const cells = (/** @type {string} */ key) => Object.entries(Object.hasOwn(values, key) ? values[key] : {})
    .map(([name, { value }]) => h('p.note', `${name}: ${spelled(value)}`));
  return [
    note?.cloneNode(true),
    h('p.note', `${page ? 'The first ' : ''}${counted(keys.length, 'hit')} at ${exactly(position)}`),
    h('ul.hits', keys.map((key) => h('li', h('button.link', { 'data-entity': key, title: key }, key), cells(key)))),
    page && h('button', { 'data-more': true }, 'More'),
  ];
}
