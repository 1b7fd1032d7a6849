// Named queries, and the links that share them. Opening one never runs it.

import { deleteQuery, findQuery, getUser, listQueries, saveQuery } from "./api.js";
import { createBanner, createElement, createErrorCard, getElement } from "./dom.js";
import { getText } from "./editor.js";
import { openText } from "./query.js";

const LINK_PREFIX = "#query/";

/** The user's own queries. */
let queries = [];

/** The user's own query that the editor has, with the text that was last opened or saved. */
let currentQuery = null;

/** Increases whenever the editor's text is replaced or saved. */
let editorRevision = 0;

const showMessage = (card) => getElement("saved-message").replaceChildren(card);

function showBanner(tone, title, summary, ...controls) {
  const banner = createBanner(tone, title, summary, [], ...controls);
  showMessage(createElement("section", { className: "card" }, banner));
}

/** A text field, because a page without HTTPS cannot write to the clipboard. */
const createLinkField = ({ id }) =>
  createElement("input", {
    id: "saved-link",
    readOnly: true,
    ariaLabel: "Link",
    value: new URL(LINK_PREFIX + id, location.href).href,
    onfocus: ({ target }) => target.select(),
  });

function showOwnQuery(query, summary) {
  currentQuery = query;
  const onclick = async () => {
    if (confirm(`Delete "${query.name}"? Its link will stop working.`)) {
      if (applyChange(query.name, await deleteQuery(query.name), "deleted")) {
        currentQuery = currentQuery?.name === query.name ? null : currentQuery;
        showBanner("", query.name, "Deleted.");
      }
    }
  };
  const deleteButton = createElement("button", { id: "delete-query", onclick }, "Delete");
  const text = `${summary} Any role that has this link can read the text.`;
  showBanner("", query.name, text, createLinkField(query), deleteButton);
}

/** Reads the query again, because another tab may have changed it. */
async function openQuery(id) {
  const user = getUser();
  const query = await findQuery(id);
  if (getUser() !== user) {
    return;
  }
  // A reload then does not open the link again. After a failure, a reload or a login does.
  if (location.hash === LINK_PREFIX + id && (!query.error || query.status === 404)) {
    history.replaceState(null, "", "#query");
  }
  if (query.error) {
    showMessage(createErrorCard(query.error));
    return;
  }
  openText(query.sql);
  if (query.owner === user) {
    showOwnQuery(query, "Opened, and not run.");
  } else {
    const summary = `Shared by ${query.owner}, and not run. Read it first: it runs with your privileges.`;
    showBanner("warning", query.name, summary);
  }
}

function showQueries() {
  const buttons = queries.map(({ id, name }) =>
    createElement(
      "button",
      { title: name, onclick: () => openQuery(id) },
      createElement("span", {}, name),
    ),
  );
  const heading = buttons.length > 0 && createElement("h2", {}, "Saved queries");
  getElement("saved-queries").replaceChildren(createElement("div", {}, heading, ...buttons));
}

/** Shows the list or the error of a change of the query `name`. Returns whether it succeeded. */
function applyChange(name, { queries: newQueries, error, status }, participle) {
  if (!error) {
    queries = newQueries;
    showQueries();
  } else if (status === 401) {
    showBanner("warning", name, `Not ${participle}, because your login had expired. Try again.`);
  } else if (!error.sqlstate || error.sqlstate === "08007") {
    const summary = `The cluster has not confirmed the change. "${name}" may have been ${participle}, and it is safe to try again.`;
    showBanner("warning", "Outcome unknown", summary);
    refreshList();
  } else {
    showMessage(createErrorCard(error));
  }
  return !error;
}

/** Returns the response, or null if the user declines to replace a text that they have not seen. */
async function saveOrConfirm(name, sql, expectedSql) {
  const response = await saveQuery(name, sql, expectedSql);
  if (response.status !== 409) {
    return response;
  }
  const list = await listQueries();
  if (list.error) {
    return list;
  }
  const question = expectedSql
    ? `"${name}" has changed since you opened it. Replace its text?`
    : `Replace the text of "${name}"?`;
  const storedSql = list.queries.find((query) => query.name === name)?.sql;
  return storedSql && !confirm(question) ? null : saveOrConfirm(name, sql, storedSql ?? "");
}

async function saveEditorText() {
  const sql = getText();
  const name = prompt("Save the editor's text as", currentQuery?.name ?? "")?.trim();
  if (!name) {
    return;
  }
  const user = getUser();
  const revision = ++editorRevision;
  showBanner("", name, "Saving…");
  const response = await saveOrConfirm(name, sql, name === currentQuery?.name ? currentQuery.sql : "");
  if (sessionStorage.getItem("user") !== user) {
    return;
  }
  if (!response) {
    showBanner("", name, "Not saved.");
  } else if (applyChange(name, response, "saved")) {
    const saved = queries.find((query) => query.name === name);
    if (saved && revision === editorRevision) {
      showOwnQuery({ ...saved, sql }, "Saved.");
    } else {
      showBanner("", name, "Saved.");
    }
  }
}

/** Forgets which query the editor has, after its text was replaced. */
function closeQuery() {
  currentQuery = null;
  editorRevision++;
  getElement("saved-message").replaceChildren();
}

export function clearSavedQueries() {
  queries = [];
  closeQuery();
  showQueries();
}

/** Also opens the query of a link in the address. */
export function refreshSavedQueries() {
  if (location.hash.startsWith(LINK_PREFIX)) {
    openQuery(location.hash.slice(LINK_PREFIX.length));
  }
  refreshList();
}

async function refreshList() {
  const { queries: newQueries, error } = await listQueries();
  if (error) {
    const message = createElement("p", { className: "error-text" }, error.message);
    getElement("saved-queries").replaceChildren(message);
  } else {
    queries = newQueries;
    showQueries();
  }
}

getElement("save").addEventListener("click", saveEditorText);
getElement("sql").addEventListener("replaced", closeQuery);
