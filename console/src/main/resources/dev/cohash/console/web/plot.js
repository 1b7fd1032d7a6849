// What the charts share: the points of a measure, round ticks, and error bars.

import { createSvgElement } from "./dom.js";

export const TICK_FORMAT = new Intl.NumberFormat("en-US", {
  notation: "compact",
  maximumSignificantDigits: 4,
});

/** Returns NaN for NULL. */
const parseNumber = (text) => Number(text ?? NaN);

/** The `_status` column is followed by five other label columns. */
const STATUS_INDEX_FROM_END = -6;

export const getRowStatus = ({ compact, rows, row_statuses: rowStatuses }, rowIndex) =>
  compact.has_label_columns
    ? rows[rowIndex].at(STATUS_INDEX_FROM_END)
    : (rowStatuses[rowIndex] ?? "present");

/** Returns the status and the text of a measure in a row that the server has not formatted. */
function describeRawRow(result, rowIndex, measureIndex) {
  const { compact, rows } = result;
  const values = rows[rowIndex];
  const lowIndex = compact.columns[measureIndex].low_index;
  const value = values[measureIndex];
  const [low, high] = lowIndex === null ? [value, value] : values.slice(lowIndex);
  const interval = `${low ?? "unbounded"} to ${high ?? "unbounded"}`;
  return [
    getRowStatus(result, rowIndex),
    low === value && high === value ? value : value === null ? interval : `${value} (${interval})`,
  ];
}

/** Returns the absolute value of a point, or without one that of its lower bound. */
export const getMagnitude = ({ value, low }) => Math.abs([value, low, 0].find(Number.isFinite));

/** Returns the `count` of `items` with the largest `getSize`, in their original order. */
export function selectLargest(items, count, getSize) {
  return items
    .map((item, index) => ({ item, index, size: getSize(item) }))
    .sort((left, right) => right.size - left.size)
    .slice(0, count)
    .sort((left, right) => left.index - right.index)
    .map(({ item }) => item);
}

/** Returns a point for each received row. `keys` has the row's values at `keyIndexes`. */
export function listPoints(result, measureIndex, keyIndexes) {
  const lowIndex = result.compact.columns[measureIndex].low_index;
  return result.rows.map((values, rowIndex) => {
    const compactRow = result.compact.rows[rowIndex];
    const [status, text] = compactRow
      ? [compactRow.status, compactRow.cells[measureIndex]]
      : describeRawRow(result, rowIndex, measureIndex);
    const isMissing = status === "possibly_missing";
    const low = parseNumber(values[lowIndex ?? measureIndex]);
    const high = parseNumber(values[lowIndex === null ? measureIndex : lowIndex + 1]);
    return {
      status,
      isMissing,
      keys: keyIndexes.map((index) => values[index] ?? "NULL"),
      text: isMissing ? `possibly missing, ${text ?? "?"}` : (text ?? "NULL"),
      value: parseNumber(values[measureIndex]),
      low,
      high,
      hasInterval: isMissing || (text !== null && text !== "NaN" && low !== high),
    };
  });
}

/** Returns round numbers that span zero and the values and bounds of `points`. */
export function chooseTicks(points) {
  const values = points.flatMap(({ value, low, high }) => [value, low, high]);
  const finiteValues = [0, ...values.filter(Number.isFinite)];
  const [min, max] = [Math.min(...finiteValues), Math.max(...finiteValues)];
  const roughStep = (max - min || 1) / 6;
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= roughStep);
  const firstIndex = Math.floor(min / step);
  const tickCount = Math.max(2, Math.ceil(max / step) - firstIndex + 1);
  return Array.from({ length: tickCount }, (_, index) => (firstIndex + index) * step);
}

/** Returns a function that maps the range of the sorted `values` to coordinates from `start` to `end`. */
export const createScale = (values, start, end) => (value) =>
  start + ((value - values[0]) / (values.at(-1) - values[0])) * (end - start);

/** Returns the coordinates of the ends of an interval. An open end is at the first or last tick. */
export const locateInterval = ({ low, high }, ticks, scale) => [
  scale(Number.isFinite(low) ? low : ticks[0]),
  scale(Number.isFinite(high) ? high : ticks.at(-1)),
];

/** `formatPoint(along, across)` places the bar, which has an arrow at an open end. */
export function createErrorBar(point, ticks, scale, formatPoint) {
  const [start, end] = locateInterval(point, ticks, scale);
  const arrowLength = 5 * Math.sign(scale(ticks[1]) - scale(ticks[0]));
  const drawEnd = (along, length) =>
    `M${formatPoint(along + length, -3)}L${formatPoint(along, 0)}L${formatPoint(along + length, 3)}`;
  const path =
    `M${formatPoint(start, 0)}L${formatPoint(end, 0)}` +
    drawEnd(start, Number.isFinite(point.low) ? 0 : arrowLength) +
    drawEnd(end, Number.isFinite(point.high) ? 0 : -arrowLength);
  return createSvgElement("path", { class: "error-bar", d: path });
}
