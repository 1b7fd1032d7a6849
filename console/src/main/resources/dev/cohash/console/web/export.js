// Exports the result that is on the page, with its bounds and its label.

import { createWorkbook } from "./api.js";
import { createElement } from "./dom.js";

const NUMBER = /^-?\d+(\.\d+)?(e[+-]?\d+)?$/;
const NUMERIC_TYPE = /^(smallint|integer|bigint|numeric|real|double precision)/;
const FORMULA_START = /^[\t\r\n]|^\s*[=+\-@＝＋－＠]/;
const ADDED_COLUMN_TYPES = { number: "bigint", boolean: "boolean" };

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

/** Returns the `columns` and `rows` of a result, with the label columns in every answer mode. */
function createLabeledTable({ columns, rows, row_statuses: rowStatuses, label, compact }) {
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
  const types = [
    ...columns.map(({ type }) => type),
    ...addedColumns.map((name) => ADDED_COLUMN_TYPES[typeof label[name]] ?? "text"),
  ];
  return {
    columns: names.map((name, index) => ({ name, type: types[index] })),
    rows: rows.map((row, rowIndex) => [...row, ...listAddedValues(rowStatuses[rowIndex])]),
  };
}

function formatCsv({ columns, rows }) {
  const numericFlags = columns.map(({ type }) => NUMERIC_TYPE.test(type));
  return [
    columns.map(({ name }) => formatField(name, false)),
    ...rows.map((row) => row.map((text, index) => formatField(text, numericFlags[index]))),
  ]
    .map((fields) => `${fields.join(",")}\r\n`)
    .join("");
}

function downloadFile(result, extension, blob) {
  const url = URL.createObjectURL(blob);
  createElement("a", {
    href: url,
    download: `${result.label?.answer ?? "query"}-result.${extension}`,
  }).click();
  URL.revokeObjectURL(url);
}

export function downloadCsv(result) {
  const parts = [BYTE_ORDER_MARK, formatCsv(createLabeledTable(result))];
  downloadFile(result, "csv", new Blob(parts, { type: "text/csv" }));
}

/** Returns the error, if there is one. */
export async function downloadWorkbook(result) {
  const { blob, error } = await createWorkbook(createLabeledTable(result));
  if (!error) {
    downloadFile(result, "xlsx", blob);
  }
  return error;
}
