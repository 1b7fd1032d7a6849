// Named queries, and the links that share them. Opening one never runs it.

import { deleteQuery, findQuery, getUser, listQueries, saveQuery } from "./api.js";
import { createBanner, createElement, createErrorCard, getElement } from "./dom.js";
import { getText } from "./editor.js";
import { openText } from "./query.js";

const LINK_PREFIX = "#query/";

/** The user's own queries. */
let queries = [];

/** The name of the user's own query that was last opened or saved. */
let currentName = "";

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
  currentName = query.name;
  const onclick = async () => {
    if (confirm(`Delete "${query.name}"? Its link will stop working.`)) {
      if (applyResponse(await deleteQuery(query.name))) {
        currentName = "";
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

/** Shows the list or the error of a response. Returns whether it succeeded. */
function applyResponse({ queries: newQueries, error }) {
  if (error) {
    showMessage(createErrorCard(error));
    return false;
  }
  queries = newQueries;
  showQueries();
  return true;
}

async function saveEditorText() {
  const sql = getText();
  const name = prompt("Save the editor's text as", currentName)?.trim();
  if (!name || !applyResponse(await listQueries())) {
    return;
  }
  const findByName = () => queries.find((query) => query.name === name);
  if (name !== currentName && findByName() && !confirm(`Replace the text of "${name}"?`)) {
    return;
  }
  showBanner("", name, "Saving…");
  if (applyResponse(await saveQuery(name, sql)) && findByName()) {
    showOwnQuery(findByName(), "Saved.");
  }
}

/** Forgets which query the editor has, after its text was replaced. */
function closeQuery() {
  currentName = "";
  getElement("saved-message").replaceChildren();
}

export function clearSavedQueries() {
  queries = [];
  closeQuery();
  showQueries();
}

/** Also opens the query of a link in the address, which a reload then does not open again. */
export async function refreshSavedQueries() {
  if (location.hash.startsWith(LINK_PREFIX)) {
    const id = location.hash.slice(LINK_PREFIX.length);
    history.replaceState(null, "", "#query");
    openQuery(id);
  }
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
