// Cards that list the rows of system views. A column has a `name` and a `render` function.

import { createBadge, createElement, createTable, formatCount } from "./dom.js";

const STATE_TONES = {
  exact: "good",
  committed: "good",
  approximate: "warning",
  unknown: "warning",
  failed: "bad",
  rolled_back: "bad",
};

export const countColumn = (name, field) => ({
  name,
  className: "numeric",
  render: (row) => row[field] && formatCount(Math.round(row[field])),
});
export const STARTED_COLUMN = { name: "Started (UTC)", render: (row) => row.started_at?.slice(0, 19) };
export const USER_COLUMN = { name: "User", render: (row) => row.user_name };
export const STATE_COLUMN = {
  name: "State",
  render: (row) => createBadge(row.state, STATE_TONES[row.state]),
};

export function createCard(id, title, notes, content) {
  const heading = createElement("h2", {}, title);
  const toolbar = createElement("div", { className: "toolbar" }, heading, ...notes);
  return createElement("section", { id, className: "card" }, toolbar, content);
}

export function createTableCard(id, title, note, columns, rows) {
  const createCell = (row, { className = "", render }) => {
    const cell = createElement("td", { className }, render(row));
    cell.title = className === "code" ? cell.textContent : "";
    return cell;
  };
  const tableRows = rows.map((row) =>
    createElement("tr", {}, ...columns.map((column) => createCell(row, column))),
  );
  const content = rows.length
    ? createTable(columns, tableRows)
    : createElement("p", { className: "note" }, "None yet.");
  return createCard(id, title, [createElement("span", { className: "muted" }, note)], content);
}
