// The history page: the role's latest queries, and why each took its time or was approximate.

import { queryTables } from "./api.js";
import { createElement, createErrorCard, formatCount, getElement } from "./dom.js";
import { openText } from "./query.js";
import { countColumn, createTableCard, STARTED_COLUMN, STATE_COLUMN } from "./records.js";

const HISTORY_QUERY = "SELECT * FROM cohash.query_history ORDER BY started_at DESC";

/** The server truncates a longer text, which then must not be run. */
const MAX_QUERY_CHARS = 4000;

function createOpenButton({ query }) {
  const isTruncated = query.length > MAX_QUERY_CHARS;
  const onclick = () => {
    openText(query);
    location.hash = "#query";
  };
  const title = isTruncated ? "Only the start of this query was recorded" : "";
  return createElement("button", { disabled: isTruncated, title, onclick }, "Open");
}

function createProfile(profile) {
  return createElement(
    "details",
    { className: "profile" },
    createElement("summary", {}, "Profile"),
    createElement("pre", {}, profile),
  );
}

function createExplanation(row) {
  const counts = [row.partitions_included, row.partitions_total].map(formatCount);
  const prefix = row.sqlstate ?? (row.state === "approximate" && `${counts.join(" of ")} partitions`);
  return createElement(
    "div",
    { className: "explanation" },
    row.detail && createElement("div", {}, prefix ? `${prefix}: ${row.detail}` : row.detail),
    createElement("div", { className: "muted", title: row.timeline ?? "" }, row.time_detail),
    row.profile && createProfile(row.profile),
  );
}

const COLUMNS = [
  STARTED_COLUMN,
  STATE_COLUMN,
  countColumn("Time (ms)", "elapsed_ms"),
  countColumn("Rows", "row_count"),
  { name: "Why", render: createExplanation },
  { name: "Query", className: "code", render: (row) => row.query },
  { name: "", render: createOpenButton },
];

export async function refreshHistory() {
  const { tables, error } = await queryTables([HISTORY_QUERY]);
  const note = "your latest queries of tables through this coordinator, from any client";
  getElement("history-page").replaceChildren(
    error
      ? createErrorCard(error)
      : createTableCard("query-history", "History", note, COLUMNS, tables[0]),
  );
}
