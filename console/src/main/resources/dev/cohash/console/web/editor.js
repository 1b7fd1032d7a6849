// The SQL editor: a text area, with a highlighted copy of its text behind it.

import { createElement, getElement } from "./dom.js";

const KEYWORDS = `all alter and as asc begin between by case cast colocate commit create cross date
  delete desc distinct distributed drop else end except exists explain false filter from full group
  having in inner insert intersect interval into is join key left like limit not null offset on or
  order outer over partition primary references replicated right select set show table then true
  union using values view when where with`;
const TOKEN = new RegExp(
  [
    String.raw`(?<comment>--.*|/\*[^]*?(?:\*/|$))`,
    String.raw`(?<string>'[^']*'?)`,
    String.raw`(?<number>\b\d+(?:\.\d+)?\b)`,
    String.raw`(?<keyword>\b(?:${KEYWORDS.split(/\s+/).join("|")})\b)`,
    String.raw`"[^"]*"?|\w+|\s+|[^]`,
  ].join("|"),
  "gi",
);
const MAX_HIGHLIGHTED_CHARS = 50000;

/** A longer draft could exceed the quota of the session storage. */
const MAX_STORED_DRAFT_CHARS = 1 << 20;

const textArea = getElement("sql");
const highlight = getElement("highlight");

/** Such text is never stored in the browser. */
export const mayContainPassword = (text) => /password/i.test(text);

function alignHighlight() {
  highlight.scrollTo(textArea.scrollLeft, textArea.scrollTop);
}

function highlightText() {
  const text = textArea.value;
  const nodes = [...text.slice(0, MAX_HIGHLIGHTED_CHARS).matchAll(TOKEN)].map((match) => {
    const kind = Object.keys(match.groups).find((name) => match.groups[name] !== undefined);
    return kind ? createElement("span", { className: `token-${kind}` }, match[0]) : match[0];
  });
  // The line breaks let the copy scroll as far as the text area, which may have a scroll bar.
  highlight.replaceChildren(...nodes, text.slice(MAX_HIGHLIGHTED_CHARS), "\n\n\n");
  alignHighlight();
  const isStorable = text.length <= MAX_STORED_DRAFT_CHARS && !mayContainPassword(text);
  sessionStorage.setItem("draft", isStorable ? text : "");
}

export const getText = () => textArea.value;

export function setText(text) {
  textArea.value = text;
  highlightText();
}

export function insertText(text) {
  textArea.focus();
  textArea.setRangeText(text, textArea.selectionStart, textArea.selectionEnd, "end");
  highlightText();
}

/**
 * Returns the selection, or without one the whole text. White space replaces the text before a
 * selection, so that the line and character in an error are those of the editor.
 */
export function getTextToRun() {
  const { value, selectionStart, selectionEnd } = textArea;
  const selection = value.slice(selectionStart, selectionEnd);
  const lines = value.slice(0, selectionStart).split("\n");
  const padding = "\n".repeat(lines.length - 1) + " ".repeat([...lines.at(-1)].length);
  return selection ? padding + selection : value;
}

textArea.addEventListener("input", highlightText);
textArea.addEventListener("scroll", alignHighlight);
