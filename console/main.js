// Asks for an overview each second while the page can be seen, and acts on what the reader does.

import { Refusal, call, hasToken, keepToken, lastDenial, signOut } from './api.js';
import { followPointer, record } from './charts.js';
import { counted, h, show, sum } from './dom.js';
import { inspect } from './entity.js';
import { showFindings, showHops, showHottest, showMoves, showRebuilds, showUpgrade } from './panels.js';
import { showDemo, showPath } from './path.js';
import { search, showMore, showSearchFields } from './search.js';

const POLL_MS = 1_000;
/** A node that takes this long over an overview may have stopped. */
const STALE_MS = 2_500;
/** The demo's traffic keeps changing this one. */
const DEMO_ENTITY = 'shipment/10000';

const element = (id) => document.getElementById(id);
const main = document.querySelector('main');
const lookup = element('lookup');

let overview = null;
/** The position that was last clicked in a history. It says nothing of another entity. */
let pickedPosition;
/** Whether a fault is being injected or healed, and why the last such request failed. */
const faultRequest = { isBusy: false, error: null };

async function refresh() {
  const overdue = setTimeout(() => loseContact(new Error('it is silent')), STALE_MS);
  let fresh;
  try {
    fresh = await call('admin/overview');
  } catch (error) {
    return error instanceof Refusal && error.isDenial ? askForToken(error) : loseContact(error);
  } finally {
    clearTimeout(overdue);
  }
  if (main.classList.contains('stale')) faultRequest.error = null;
  const isFirst = overview === null;
  overview = fresh;
  main.hidden = false;
  main.classList.remove('stale');
  element('lost').hidden = true;
  for (const showPart of [showServedBy, showFindings, showMoves, showRebuilds, showUpgrade, showHops, showHottest, showSearchFields, record]) showPart(overview);
  showControls();
  if (isFirst && overview.faults) lookUp(DEMO_ENTITY);
}

function showControls() {
  showPath(overview, faultRequest.isBusy);
  showDemo(overview, faultRequest.isBusy, faultRequest.error);
}

function showServedBy({ regions, served_by, sweep_s }) {
  const nodes = counted(sum(regions, (region) => region.nodes.length), 'node');
  show('served-by',
    `${nodes}, seen from ${served_by}`,
    sweep_s > 1 && `. Hubs are polled every second, the rest every ${sweep_s} s`,
    hasToken() && h('button', { 'data-sign-out': true }, 'Sign out'));
}

function askForToken(error) {
  if (hasToken()) return signOut(error.message);
  main.hidden = element('lost').hidden = true;
  element('sign-in').hidden = false;
  show('verdict', h('span.pill', 'Signed out'));
  show('served-by');
  show('denial', lastDenial());
}

/** What was last seen stays, faded, with the way to other nodes that can show more. */
function loseContact(error) {
  const others = (overview?.regions ?? []).flatMap((region) => region.gateways)
    .filter(({ name }) => name !== overview.served_by);
  const unanswered = error.cause?.name === 'TimeoutError' ? 'it is silent' : 'it cannot be reached';
  const reason = error.cause ? unanswered : error.message;
  main.classList.add('stale');
  element('lost').hidden = false;
  show('verdict', h('span.pill.bad', 'No contact'));
  show('lost',
    h('b', `${overview?.served_by ?? 'This node'} does not answer`), ` (${reason}). Still trying.`,
    others.length > 0 && [' The console is also at', others.map(({ name, url }) => h('a', { href: url }, name))]);
}

async function setFault(request) {
  Object.assign(faultRequest, { isBusy: true, error: null });
  showControls();
  try {
    overview.faults = await call('admin/faults', request);
  } catch (error) {
    faultRequest.error = error.message;
  }
  faultRequest.isBusy = false;
  showControls();
}

function lookUp(entity, at = '') {
  lookup.elements.entity.value = entity;
  lookup.elements.at.value = at;
  inspect(entity, snapshotAt(at.trim()), overview);
}

/** Reads a position or a time, either of which may be as the page shows it. The present is `null`. */
function snapshotAt(text) {
  if (/^(now)?$/i.test(text)) return null;
  if (/^\d[\d,]*$/.test(text)) return { at: Number(text.replaceAll(',', '')) };
  // The page leaves out a time's fraction, so that means the end of its second.
  return { at_time: text.replace(/^(\S+) (\d\d:\d\d:\d\d) UTC$/, '$1T$2.999999Z') };
}

document.addEventListener('click', ({ target }) => {
  const { fault, target: aim, heal, entity, at, more, signOut: isSignOut } = target.closest('button')?.dataset ?? {};
  if (fault !== undefined) setFault({ fault: { kind: fault, target: aim } });
  if (heal !== undefined) setFault({ fault: null });
  if (entity !== undefined) {
    lookUp(entity, at);
    pickedPosition = at;
    element('inspector').scrollIntoView({ block: 'nearest' });
  }
  if (more !== undefined) showMore();
  if (isSignOut !== undefined) signOut();
});

lookup.addEventListener('submit', (event) => {
  event.preventDefault();
  lookUp(lookup.elements.entity.value, lookup.elements.at.value);
});

lookup.elements.entity.addEventListener('input', () => {
  if (lookup.elements.at.value === pickedPosition) lookup.elements.at.value = '';
});

element('search').addEventListener('submit', (event) => {
  event.preventDefault();
  search();
});

element('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  keepToken(event.target.elements.token.value);
  event.target.reset();
  event.target.hidden = true;
});

// A hidden page asks for nothing, so what it shows grows old.
document.addEventListener('visibilitychange', () => {
  if (!element('sign-in').hidden) return;
  main.classList.add('stale');
  show('verdict', h('span.pill', 'Connecting'));
});

element('charts').addEventListener('pointermove', followPointer);
element('charts').addEventListener('pointerleave', followPointer);

for (;;) {
  const pause = new Promise((resolve) => setTimeout(resolve, POLL_MS));
  if (!document.hidden && element('sign-in').hidden) await refresh();
  await pause;
}
