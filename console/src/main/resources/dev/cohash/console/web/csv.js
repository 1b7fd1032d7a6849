// Exports the result that is on the page, with its bounds and its label.

import { createElement } from "./dom.js";

const NUMBER = /^-?\d+(\.\d+)?(e[+-]?\d+)?$/;
const NUMERIC_TYPE = /^(smallint|integer|bigint|numeric|real|double precision)/;
const FORMULA_START = /^[\t\r\n]|^\s*[=+\-@＝＋－＠]/;

/** Spreadsheets need it to read the file as UTF-8. */
const BYTE_ORDER_MARK = "\ufeff";

function formatField(text, isNumeric) {
  if (text === null || (isNumeric && NUMBER.test(text))) {
    return text ?? "";
  }
  // After an apostrophe, a spreadsheet shows the text and does not evaluate it.
  return `"${FORMULA_START.test(text) ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

/** Resolves duplicate names as the server does in an answer that has the label columns. */
function createHeader(queryNames, labelNames) {
  const names = [...queryNames];
  const createUniqueName = (name, index) =>
    names.includes(name) ? createUniqueName(`${name}_${index + 1}`, index) : name;
  if (names.includes("_answer")) {
    queryNames.forEach((name, index) => {
      names[index] = labelNames.includes(name) ? createUniqueName(name, index) : name;
    });
  }
  labelNames.forEach((name) => names.push(createUniqueName(name, names.length)));
  return names;
}

function formatCsv({ columns, rows, row_statuses: rowStatuses, label, compact }) {
  const addedColumns =
    label && !compact.has_label_columns
      ? [
          "answer",
          "status",
          "groups_possibly_missing",
          "partitions_included",
          "partitions_total",
          "load_version",
          "percent_included",
        ]
      : [];
  const listAddedValues = (status = "present") =>
    addedColumns.map((name) => (name === "status" ? status : String(label[name])));
  const names = createHeader(
    columns.map(({ name }) => name),
    addedColumns.map((name) => `_${name}`),
  );
  const numericFlags = [
    ...columns.map(({ type }) => NUMERIC_TYPE.test(type)),
    ...addedColumns.map((name) => typeof label[name] === "number"),
  ];
  return [
    names.map((name) => formatField(name, false)),
    ...rows.map((row, rowIndex) =>
      [...row, ...listAddedValues(rowStatuses[rowIndex])].map((text, index) =>
        formatField(text, numericFlags[index]),
      ),
    ),
  ]
    .map((fields) => `${fields.join(",")}\r\n`)
    .join("");
}

export function downloadCsv(result) {
  const url = URL.createObjectURL(
    new Blob([BYTE_ORDER_MARK, formatCsv(result)], { type: "text/csv" }),
  );
  createElement("a", {
    href: url,
    download: `${result.label?.answer ?? "query"}-result.csv`,
  }).click();
  URL.revokeObjectURL(url);
}
