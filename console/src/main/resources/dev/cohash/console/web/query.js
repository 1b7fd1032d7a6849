// Runs the editor's statements, and keeps their history.

import { getUser, runSql } from "./api.js";
import {
  createBanner,
  createElement,
  createErrorCard,
  createNote,
  formatCount,
  getElement,
} from "./dom.js";
import { getText, getTextToRun, mayContainPassword, resetText, setText } from "./editor.js";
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

/** Cancels the running request, if there is one. */
let cancelController = null;

/** The latest first. Only the entries that satisfy `isStorable` survive a reload. */
let history = [];

const isStorable = (sql) => sql.length <= MAX_HISTORY_ENTRY_CHARS && !mayContainPassword(sql);

function showHistory() {
  const options = history.map((sql, index) => {
    const text = sql.replace(/\s+/g, " ").slice(0, 100);
    return new Option(mayContainPassword(sql) ? `${text.split(/'|password/i)[0]}…` : text, index);
  });
  getElement("history").replaceChildren(new Option("Recent in this tab", ""), ...options);
}

function addToHistory(sql) {
  history = [...new Set([sql, ...history])].slice(0, MAX_HISTORY_LENGTH);
  sessionStorage.setItem("history", JSON.stringify(history.filter(isStorable)));
  showHistory();
}

function setRunningRequest(controller) {
  cancelController = controller;
  getElement("run").disabled = Boolean(controller);
  getElement("cancel").hidden = !controller;
  getElement("results").ariaBusy = String(Boolean(controller));
}

function readSettings() {
  const settings = {
    "cohash.deadline": getElement("deadline").value,
    "cohash.sample_percent": getElement("sample").value,
  };
  return Object.fromEntries(Object.entries(settings).filter(([, value]) => value));
}

/** Says what became of a request's writes. Returns null if there were none, or all succeeded. */
function describeOutcome({ writes, mayHaveRun, error }) {
  if (!writes) {
    return mayHaveRun
      ? {
          title: "Outcome unknown",
          text: "The statements may have run, or may still run. Check before you repeat a write.",
        }
      : { title: "Not run", text: "The statements did not run." };
  }
  const { committed, rolled_back: rolledBack, unknown } = writes;
  if (!rolledBack && !unknown && !(error && committed)) {
    return null;
  }
  const sentences = [
    [committed, "were committed"],
    [rolledBack, "were rolled back"],
    [unknown, "may have committed. Check before you repeat them"],
  ]
    .filter(([count]) => count > 0)
    .map(
      ([count, outcome]) =>
        `The changes of ${formatCount(count)} ${count === 1 ? "statement" : "statements"} ${outcome}.`,
    );
  const title = unknown ? "Outcome unknown" : committed ? "Partly committed" : "Rolled back";
  return { title, text: sentences.join(" ") };
}

function createOutcomeCard({ title, text }) {
  const banner = createBanner("warning", title, text, []);
  return createElement("section", { className: "card outcome" }, banner);
}

/** Shows `error` above the estimates, which stay on the page. */
function showExactRunFailure(error) {
  const card = createErrorCard(error);
  card.append(createNote("The exact run failed. The results below are still those of the earlier run."));
  getElement("results").querySelector(":scope > .error")?.remove();
  getElement("results").prepend(card);
  card.scrollIntoView({ block: "nearest" });
}

/** With `estimatedResults`, a successful run replaces those, and a SET in `sql` cannot change `settings`. */
async function runScript(sql, settings, estimatedResults) {
  if (cancelController || !sql.trim()) {
    return;
  }
  if (isStorable(sql.trim())) {
    addToHistory(sql.trim());
  }
  const controller = new AbortController();
  setRunningRequest(controller);
  const request = {
    sql,
    settings,
    fixed_settings: Boolean(estimatedResults),
    row_limit: ROW_LIMIT,
    compact: true,
    request_id: crypto.getRandomValues(new Uint32Array(4)).join("-"),
  };
  const response = await runSql(request, controller.signal);
  if (cancelController !== controller) {
    return; // The page was reset for another user, who must not see the results.
  }
  const { results = [], notices = [], error, writes, elapsed_ms: elapsedMillis } = response;
  setRunningRequest(null);

  const outcome = describeOutcome(response);
  if (!getUser()) {
    getElement("login-error").append(` ${outcome?.text ?? ""}`);
  }
  if (estimatedResults && error) {
    showExactRunFailure(error);
    return;
  }
  const isRepeatable = !error && results.every(({ command }) => REPEATABLE_COMMAND.test(command));
  const runExactly = isRepeatable ? () => runScript(sql, EXACT_SETTINGS, results) : null;
  const notes = error ? notices : [...notices, `Finished in ${formatCount(elapsedMillis)} ms`];
  // Failures come first, because the results of earlier statements can fill the window.
  const failureCards = [
    error && createErrorCard(error),
    outcome && createOutcomeCard(outcome),
  ].filter(Boolean);
  getElement("results").replaceChildren(
    ...failureCards,
    ...results.map((result, index) =>
      createResultCard(result, runExactly, estimatedResults?.[index]),
    ),
    ...notes.map((note) => createElement("div", { className: "muted" }, note)),
  );
  failureCards.toReversed().forEach((card) => card.scrollIntoView({ block: "nearest" }));
  if (writes?.committed || writes?.unknown) {
    refreshSchema();
  }
}

const runEditorText = () => runScript(getTextToRun(), readSettings());

/** Replaces the editor's text, which stays available in the tab's history. Runs nothing. */
export function openText(sql) {
  const draft = getText().trim();
  if (draft && !history.includes(draft)) {
    addToHistory(draft);
  }
  setText(sql);
  getElement("sql").dispatchEvent(new Event("replaced"));
}

export function restoreQueryPage() {
  resetText(sessionStorage.getItem("draft") ?? "");
  history = JSON.parse(sessionStorage.getItem("history") ?? "[]");
  getElement("results").replaceChildren();
  getElement("deadline").value = "";
  getElement("sample").value = "";
  setRunningRequest(null);
  showHistory();
}

// A statement can finish between the clicks of a double click, or the repeats of a held key.
getElement("run").addEventListener(
  "click",
  ({ detail: clickCount }) => clickCount < 2 && runEditorText(),
);
getElement("cancel").addEventListener("click", () => cancelController?.abort());
getElement("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    event.preventDefault();
    if (!event.repeat) {
      runEditorText();
    }
  }
});
getElement("history").addEventListener("change", ({ target }) => {
  const sql = history[target.value];
  target.value = "";
  openText(sql);
});
