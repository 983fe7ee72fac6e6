// Builds elements. A string is always text: nothing in the console parses markup.

/** @typedef {Node | string | null | undefined | false} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Record<string, any>} properties A class, or the element's properties.
 * @param {...(Child | Child[])} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function h(tag, properties, ...children) {
  const element = document.createElement(tag);
  element.append(...present(children.flat()));
  const { style, ...rest } =
    typeof properties === "string" ? { className: properties } : properties;
  Object.assign(element.style, style);
  return Object.assign(element, rest);
}

/**
 * @param {Child[]} children
 * @returns {(Node | string)[]}
 */
export function present(children) {
  return children.filter((child) => child !== null && child !== undefined && child !== false);
}

/**
 * @param {string} name
 * @param {Blob} content
 */
export function saveFile(name, content) {
  const href = URL.createObjectURL(content);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/**
 * Makes `shown` look like `wanted` by changing only what differs, so that the selection, the focus
 * and the scrolling stay. Neither may rely on event handlers.
 * @type {(shown: Element, wanted: Element) => void}
 */
export function patch(shown, wanted) {
  for (const name of new Set([...shown.getAttributeNames(), ...wanted.getAttributeNames()])) {
    const value = wanted.getAttribute(name);
    if (value === null) shown.removeAttribute(name);
    // The content policy refuses a style that is set as an attribute.
    else if (name === "style" && shown instanceof HTMLElement) shown.style.cssText = value;
    else if (value !== shown.getAttribute(name)) shown.setAttribute(name, value);
  }
  const [olds, news] = [[...shown.childNodes], [...wanted.childNodes]];
  olds.slice(news.length).forEach((old) => old.remove());
  news.forEach((fresh, place) => {
    const old = olds[place];
    if (!old) shown.append(fresh);
    else if (old.nodeName !== fresh.nodeName) old.replaceWith(fresh);
    else if (old instanceof Element && fresh instanceof Element) patch(old, fresh);
    else if (old.nodeValue !== fresh.nodeValue) old.nodeValue = fresh.nodeValue;
  });
}
