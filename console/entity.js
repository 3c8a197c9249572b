// One entity as each of the four stores has it, by the calls that any client would make.
//
// The key-value store picks the position. Each other store's answer is then checked against it.

import { call, firstEntry, queryLatest, spelled } from './api.js';
import { counted, exactly, h, show } from './dom.js';
import { homeRegion, stalenessNote } from './panels.js';

const PAGE = 2_000;
const MOST_HITS = 10_000;
/** A history is read from its start, and only so many of its newest changes are kept. */
const KEPT_CHANGES = 2_000;
const SHOWN_CHANGES = 6;
/** A search may have 32 terms, and these are enough to find few others. */
const [MOST_CONDITIONS, MOST_WORDS] = [8, 4];

const STORES = [['index', 'Index', index], ['archive', 'Archive', archive], ['stream', 'Stream', stream]];

/** Counts look-ups, so that a slow answer cannot replace a later one's. */
let lookups = 0;

export async function inspect(entity, snapshot, overview) {
  const [home, { attributes }] = [homeRegion(overview), overview];
  const lookup = ++lookups;
  const isWanted = () => lookup === lookups;
  const display = (...children) => isWanted() && show('entity', children);
  display(h('p.empty', 'Asking…'));
  let subject, note;
  try {
    const read = { entities: [entity], ...snapshot };
    const answer = await (snapshot ? call : queryLatest)('v1/read', read);
    subject = { entity, at: answer.position, state: answer.entities[entity], attributes, isWanted };
    note = stalenessNote(answer);
  } catch (error) {
    return display(h('p.empty.bad', error.message));
  }

  subject.history = replay(subject);
  const answers = STORES.map(() => ({ tone: '', verdict: 'asking' }));
  const age = `Looked up at ${shortly(new Date().toISOString())}.`;
  const draw = () => display(h('p.note', age), note?.cloneNode(true), h('div.views',
    view('kv', 'Key-value', keyValue(subject)),
    STORES.map(([kind, name], nth) => view(kind, name, answers[nth]))));
  draw();
  await Promise.all(STORES.map(async ([kind, , ask], nth) => {
    const failure = (error) => ({ tone: 'warn', verdict: 'no answer', body: h('p.note', error.message) });
    const isHeld = home.stages[kind].trouble === 'held';
    const note = isHeld && h('p.note', `A copy in ${home.name} is held back, so another may have answered.`);
    answers[nth] = await ask(subject).then((answer) => ({ ...answer, body: [note, answer.body] }), failure);
    draw();
  }));
}

function view(kind, name, { tone, verdict, body }) {
  return h('div.view', { 'data-view': kind }, h('h3', name, h(`span.pill.${tone}`, verdict)), body);
}

function keyValue({ entity, at, state }) {
  const values = Object.entries(state).map(([name, { value, as_of }]) => [name, value, as_of]);
  return {
    tone: '',
    verdict: `at ${exactly(at)}`,
    body: values.length > 0
      ? [h('p.note', `${entity} has ${counted(values.length, 'attribute')}`), list(values)]
      : h('p.note', `“${entity}” does not exist at this position.`),
  };
}

async function index({ entity, at, state, attributes }) {
  const present = (names) => names.filter((name) => Object.hasOwn(state, name));
  const where = present(attributes.indexed).slice(0, MOST_CONDITIONS).map((name) => [name, state[name].value]);
  const prose = present(attributes.text).map((name) => state[name].value).filter((it) => typeof it === 'string');
  // The segmenter cuts a phrase that has no spaces into parts that are short enough to search for.
  const parts = Array.from(new Intl.Segmenter('en', { granularity: 'word' }).segment(prose.join(' ')), (it) => it.segment);
  const words = parts.flatMap((part) => part.match(/[\p{L}\p{N}][\p{L}\p{N}\p{M}\p{Cf}]*/gu) ?? []);
  // In capitals, these three words would be refused as operators.
  const text = words.slice(0, MOST_WORDS).join(' ').replace(/\b(AND|OR|NOT)\b/g, (word) => word.toLowerCase());
  if (where.length === 0 && !text) return unasked('It has no searchable attribute.');

  const items = [];
  const take = ({ entities }) => items.push(...entities) < MOST_HITS;
  const isWhole = await pages('v1/search', { where: Object.fromEntries(where), text, at }, take);
  const isFound = items.includes(entity);
  if (!isFound && !isWhole) return unasked(`More than ${exactly(items.length)} entities match it.`);
  const others = `${isWhole ? '' : 'at least '}${counted(items.length - 1, 'other')}`;
  return checked(isFound,
    h('p.note', isFound ? `This search finds it${items.length > 1 ? `, and ${others}` : ''}` : 'This search misses it'),
    list(text ? [...where, ['with the words', text]] : where));
}

/** Applies the entity's history, and keeps its newest changes, each with the names for which it `lost`. */
async function replay({ entity, at, isWanted }) {
  const replayed = new Map();
  // A write with an `as_of` may have lost to one that is past the retention, unless a later one cleared its mark.
  const known = new Set();
  let [items, first, count, knowsAll] = [[], undefined, 0, false];
  await pages('v1/history', { entity, at }, ({ changes }) => {
    first ??= changes[0];
    for (const change of changes) {
      const { set, remove, as_of, set_as_of } = change;
      change.lost = [];
      if (remove) replayed.clear();
      knowsAll ||= remove || !first.forgotten;
      for (const [name, value] of Object.entries(set ?? {})) {
        if (!as_of) known.add(name);
        if (loses(as_of, replayed.get(name))) change.lost.push(name);
        else replayed.set(name, { value, as_of: as_of ?? set_as_of });
      }
    }
    [items, count] = [items.concat(changes).slice(-KEPT_CHANGES), count + changes.length];
    return isWanted();
  });
  return { replayed, known, knowsAll, items, first, count };
}

async function archive({ entity, state, history }) {
  const { replayed, known, knowsAll, items, first, count } = await history;
  if (count === 0) return unasked('It had not been written by this position.');
  const isImported = items[0].position === 1 && await wasImported(entity);
  const rows = items.toReversed().map(({ position, time, origin, set, remove, erased, forgotten, as_of, set_as_of, lost }) =>
    h('li',
      h('button.link', { 'data-entity': entity, 'data-at': position, title: 'See it as it was then' },
        exactly(position)),
      h('span', [position === 1 && isImported && 'imported', forgotten && 'history through here is past the retention',
        remove && (erased ? 'erased, with its history before this' : 'removed'),
        as_of && `as of ${as_of}`, set_as_of && `set as of ${set_as_of}`, lostText(lost)].filter(Boolean).join(', ')),
      list(Object.entries(set ?? {})),
      time && h('time', { datetime: time, title: time }, `${shortly(time)}, from ${origin}`)));
  const older = rows.splice(SHOWN_CHANGES);
  const changes = [
    h('ol.changes', rows),
    older.length > 0 && h('details', h('summary', counted(older.length, 'older change')), h('ol.changes', older)),
    count > items.length && h('p.note', `To see the ${exactly(count - items.length)} before these, pick the oldest position.`),
  ];

  // The changes that set older values are past the retention.
  const forgotten = first.forgotten ? first.position : -1;
  const kept = Object.keys(state).filter((name) => state[name].version > forgotten);
  const names = new Set([...replayed.keys(), ...kept]);
  const isHidden = (name) => !knowsAll && !known.has(name) && replayed.has(name)
    && (!Object.hasOwn(state, name) || loses(replayed.get(name).as_of, state[name]));
  const agrees = [...names].every((name) => isHidden(name) || holds(state, name, replayed.get(name)?.value ?? null));
  return checked(agrees, h('p.note', `${counted(count, 'change')}, newest first`), changes);
}

/** Whether a write with this `as_of`, if it has one, leaves a cell as it is. */
const loses = (asOf, cell) => asOf < cell?.as_of;

const lostText = (names) => names.length > 0 && `lost to a later as_of, and did not change ${names.join(', ')}`;

/** A log with no import may have a write at position 1. Only what was imported has version 0. */
async function wasImported(entity) {
  const { entities } = await call('v1/read', { entities: [entity], at: 1 });
  return Object.values(entities[entity]).some(({ version }) => version === 0);
}

async function stream({ entity, state, history }) {
  // A removal leaves no version, so only the archive knows its position. The stream has no event for an import.
  const last = await history.then(({ items }) => items.at(-1), () => undefined);
  const logged = last?.position > 1 && !last.forgotten ? last.position : 0;
  const newest = Math.max(logged, ...Object.values(state).map(({ version }) => version));
  if (newest === 0) return unasked('It has no attribute that was set since the log began.');
  const event = await firstEntry({ entity, after: newest - 1, marks: true }, newest);
  if (!event) return checked(false, h('p.note', `There is no event at ${exactly(newest)}.`));
  const set = event.writes.flatMap((write) => Object.entries(write.set ?? {}).map((pair) => [...pair, write.as_of]));
  // A later event may have removed some of them, which leaves no version to tell by.
  const agrees = set.every(([name, value, asOf]) =>
    !Object.hasOwn(state, name) || loses(asOf, state[name]) || holds(state, name, value));
  const removal = event.writes.find((write) => write.remove);
  const deed = removal && set.length === 0 ? (removal.erased ? 'erased' : 'removed') : 'last written';
  const lost = lostText(set.filter(([name, , asOf]) => loses(asOf, state[name])).map(([name]) => name));
  return checked(agrees,
    h('p.note', `It was ${deed} at ${exactly(newest)}${event.time ? `, ${shortly(event.time)}` : ''}, from ${event.origin}`),
    lost && h('p.note', `That write ${lost}`),
    list(set));
}

/** Gives each page to `take`, for as long as that wants more. Returns whether it had them all. */
async function pages(path, request, take) {
  for (let page; ;) {
    const answer = await call(path, { ...request, limit: PAGE, page });
    const wantsMore = take(answer);
    page = answer.next_page;
    if (page === null || !wantsMore) return page === null;
  }
}

function holds(state, name, value) {
  return JSON.stringify(Object.hasOwn(state, name) ? state[name].value : null) === JSON.stringify(value);
}

/** An RFC 3339 time in UTC, to the second. */
const shortly = (time) => `${time.slice(0, 10)} ${time.slice(11, 19)} UTC`;

const unasked = (why, more) => ({ tone: '', verdict: 'nothing to compare', body: [h('p.note', why), more] });

const checked = (agrees, ...body) =>
  ({ tone: agrees ? 'good' : 'bad', verdict: agrees ? 'agrees' : 'differs', body });

function list(pairs) {
  return h('dl', pairs.map(([name, value, mark]) => {
    const text = spelled(value);
    return [h('dt', name), h('dd', { title: text }, text, mark && h('span.note', ` as of ${mark}`))];
  }));
}
