// What is wrong, where time goes, and what is hot.

import { counted, exactly, h, roughly, show, sum, tint } from './dom.js';

/** In the order that a transaction meets them. */
const HOPS = {
  read: ['Read', 'from the key-value store'],
  seal: ['Seal', 'into a block'],
  replicate: ['Replicate', "to the region's disks"],
  batches: ['Batches', "sync other regions' writes"],
  fold: ['Fold', 'into the global log'],
  gate: ['Gate', 'a voter waits for the data'],
  vote: ['Vote', 'a second region holds it'],
  screen: ['Screen', 'check reads for conflicts'],
  wire: ['Travel', 'the rest, between regions'],
  verdict: ['Verdict', 'all of it, from Seal on'],
};

export function showRebuilds({ rebuilds }) {
  show('rebuilds', rebuilds.length > 0 && h('details.finding.warn', { open: true },
    h('summary', h('b', 'Changing shards.')),
    h('ul', rebuilds.map((progress) => h('li', progress)))));
}

export function showMoves({ moves }) {
  show('moves', moves.length > 0 && h('details.finding.warn', { open: true },
    h('summary', h('b', `Moving ${counted(moves.length, 'role')}.`)),
    h('ul', moves.map(({ role, from, to, is_repair, stage }) =>
      h('li', `${role} from ${from} to ${to}${is_repair ? ' (repair)' : ''}: ${stage.replace('_', ' ')}`)))));
}

export function showUpgrade({ upgrade: { advice, versions } }) {
  show('upgrade', Boolean(advice) && h('details.finding.warn', { open: true },
    h('summary', h('b', advice)),
    h('ul', Object.entries(versions).map(([version, count]) => h('li', `${version}: ${counted(count, 'node')}`)))));
}

export function showFindings({ findings }) {
  const [first] = findings;
  show('verdict', first
    ? [h(`span.pill.${first.is_severe ? 'bad' : 'warn'}`, counted(findings.length, 'problem')), first.headline]
    : h('span.pill.good', 'Healthy'));
  show('findings', findings.map(({ headline, advice, runbook, is_severe, details, count }) =>
    h(`details.finding.${is_severe ? 'bad' : 'warn'}`,
      h('summary', h('b', `${headline}.`), ' ', withCode(advice)),
      h('ul',
        details.map((detail) => h('li', detail)),
        count > details.length && h('li', `and ${exactly(count - details.length)} more`),
        h('li', 'More in ', h('code', runbook))))));
}

function withCode(text) {
  return text.split('`').map((part, at) => (at % 2 === 1 ? h('code', part) : part));
}

/** No role can time the wire. `batches` is left out, since `fold` or `gate` covers the same wait. */
function withWire(hops) {
  const timed = sum(['seal', 'replicate', 'fold', 'gate', 'vote', 'screen'], (hop) => hops[hop]?.p50_ms);
  return { ...hops, wire: hops.verdict && { p50_ms: Math.max(0, hops.verdict.p50_ms - timed) } };
}

export function showHops({ regions }) {
  const waits = regions.flatMap((region) => Object.values(region.hops));
  // One slow tail must not flatten every median.
  const most = (quantile) => Math.max(1, ...waits.map((wait) => wait[quantile]));
  const longest = Math.min(most('p99_ms'), 4 * most('p50_ms'));
  const share = (ms) => `${Math.min(100, (100 * ms) / longest).toFixed(1)}%`;
  const cell = (wait, index) => h('td', { style: tint(index) }, h('div.wait',
    h('span', wait?.p50_ms < 0.1 ? '<0.1' : roughly(wait?.p50_ms)),
    wait && h('div.bar', { title: `median ${roughly(wait.p50_ms)} ms, p99 ${roughly(wait.p99_ms)} ms` },
      h('i.median', { style: `width: ${share(wait.p50_ms)}` }),
      wait.p99_ms && h('i.tail', { style: `left: ${share(wait.p99_ms)}` }))));
  show('hops', h('table',
    h('tr', h('th', 'Hop'), regions.map(({ name }) => h('th', name))),
    Object.entries(HOPS).map(([hop, [name, meaning]]) => h('tr', { 'data-hop': hop },
      h('td', h('b', name), h('span.note', meaning)),
      regions.map((region, index) => cell(withWire(region.hops)[hop], index))))));
}

export function showHottest({ hottest }) {
  if (hottest.length === 0) return show('hottest', h('p.empty', 'No transactions are conflicting.'));
  show('hottest', h('table',
    h('tr', h('th', 'Entity'), ['Conflicts/s', 'Commits/s', 'Refused/s', 'Queued'].map((it) => h('th.figure', it))),
    hottest.map((spot) => h('tr',
      h('td', h('button.link', { 'data-entity': spot.entity }, spot.entity), h('span.note', spot.attribute)),
      [spot.conflicts_per_s, spot.commits_per_s, spot.refusals_per_s, spot.waiting]
        .map((figure) => h('td.figure', roughly(figure)))))));
}

/** The region of the node that served the page. */
export const homeRegion = ({ regions, served_by }) =>
  regions.find(({ nodes }) => nodes.some(({ name }) => name === served_by));

/** @param {{isLatest?: boolean}} answer Only the answer to a query for the latest snapshot has that field. */
export function stalenessNote({ isLatest }) {
  return isLatest === false ? h('p.warn', 'This node could not get the latest position, so this may be an old snapshot.') : null;
}
