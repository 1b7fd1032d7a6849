// Runs the editor's statements, and keeps their history.

import { cancelRequest, runSql } from "./api.js";
import { createElement, createErrorCard, formatCount, getElement } from "./dom.js";
import { getText, getTextToRun, mayContainPassword, setText } from "./editor.js";
import { createResultCard } from "./result.js";
import { refreshSchema } from "./schema.js";

const ROW_LIMIT = 100000;
const MAX_HISTORY_LENGTH = 30;
const MAX_HISTORY_ENTRY_CHARS = 50000;
const EXACT_SETTINGS = {
  "cohash.answer_mode": "exact",
  "cohash.sample_percent": "100",
  "cohash.max_error": "off",
  "cohash.deadline": "10min",
};
/** A script with any other command would repeat its writes if it ran again. */
const REPEATABLE_COMMAND = /^(SELECT|SHOW|EXPLAIN|SET|RESET|BEGIN|COMMIT)$/;

let runningRequestId = null;

const readHistory = () => JSON.parse(sessionStorage.getItem("history") ?? "[]");

function showHistory() {
  const options = readHistory().map(
    (sql) => new Option(sql.replace(/\s+/g, " ").slice(0, 100), sql),
  );
  getElement("history").replaceChildren(new Option("History", ""), ...options);
}

function addToHistory(sql) {
  if (sql && sql.length <= MAX_HISTORY_ENTRY_CHARS && !mayContainPassword(sql)) {
    const history = [...new Set([sql, ...readHistory()])].slice(0, MAX_HISTORY_LENGTH);
    sessionStorage.setItem("history", JSON.stringify(history));
    showHistory();
  }
}

function setRunningRequest(requestId) {
  runningRequestId = requestId;
  getElement("run").disabled = Boolean(requestId);
  getElement("cancel").hidden = !requestId;
  getElement("results").ariaBusy = String(Boolean(requestId));
}

function readSettings() {
  const settings = {
    "cohash.deadline": getElement("deadline").value,
    "cohash.sample_percent": getElement("sample").value,
  };
  return Object.fromEntries(Object.entries(settings).filter(([, value]) => value));
}

/** With `estimatedResults`, the run replaces those, and a SET in `sql` cannot change `settings`. */
async function runScript(sql, settings, estimatedResults) {
  if (runningRequestId || !sql) {
    return;
  }
  addToHistory(sql);
  setRunningRequest(crypto.getRandomValues(new Uint32Array(2)).join("-"));
  const request = {
    sql,
    settings,
    fixed_settings: Boolean(estimatedResults),
    row_limit: ROW_LIMIT,
    compact: true,
    request_id: runningRequestId,
  };
  const { results = [], notices = [], error, elapsed_ms: elapsedMillis } = await runSql(request);
  setRunningRequest(null);

  const isRepeatable = !error && results.every(({ command }) => REPEATABLE_COMMAND.test(command));
  const runExactly = isRepeatable ? () => runScript(sql, EXACT_SETTINGS, results) : null;
  const notes = [...notices];
  if (error && results.some(({ command }) => /^(INSERT|DELETE)/.test(command))) {
    notes.push("Rows that were not committed before the error were discarded.");
  }
  if (error && !error.sqlstate) {
    notes.push("The statements may have run. Check before you repeat a write.");
  }
  if (!error) {
    notes.push(`Finished in ${formatCount(elapsedMillis)} ms`);
  }
  getElement("results").replaceChildren(
    ...results.map((result, index) =>
      createResultCard(result, runExactly, estimatedResults?.[index]),
    ),
    ...(error ? [createErrorCard(error)] : []),
    ...notes.map((note) => createElement("div", { className: "muted" }, note)),
  );
  if (results.some(({ command }) => /^(CREATE|ALTER|DROP)/.test(command))) {
    refreshSchema();
  }
}

const runEditorText = () => runScript(getTextToRun(), readSettings());

export function restoreQueryPage() {
  setText(sessionStorage.getItem("draft") ?? "");
  showHistory();
}

// A statement can finish between the clicks of a double click, or the repeats of a held key.
getElement("run").addEventListener(
  "click",
  ({ detail: clickCount }) => clickCount < 2 && runEditorText(),
);
getElement("cancel").addEventListener("click", () => cancelRequest(runningRequestId));
getElement("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    event.preventDefault();
    if (!event.repeat) {
      runEditorText();
    }
  }
});
getElement("history").addEventListener("change", ({ target }) => {
  const sql = target.value;
  target.value = "";
  const draft = getText().trim();
  if (!readHistory().includes(draft)) {
    addToHistory(draft);
  }
  setText(sql);
});
