// Builds elements. Every string enters the document as text, never as markup.

export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) => Math.round(value).toLocaleString("en");

export function formatDuration(durationMs) {
  const units = [["days", 86_400_000], ["h", 3_600_000], ["min", 60_000]];
  const [unit, unitMs] = units.find(([, unitMs]) => durationMs >= 2 * unitMs) ?? ["s", 1000];
  return `${Math.floor(durationMs / unitMs)} ${unit}`;
}

export function setText(id, text) {
  const element = getElement(id);
  // An unchanged text keeps the user's selection, and is not announced again by a screen reader.
  if (element.textContent !== text) element.textContent = text;
}

export function createElement(tagName, properties, children = []) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}
