// Line charts of the last two minutes. The page keeps the history; the cluster keeps none.

import { h, roughly, show, sum } from './dom.js';

const SPAN_MS = 120_000;
/** A line is not drawn across a longer wait between two samples. */
const GAP_MS = 5_000;
/** The plot's own units, which are stretched to fit. */
const SIZE = 1_000;
const HEADROOM = 1.1;

const total = (measure) => ({ regions }) =>
  (regions.every((region) => region.is_measured) ? sum(regions, measure) : null);

const calls = (...kinds) => total((region) => sum(kinds, (kind) => region.calls[kind]));

const byRegion = (measure) => ({ regions }) => regions.map(({ name }, index) =>
  [name, `region-${index}`, (overview) => measure(overview.regions[index])]);

const CHARTS = [
  {
    title: 'Throughput',
    unit: 'calls a second',
    least: 9,
    lines: () => [
      ['writes', 'ink', calls('write')],
      ['transactions', 'good', calls('transact')],
      ['reads', 'faint', calls('read', 'search', 'history')],
      ['refused', 'bad', total((region) => region.refusals_per_s)],
    ],
  },
  {
    title: 'Wait for a verdict',
    unit: 'p99, ms',
    least: 9,
    lines: byRegion((region) => region.hops.verdict?.p99_ms),
  },
  {
    title: 'Backlog',
    unit: 'entries not yet merged',
    least: 90,
    lines: byRegion((region) => region.backlog),
  },
];

/** Each has a time, and a value for each line of each chart. */
let samples = [];
/** The chart that the pointer is over, and how far across it. */
let pointer = null;
let latest = null;

export function record(overview) {
  const time = performance.now();
  const values = CHARTS.map((chart) => chart.lines(overview).map(([, , read]) => read(overview) ?? null));
  samples = [...samples.filter((sample) => time - sample.time < SPAN_MS), { time, values }];
  latest = overview;
  draw();
}

export function followPointer(event) {
  const plot = event.type === 'pointermove' ? event.target.closest('[data-chart]') : null;
  const box = plot?.getBoundingClientRect();
  pointer = plot && { chart: Number(plot.dataset.chart), across: (event.clientX - box.left) / box.width };
  if (latest) draw();
}

function draw() {
  show('charts', CHARTS.map(chart));
}

function chart({ title, unit, least, lines }, index) {
  const now = samples.at(-1).time;
  // It opens out as history gathers, so that a new page is not mostly blank.
  const span = Math.max(SPAN_MS / 4, now - samples[0].time);
  const across = (sample) => 1 - (now - sample.time) / span;
  const top = roundUp(Math.max(least, ...samples.flatMap((sample) => sample.values[index])) * HEADROOM);
  const isPointed = pointer?.chart === index;
  const chosen = (isPointed && samples.find((it) => across(it) >= pointer.across)) || samples.at(-1);
  const trace = (line) => samples.map((sample, at) => {
    const [value, before] = [sample.values[index][line], samples[at - 1]];
    if (value === null) return '';
    const isJoined = before && before.values[index][line] !== null && sample.time - before.time < GAP_MS;
    const point = `${Math.round(across(sample) * SIZE)} ${Math.round((1 - value / top) * SIZE)}`;
    return isJoined ? `L${point}` : `M${point}h0`;
  }).join('');
  const series = lines(latest).map(([name, colour]) => ({ name, style: `--tint: var(--${colour})` }));

  return h('section.card.chart',
    h('div.title', h('h2', title), h('p.note', unit)),
    h('div.plot',
      h('div.scale', [top, top / 2, 0].map((tick) => h('span', roughly(tick)))),
      h('svg', {
        'data-chart': index,
        viewBox: `0 0 ${SIZE} ${SIZE}`,
        preserveAspectRatio: 'none',
        role: 'img',
        'aria-label': `${title}, ${unit}`,
      },
        h('path.rule', { d: [0, SIZE / 2, SIZE].map((y) => `M0 ${y}H${SIZE}`).join('') }),
        series.map(({ style }, line) => h('path.trace', { style, d: trace(line) })),
        isPointed && h('path.cursor', { d: `M${across(chosen) * SIZE} 0V${SIZE}` })),
      h('div.times', h('span', `${Math.round(span / 1_000)} s ago`), h('span', 'now'))),
    h('ul.legend', series.map(({ name, style }, line) =>
      h('li', { style }, name, h('b', roughly(chosen.values[index][line]))))));
}

/** To a number whose half is round too. */
function roundUp(value) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return [1, 1.2, 1.6, 2, 3, 4, 6, 8, 10].map((step) => step * decade).find((top) => top >= value);
}
