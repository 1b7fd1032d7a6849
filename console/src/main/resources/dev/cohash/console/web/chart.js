// Chooses the chart of a result: lines if one of its keys is a time, and bars otherwise.

import { drawBars } from "./bars.js";
import { createElement, createNote, formatCount } from "./dom.js";
import { drawLines, groupSeries, MAX_SERIES_COUNT, parseTime } from "./lines.js";
import { getMagnitude, listPoints, selectLargest } from "./plot.js";

const MAX_BAR_COUNT = 60;
const MAX_TIME_COUNT = 400;

/** The column that the user last chose, which later results chart too if they have it. */
let chosenMeasureName = null;

/** Returns the indexes of the numeric columns that depend on an aggregate. */
export const listMeasureIndexes = ({ columns }) =>
  [...columns.keys()].filter((index) => columns[index].numeric && columns[index].measure);

/** Without a key, a measure that is not a number labels the rows, such as the date of a first order. */
function listKeyIndexes(columns) {
  const indexes = [...columns.keys()].filter((index) => !columns[index].label);
  const keyIndexes = indexes.filter((index) => !columns[index].measure || columns[index].group_key);
  return keyIndexes.length > 0 ? keyIndexes : indexes.filter((index) => !columns[index].numeric);
}

const listTimes = (points) => [...new Set(points.map(({ time }) => time))];

const sumMagnitudes = (points) => points.reduce((sum, point) => sum + getMagnitude(point), 0);

/** Returns no note if the chart has all `totalCount` items. */
const createSelectionNote = (adjective, count, totalCount, noun) =>
  count < totalCount &&
  createNote(
    `The chart has the ${adjective} ${formatCount(count)} of ${formatCount(totalCount)} ${noun}.`,
  );

/** Returns null unless the points have several times, and at most one value for each in a series. */
function drawTimeSeries(result, measureIndex, keyIndexes) {
  const timeIndex = keyIndexes.find((index) =>
    result.rows.every((row) => row[index] === null || Number.isFinite(parseTime(row[index]))),
  );
  if (timeIndex === undefined) {
    return null;
  }
  const otherIndexes = keyIndexes.filter((index) => index !== timeIndex);
  const points = listPoints(result, measureIndex, [timeIndex, ...otherIndexes]);
  const allSeries = groupSeries(points);
  const allTimes = listTimes(allSeries.flat());
  const times = new Set(selectLargest(allTimes, MAX_TIME_COUNT, (time) => time));
  const latestSeries = allSeries
    .map((line) => line.filter(({ time }) => times.has(time)))
    .filter((line) => line.length > 0);
  const series = selectLargest(latestSeries, MAX_SERIES_COUNT, sumMagnitudes);
  if (
    !series.some((line) => line.length > 1) ||
    series.some((line) => listTimes(line).length < line.length)
  ) {
    return null;
  }
  const untimedCount = points.length - allSeries.flat().length;
  return [
    ...drawLines(series, result.seriesColors),
    createSelectionNote("largest", series.length, allSeries.length, "series"),
    createSelectionNote("latest", times.size, allTimes.length, "periods"),
    untimedCount > 0 &&
      createNote(`Rows without a time, which are not charted: ${formatCount(untimedCount)}.`),
    series.flat().some(({ isMissing }) => isMissing) &&
      createNote("A dashed range without a point is a possibly missing row."),
  ];
}

function drawLargestBars(result, measureIndex, keyIndexes) {
  const points = listPoints(result, measureIndex, keyIndexes);
  const largestPoints = selectLargest(points, MAX_BAR_COUNT, getMagnitude);
  return [
    createSelectionNote("largest", largestPoints.length, points.length, "rows"),
    drawBars(largestPoints),
  ];
}

function drawPlot(result, measureIndex, keyIndexes) {
  return createElement(
    "div",
    {},
    result.truncated &&
      createNote(
        `Only the first ${formatCount(result.rows.length)} of ${formatCount(result.row_count)} rows were received. The chart ignores the others.`,
      ),
    ...(drawTimeSeries(result, measureIndex, keyIndexes) ??
      drawLargestBars(result, measureIndex, keyIndexes)),
  );
}

/** Returns null for a result that a chart would not clarify. */
export function createChart(result) {
  const { columns, rows, has_label_columns: hasLabelColumns } = result.compact;
  const measureIndexes = listMeasureIndexes(result.compact).filter((index) => !columns[index].group_key);
  const keyIndexes = listKeyIndexes(columns);
  const lacksErrorBars = result.label?.answer !== "exact" && !hasLabelColumns;
  if (lacksErrorBars || !measureIndexes.length || rows.length < 2) {
    return null;
  }
  const options = measureIndexes.map(
    (index) =>
      new Option(columns[index].name, index, false, columns[index].name === chosenMeasureName),
  );
  const select = createElement("select", {}, ...options);
  const label = createElement("label", {}, "Chart", select);
  const figure = createElement(
    "figure",
    { className: "chart" },
    createElement("figcaption", { className: "toolbar" }, label),
    drawPlot(result, Number(select.value), keyIndexes),
  );
  select.onchange = () => {
    chosenMeasureName = columns[select.value].name;
    figure.lastChild.replaceWith(drawPlot(result, Number(select.value), keyIndexes));
  };
  return figure;
}
