// The schema browser.

import { queryTables } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { insertText, setCompletionTables } from "./editor.js";

const COLUMNS_QUERY = `
  SELECT nspname AS schema_name, relname AS table_name, quote_ident(attname) AS quoted_name,
    CASE WHEN nspname = 'public' THEN '' ELSE quote_ident(nspname) || '.' END
      || quote_ident(relname) AS quoted_table_name,
    attname AS name, format_type(atttypid, atttypmod) AS type
  FROM pg_catalog.pg_attribute
    JOIN pg_catalog.pg_class c ON c.oid = attrelid
    JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
  WHERE nspname NOT IN ('pg_catalog', 'information_schema')
    AND relkind IN ('r', 'v') AND attnum > 0
  ORDER BY nspname = 'cohash', nspname <> 'public', nspname, relname, attnum`;

let columns = [];
const openTableNames = new Set();

function createColumnButton({ name, quoted_name: quotedName, type }) {
  return createElement(
    "button",
    { title: `${name} ${type}`, onclick: () => insertText(quotedName) },
    createElement("span", {}, name),
    createElement("span", { className: "muted" }, type),
  );
}

function createTableEntry(name, tableColumns, isFiltered) {
  const onclick = () => openTableNames.delete(name) || openTableNames.add(name);
  return createElement(
    "details",
    { open: isFiltered || openTableNames.has(name) },
    createElement("summary", { onclick }, name),
    ...tableColumns.map(createColumnButton),
  );
}

const getTableName = ({ schema_name: schema, table_name: table }) =>
  schema === "public" ? table : `${schema}.${table}`;

function showSchema() {
  const filter = getElement("schema-filter").value.trim().toLowerCase();
  const matches = columns.filter((column) =>
    `${getTableName(column)}.${column.name}`.toLowerCase().includes(filter),
  );
  const sections = [...Map.groupBy(matches, (column) => column.schema_name === "cohash")].flatMap(
    ([isSystem, sectionColumns]) => [
      createElement("h2", {}, isSystem ? "System views" : "Tables"),
      ...[...Map.groupBy(sectionColumns, getTableName)].map(([name, tableColumns]) =>
        createTableEntry(name, tableColumns, Boolean(filter)),
      ),
    ],
  );
  getElement("schema").replaceChildren(...sections);
}

function setColumns(newColumns) {
  columns = newColumns;
  const tables = [...Map.groupBy(columns, (column) => column.quoted_table_name)].map(
    ([name, tableColumns]) => [name, tableColumns.map((column) => column.quoted_name)],
  );
  setCompletionTables(Object.fromEntries(tables));
  showSchema();
}

export function clearSchema() {
  openTableNames.clear();
  getElement("schema-filter").value = "";
  setColumns([]);
}

export async function refreshSchema() {
  const { tables, error } = await queryTables([COLUMNS_QUERY]);
  if (error) {
    getElement("schema").replaceChildren(
      createElement("p", { className: "error-text" }, error.message),
    );
  } else {
    setColumns(tables[0]);
  }
}

getElement("schema-filter").addEventListener("input", showSchema);
