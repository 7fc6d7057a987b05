// Builds elements. A string always becomes a text node, so no value from the cluster is parsed as markup.

export function getElement(id) {
  return document.getElementById(id);
}

/** `properties` are DOM properties, except that `style` and `dataset` are maps to copy. Absent children are skipped. */
export function createElement(tag, { style = {}, dataset = {}, ...properties } = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  Object.assign(element.dataset, dataset);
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

/**
 * Each column is [heading, function from a row to its cell, optional class]. `getKey` identifies a row across
 * refreshes, and the row with `selectedKey` is highlighted.
 */
export function createTable(columns, rows, { getKey = (row, index) => index, selectedKey } = {}) {
  const createRow = (row, index) => createElement('tr',
    { className: getKey(row, index) === selectedKey ? 'selected' : '', dataset: { key: getKey(row, index) } },
    ...columns.map(([heading, getCell, className = '']) => createElement('td', { className, dataset: { heading } }, getCell(row))));
  const headings = columns.map(([heading, , className = '']) => createElement('th', { className }, heading));
  return createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, ...headings)),
    createElement('tbody', {}, ...rows.map(createRow)));
}

/** Updates the content of an element in place, so that a refresh keeps the focus, selected text and scroll positions. */
export function setContent(id, ...children) {
  const element = getElement(id);
  const focused = document.activeElement;
  updateChildren(element, createElement('div', {}, ...children));
  // Moving an element blurs it. If it was removed, keyboard navigation continues from its container.
  if (!focused.isConnected) {
    element.tabIndex = -1;
    element.focus({ preventScroll: true });
  } else if (focused !== document.activeElement) {
    focused.focus({ preventScroll: true });
  }
}

function mapChildrenByKey(parent) {
  return new Map([...parent.childNodes].map((node, index) => [`${node.nodeName}/${node.dataset?.key ?? index}`, node]));
}

function updateChildren(parent, template) {
  const currentNodes = mapChildrenByKey(parent);
  const nextNodes = mapChildrenByKey(template);
  for (const [key, node] of currentNodes) {
    if (!nextNodes.has(key)) {
      node.remove();
    }
  }
  let successor = parent.firstChild;
  for (const [key, nextNode] of nextNodes) {
    const node = currentNodes.has(key) ? updateNode(currentNodes.get(key), nextNode) : nextNode;
    if (node === successor) {
      successor = node.nextSibling;
    } else {
      parent.insertBefore(node, successor);
    }
  }
}

function updateNode(node, template) {
  if (node instanceof Element) {
    updateAttributes(node, template);
    node.onclick = template.onclick;
    updateChildren(node, template);
  } else if (node.data !== template.data) {
    node.data = template.data;
  }
  return node;
}

function updateAttributes(element, template) {
  element.getAttributeNames().filter((name) => !template.hasAttribute(name)).forEach((name) => element.removeAttribute(name));
  for (const { name, value } of template.attributes) {
    if (name === 'style') {
      // The Content-Security-Policy forbids setting this attribute.
      element.style.cssText = value;
    } else if (element.getAttribute(name) !== value) {
      element.setAttribute(name, value);
    }
  }
}

/** Shows `message` in an element, or hides the element if it is empty. */
export function showMessage(id, message) {
  setContent(id, message);
  getElement(id).hidden = !message;
}
