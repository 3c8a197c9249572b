// Builds elements, and brings the page into line with them.
//
// Keys and values come from the cluster's clients, so text only ever becomes a text node.

const SVG_TAGS = new Set(['svg', 'g', 'path', 'line', 'text', 'circle']);

/** `h('p.note', {title}, ...children)`. Children may be nested, and absent ones are left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS('http://www.w3.org/2000/svg', tag)
    : document.createElement(tag);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (isPresent(value)) setAttribute(element, name, value === true ? '' : value);
  }
  element.classList.add(...classes.filter(Boolean));
  element.append(...children.flat(Infinity).filter(isPresent));
  return element;
}

/** Changes only what differs, so that focus, hovering and animations outlive each update. */
export function show(id, ...children) {
  patchChildren(document.getElementById(id), h('div', children));
}

function patchChildren(shown, wanted) {
  const children = [...wanted.childNodes];
  while (shown.childNodes.length > children.length) shown.lastChild.remove();
  children.forEach((child, at) => {
    const old = shown.childNodes[at];
    if (!old) shown.append(child);
    else if (old.nodeName !== child.nodeName) old.replaceWith(child);
    else if (!old.isEqualNode(child)) patch(old, child);
  });
}

function patch(shown, wanted) {
  if (shown.nodeType === Node.TEXT_NODE) {
    shown.data = wanted.data;
    return;
  }
  for (const name of shown.getAttributeNames()) {
    // Whether a list is unfolded is up to the reader.
    if (!wanted.hasAttribute(name) && name !== 'open') shown.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    if (shown.getAttribute(name) !== value) setAttribute(shown, name, value);
  }
  patchChildren(shown, wanted);
}

function setAttribute(element, name, value) {
  // The page's security policy forbids the attribute, but not the property.
  if (name === 'style') element.style.cssText = value;
  else element.setAttribute(name, value);
}

function isPresent(value) {
  return value !== null && value !== undefined && value !== false;
}

export const NOTHING = '–';
const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });

export const exactly = (number) => number?.toLocaleString('en') ?? NOTHING;

export function roughly(number) {
  if (!isPresent(number)) return NOTHING;
  return compact.format(number < 10 ? Math.round(number * 10) / 10 : Math.round(number));
}

export const counted = (count, one, many = `${one}s`) =>
  `${exactly(count)} ${count === 1 ? one : many}`;

export const sum = (items, measure) => items.reduce((total, item) => total + (measure(item) ?? 0), 0);

/** Gives an element the colour of the region at this index. */
export const tint = (index) => `--tint: var(--region-${index});`;
