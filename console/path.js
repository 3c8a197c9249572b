// The path of a write: a row for each region, and the merger across them all.

import { NOTHING, counted, exactly, h, roughly, show, sum, tint } from './dom.js';

const COLUMNS = [
  ['gateway', 'Gateways', 'take calls'],
  ['stripe', 'Stripes', 'log writes to disk'],
  ['sequencer', 'Sequencer', 'orders the region'],
  ['merger', 'Merger', 'orders them all'],
  ['certifier', 'Certifier', 'commits or rejects'],
  ['stores', 'Stores', 'apply what committed'],
];

const STORES = { kv: 'Key-value', index: 'Index', archive: 'Archive', stream: 'Stream' };

const HEALTH = {
  open: ['good', 'Open'],
  behind: ['warn', 'Catching up'],
  cut_off: ['bad', 'Cut off'],
  starting: ['warn', 'Starting'],
  diverged: ['bad', 'Diverged'],
  null: ['bad', 'Unreachable'],
};

const NO_QUORUM = ['bad', 'No quorum'];

const TROUBLES = {
  forked: 'forked log',
  old_copies: 'old disks',
  orphaned: 'old disks',
  restored: 'restored',
  uncompared: 'waiting',
  superseded: 'replaced',
  empty: 'refilling',
  unregistered: 'restarting',
  leaderless: 'no leader',
  backfilling: 'backfilling',
  over_budget: 'log is full',
  low_on_disk: 'disk is full',
  importing: 'importing',
  seeding: 're-seeding',
  held: 'held back',
  halted: 'disk is full',
  full_shard: 'a store is full',
};

export function showPath(overview, isBusy) {
  const heads = COLUMNS.map(([column, name, duty]) =>
    h('div.head', { style: `grid-column: ${column}` }, h('b', name), h('span', duty)));
  const rows = overview.regions.map((region, index) => row(overview, region, index, isBusy));
  show('path', heads, rows, merger(overview));
}

function row(overview, region, index, isBusy) {
  const { gateway, stripe, hub } = region.stages;
  const [tone, health] = region.health !== null && 2 * hub.unreachable > hub.roles ? NO_QUORUM : HEALTH[region.health];
  const isLinked = region.health === 'open' || region.health === 'behind';
  const logging = (region.calls.write ?? 0) + (region.calls.transact ?? 0) > 0;
  const applying = isLinked && overview.entries_per_s > 0;
  const wire = (column, isFlowing, isWhole = true) =>
    h(`i.wire.${isWhole ? (isFlowing ? 'flowing' : '') : 'broken'}`, { style: `grid-column: ${column}` });
  const rate = (perSecond) => roughly(region.is_measured ? perSecond : null);
  const refused = region.refusals_per_s > 0 && `${roughly(region.refusals_per_s)} refused`;
  const isBacklogged = region.backlog > 0 && region.health !== 'open';

  return h('div.region', { 'data-region': region.name, style: `${tint(index)} grid-row: ${index + 2}` },
    h('div.about',
      h('h3', region.name, h(`span.pill.${tone}`, health)),
      h('div.nodes', region.nodes.map(({ name, state, roles }) =>
        h(`i.node.${state}`, { title: `${name} is ${state}: ${roles.join(' ')}` })),
        h('small.note', counted(region.nodes.length, 'node'))),
      overview.faults && faultButtons(overview, region, isBusy)),
    stage('gateway', gateway, rate(sum(Object.values(region.calls), Number) + region.refusals_per_s),
      'calls a second', refused),
    wire('to-stripe', logging),
    stage('stripe', stripe, rate(region.calls.write ?? 0), 'writes a second'),
    wire('to-sequencer', logging),
    stage('sequencer', hub, exactly(region.backlog), 'in the backlog', isBacklogged && 'waiting to merge'),
    wire('to-merger', logging || isBacklogged, isLinked),
    wire('to-certifier', applying, isLinked),
    stage('certifier', hub, tail(region.position), lagText(region.behind), !isLinked && 'stalled'),
    wire('to-stores', applying),
    h('div.stores', { style: 'grid-column: stores' },
      Object.entries(STORES).map(([kind, name]) => store(kind, name, region.stages[kind], overview))));
}

function stage(column, { roles, unreachable, trouble }, figure, unit, warning) {
  const isDark = unreachable === roles;
  const problem = unreachable > 0 ? `${unreachable} of ${roles} unreachable` : TROUBLES[trouble] ?? warning;
  const tone = isDark ? 'dark' : problem ? 'warn' : '';
  return h(`div.stage.${tone}`, { 'data-stage': column, style: `grid-column: ${column}` },
    fitted(isDark ? NOTHING : figure),
    !isDark && h('span', unit),
    problem && h('small', problem));
}

function store(kind, name, { roles, unreachable, trouble, position, behind }, overview) {
  const problem = unreachable > 0 ? `${unreachable} of ${roles} unreachable` : TROUBLES[trouble];
  const isLate = problem || trouble === 'lagging';
  return h(`div.store.${isLate ? 'warn' : ''}`, { 'data-stage': kind },
    h('span', name),
    // Where shards are polled in rotation, their lags can be compared but their positions cannot.
    h('b', { title: exactly(position) }, overview.sweep_s === 1 && tail(position)),
    h('div.bar', h('i.lag', { style: `width: ${Math.round((100 * behind) / widestLag(overview))}%` })),
    h('small', [problem, unreachable === 0 && lagText(behind)].filter(Boolean).join(', ')));
}

/** What fills a store's bar. A second's worth of lag is normal, so that is always a sliver. */
function widestLag({ regions, entries_per_s }) {
  const lags = regions.flatMap(({ stages }) => Object.keys(STORES).map((kind) => stages[kind].behind));
  return Math.max(100, 10 * entries_per_s, ...lags);
}

const fitted = (text) => h('b.fitted', { style: `--length: ${text.length}` }, text);

/** Copies differ only in their last digits. */
const tail = (position) => (position < 1e7 ? exactly(position) : `…${exactly(position).slice(-7)}`);

function lagText(behind) {
  if (behind === null) return 'lag unknown';
  return behind === 0 ? 'caught up' : `${roughly(behind)} behind`;
}

function merger({ regions, position, entries_per_s, merger_leader }) {
  const style = `grid-column: merger; grid-row: 2 / span ${regions.length}`;
  return h(`div.merger.${merger_leader ? '' : 'warn'}`, { style },
    h('span', 'global position'),
    fitted(exactly(position)),
    h('span', position === null ? 'is not known here' : `${roughly(entries_per_s)} a second`),
    h('small', merger_leader ? `led by ${merger_leader}` : 'no leader known'));
}

/** Never offers to kill the node that serves this page, which would take "Heal" with it. */
function faultButtons({ faults, served_by }, region, isBusy) {
  const has = (kind, target) => faults.some((fault) => fault.kind === kind && fault.target === target);
  const victim = region.nodes.findLast(({ name, state }) => name !== served_by && state !== 'unreachable');
  const button = (label, kind, target, title) => h('button', {
    'data-fault': kind,
    'data-target': target,
    title,
    disabled: isBusy || !target || has(kind, target),
  }, label);
  return h('div.faults',
    button('Cut off', 'cut', region.name, `Cut the links between ${region.name} and the other regions`),
    button('Kill a node', 'kill', victim?.name, victim && `Kill ${victim.name}`),
    button('Hold archive', 'lag', `${region.name}/archive`, `Stop ${region.name}'s archive from applying`));
}

export function showDemo({ faults }, isBusy, problem) {
  if (!faults) return show('demo');
  const hint = faults.length > 0 ? counted(faults.length, 'fault') : 'A demo: try cutting a region off';
  show('demo',
    problem ? h('span.bad', problem) : h('span.note', hint),
    h('button.primary', { 'data-heal': true, disabled: isBusy || faults.length === 0 }, 'Heal'));
}
