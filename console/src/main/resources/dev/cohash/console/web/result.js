// Shows one statement's result. The server has already formatted the cells, in `result.compact`.

import { createChart, listMeasureIndexes } from "./chart.js";
import {
  createBadge,
  createBanner,
  createElement,
  createErrorCard,
  createNote,
  createTable,
  formatCount,
} from "./dom.js";
import { downloadCsv, downloadWorkbook } from "./export.js";
import { getRowStatus } from "./plot.js";

const STATUSES = {
  uncertain: {
    text: "uncertain",
    tone: "warning",
    explanation:
      "An uncertain row has a value that is unknown or could differ, or is in the result only by its estimates.",
  },
  possibly_missing: {
    text: "possibly missing",
    explanation:
      "Possibly missing rows may belong in the true result. Their values are unknown, not zero.",
  },
};

const WRITE_BADGES = {
  rolled_back: ["rolled back", "bad"],
  unknown: ["may have committed", "warning"],
};

async function exportWorkbook(result, button) {
  const card = button.closest(".result");
  card.querySelector(".error")?.remove();
  button.disabled = true;
  const error = await downloadWorkbook(result);
  button.disabled = false;
  if (error) {
    card.prepend(createErrorCard(error));
  }
}

function createExportButtons(result) {
  const createButton = (className, text, onclick) =>
    createElement("button", { className, disabled: result.truncated, onclick }, text);
  return [
    createButton("export", "Export CSV", () => downloadCsv(result)),
    createButton("export-xlsx", "Export .xlsx", ({ target }) => exportWorkbook(result, target)),
  ];
}

function describeRowCount(result) {
  const missingCount = result.rows.filter((_, index) => getRowStatus(result, index) === "possibly_missing").length;
  const count = result.row_count - missingCount;
  const suffix = missingCount > 0 ? `, and ${formatCount(missingCount)} possibly missing` : "";
  return `${formatCount(count)} ${count === 1 ? "row" : "rows"}${suffix}`;
}

function createLabelBanner(result, runExactly) {
  const { label } = result;
  const exportButtons = createExportButtons(result);
  const rowCount = describeRowCount(result);
  if (!label) {
    return createBanner("", rowCount, "", result.notices, ...exportButtons);
  }
  const summary = `${label.summary} · ${rowCount}`;
  if (label.answer === "exact") {
    return createBanner("good", "Exact", summary, [], ...exportButtons);
  }
  const exactButton =
    runExactly &&
    createElement("button", { className: "run-exactly", onclick: runExactly }, "Run again exactly");
  return createBanner(
    "warning",
    "Approximate",
    summary,
    [label.explanation],
    exactButton,
    ...exportButtons,
  );
}

function createCell(column, text, values, columnIndex, isExact) {
  const className = `${column.numeric ? "numeric" : ""} ${text === null ? "null" : ""}`;
  const cell = createElement("td", { className }, text ?? "NULL");
  if (column.low_index !== null && !isExact) {
    const [low, high] = values.slice(column.low_index).map((bound) => bound ?? "unbounded");
    const estimate = values[columnIndex] ?? "unknown";
    cell.title =
      low === high && low === estimate ? "" : `${estimate}\n95% interval: ${low} to ${high}`;
  }
  return cell;
}

function createRowsTable({ compact, rows, label }) {
  const hasStatus = compact.rows.some(({ status }) => status in STATUSES);
  const headers = compact.columns.map(({ name, numeric }) => ({
    name,
    className: numeric ? "numeric" : "",
  }));
  const tableRows = compact.rows.map(({ status, cells }, rowIndex) => {
    const badge = status in STATUSES && createBadge(STATUSES[status].text, STATUSES[status].tone);
    return createElement(
      "tr",
      { className: status },
      ...cells.map((text, index) =>
        createCell(compact.columns[index], text, rows[rowIndex], index, label?.answer === "exact"),
      ),
      hasStatus && createElement("td", { className: "status" }, badge),
    );
  });
  return createTable(
    hasStatus ? [...headers, { name: "", className: "status" }] : headers,
    tableRows,
  );
}

function describeTruncation({ compact, row_count: rowCount, truncated }) {
  const shown = `The first ${formatCount(compact.rows.length)} of ${formatCount(rowCount)} rows are shown.`;
  return truncated
    ? `${shown} The result is too large to export here; use cohash sql --format spreadsheet.`
    : `${shown} The export has all of them.`;
}

/** Gives exact values the thousands separators that the server gives to values with bounds. */
function groupDigits({ rows }, columnIndexes) {
  for (const { cells } of rows) {
    for (const index of columnIndexes) {
      cells[index] =
        cells[index]?.replace(/^-?\d+(?=\.|$)/, (digits) =>
          digits.replace(/\B(?=(\d{3})+$)/g, ","),
        ) ?? null;
    }
  }
}

/**
 * `runExactly` is null if the script must not run again. A result keeps the notation and the colors
 * of the `estimatedResult` that it replaces, if there is one.
 */
export function createResultCard(result, runExactly, estimatedResult) {
  const card = createElement("section", { className: "card result" });
  if (!result.compact) {
    const badge = WRITE_BADGES[result.write_status];
    card.append(
      createBanner("", result.command, "", result.notices, badge && createBadge(...badge)),
    );
    return card;
  }
  if (estimatedResult?.compact?.has_label_columns) {
    groupDigits(result.compact, listMeasureIndexes(result.compact));
  }
  result.seriesColors = estimatedResult?.seriesColors ?? new Map();
  card.append(
    createLabelBanner(result, runExactly),
    createElement(
      "div",
      { className: "result-body" },
      createRowsTable(result),
      createChart(result),
    ),
    ...Object.entries(STATUSES)
      .filter(([name]) => result.compact.rows.some(({ status }) => status === name))
      .map(([, { explanation }]) => createNote(explanation)),
  );
  if (result.compact.rows.length < result.row_count) {
    card.append(createNote(describeTruncation(result)));
  }
  return card;
}
