// Builds elements. A string always becomes a text node, so no value from the cluster is parsed as markup.

export function getElement(id) {
  return document.getElementById(id);
}

/** `properties` are DOM properties, except that `style` maps CSS properties to values. Absent children are skipped. */
export function createElement(tag, { style = {}, ...properties } = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  for (const [name, value] of Object.entries(style)) {
    element.style.setProperty(name, value);
  }
  element.append(...children.filter((child) => child != null));
  return element;
}

export function createBadge(text, tone) {
  return createElement('span', { className: `badge ${tone}` }, text);
}

export function createLink(text, onclick) {
  return createElement('button', { type: 'button', className: 'link', onclick }, text);
}

export function createNote(text) {
  return createElement('p', { className: 'muted' }, text);
}

export function createErrorNotice(error) {
  return createElement('p', { className: 'notice bad' }, error.message);
}

/** Each column is [heading, function from a row to its cell, optional class]. */
export function createTable(columns, rows, isSelected = () => false) {
  const createRow = (row) => createElement('tr', { className: isSelected(row) ? 'selected' : '' },
    ...columns.map(([, getCell, className = '']) => createElement('td', { className }, getCell(row))));
  const headings = columns.map(([heading, , className = '']) => createElement('th', { className }, heading));
  return createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, ...headings)),
    createElement('tbody', {}, ...rows.map(createRow)));
}

/** Replaces the content of an element unless it is the same, so that polling keeps the focus and selected text. */
export function setContent(id, ...children) {
  const element = getElement(id);
  const next = createElement('div', {}, ...children).childNodes;
  const current = element.childNodes;
  if (next.length !== current.length || [...next].some((node, index) => !node.isEqualNode(current[index]))) {
    element.replaceChildren(...next);
  }
}

/** Shows `message` in an element, or hides the element if it is empty. */
export function showMessage(id, message) {
  Object.assign(getElement(id), { textContent: message, hidden: !message });
}
