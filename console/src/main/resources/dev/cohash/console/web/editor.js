// The SQL editor, on CodeMirror.

import { getElement } from "./dom.js";

/** A longer draft could exceed the quota of the session storage. */
const MAX_STORED_DRAFT_CHARS = 1 << 20;

/** The names of the columns, by the name of each table. All are quoted where SQL requires it. */
let columnNamesByTable = {};

const editor = CodeMirror(getElement("sql"), {
  mode: "text/x-pgsql",
  theme: "cohash",
  lineNumbers: true,
  placeholder: "SELECT …   (Ctrl+Space completes a name)",
  screenReaderLabel: "SQL",
  // Tab moves the focus, so that the page stays usable without a mouse.
  extraKeys: { "Ctrl-Space": showCompletions, Tab: false, "Shift-Tab": false },
});

/** Such text is never stored. */
export const mayContainPassword = (text) => /password/i.test(text);

/** Offers keywords, tables, and the columns of the tables that the text names. */
function showCompletions() {
  const text = editor.getValue().toLowerCase();
  const columnNames = Object.entries(columnNamesByTable)
    .filter(([tableName]) => text.includes(tableName.toLowerCase()))
    .flatMap(([, names]) => names);
  // The library offers unqualified columns of one table only, so that table has them all.
  const defaultTable = " ";
  const options = {
    tables: { ...columnNamesByTable, [defaultTable]: [...new Set(columnNames)] },
    defaultTable,
  };
  const listCompletions = () => {
    const completions = CodeMirror.hint.sql(editor, structuredClone(options));
    return { ...completions, list: completions.list.filter((item) => item.text !== defaultTable) };
  };
  editor.showHint({ hint: listCompletions, completeSingle: false });
}

export function setCompletionTables(tables) {
  columnNamesByTable = tables;
}

export const getText = () => editor.getValue();

export const setText = (text) => editor.setValue(text);

/** Also clears the undo history, which may have the text of another user. */
export function resetText(text) {
  editor.setValue(text);
  editor.clearHistory();
}

export const focusEditor = () => editor.focus();

export function insertText(text) {
  editor.focus();
  editor.replaceSelection(text);
}

/**
 * Returns the selection, or without one the whole text. White space replaces the text before a
 * selection, so that the line and character in an error are those of the editor.
 */
export function getTextToRun() {
  const { line, ch } = editor.getCursor("from");
  const padding = "\n".repeat(line) + " ".repeat([...editor.getLine(line).slice(0, ch)].length);
  return editor.somethingSelected() ? padding + editor.getSelection() : editor.getValue();
}

// With several selections, it would be unclear which text runs.
editor.on("beforeSelectionChange", (_, selection) => {
  if (selection.ranges.length > 1) {
    selection.update(selection.ranges.slice(-1));
  }
});
editor.on("changes", () => {
  const text = editor.getValue();
  const isStorable = text.length <= MAX_STORED_DRAFT_CHARS && !mayContainPassword(text);
  sessionStorage.setItem("draft", isStorable ? text : "");
});
new ResizeObserver(() => editor.refresh()).observe(getElement("sql"));
