// The cluster page, from the views in schema cohash.

import { queryTables } from "./api.js";
import {
  createBadge,
  createBanner,
  createElement,
  formatCount,
  getElement,
} from "./dom.js";
import {
  countColumn,
  createCard,
  createTableCard,
  STARTED_COLUMN,
  STATE_COLUMN,
  USER_COLUMN,
} from "./records.js";

const QUERIES = [
  "SELECT * FROM cohash.cluster",
  "SELECT * FROM cohash.nodes ORDER BY reachable, current_replica_count - replica_count, node_id",
  "SELECT * FROM cohash.partitions ORDER BY partition_index",
  `SELECT * FROM ((SELECT * FROM cohash.batches WHERE load_version IS NULL ORDER BY started_at DESC LIMIT 5)
    UNION ALL (SELECT * FROM cohash.batches WHERE load_version > 0 ORDER BY load_version DESC LIMIT 20)) b
    ORDER BY load_version DESC, started_at DESC`,
  "SELECT * FROM cohash.queries ORDER BY elapsed_ms DESC LIMIT 20",
  "SELECT count(*) AS count FROM cohash.lost_partitions WHERE state = 'incomplete'",
  "SELECT * FROM cohash.coordinators WHERE NOT reachable ORDER BY coordinator_id",
];
const MAX_LISTED_NODE_COUNT = 200;
const MAX_NAMED_PROCESS_COUNT = 20;

const NODE_COLUMNS = [
  { name: "Node", render: (node) => node.node_id },
  { name: "Address", render: (node) => `${node.host}:${node.port}` },
  { name: "Zone", render: (node) => node.zone },
  { name: "Rack", render: (node) => node.rack },
  { name: "Cell", render: (node) => node.cell_index },
  {
    name: "State",
    render: (node) =>
      node.reachable === "t" ? createBadge("up", "good") : createBadge("unreachable", "bad"),
  },
  countColumn("Current replicas", "current_replica_count"),
  countColumn("Assigned replicas", "replica_count"),
];
const BATCH_COLUMNS = [
  { name: "Version", render: (batch) => batch.load_version },
  { name: "Batch id", render: (batch) => batch.batch_id },
  STATE_COLUMN,
  STARTED_COLUMN,
  USER_COLUMN,
  countColumn("Rows", "row_count"),
  countColumn("Commit (ms)", "elapsed_ms"),
  { name: "Detail", className: "code", render: (batch) => batch.detail },
];
const QUERY_COLUMNS = [
  countColumn("Time (ms)", "elapsed_ms"),
  STATE_COLUMN,
  countColumn("Partitions", "partitions_included"),
  STARTED_COLUMN,
  USER_COLUMN,
  {
    name: "Reason",
    render: (query) => query.sqlstate ?? query.detail,
  },
  { name: "Query", className: "code", render: (query) => query.query ?? "(another user's query)" },
];

/** Returns the tone, title and cause of what a query gets now. */
function predictAnswers(cluster, incompleteCount, nodes) {
  const total = Number(cluster.partition_count);
  const unavailable = Number(cluster.unavailable_partition_count);
  const loss = `${formatCount(unavailable)} of ${formatCount(total)} partitions have no reachable replica.`;
  if (total - unavailable < total / 100) {
    return ["bad", "Queries are refused", `${loss} An answer needs 1% of them.`];
  }
  const causes = [
    unavailable > 0 && loss,
    incompleteCount > 0 && `${formatCount(incompleteCount)} partitions have lost rows.`,
    cluster.quorum_available !== "t" && "This coordinator has no quorum, so it also refuses loads.",
  ].filter(Boolean);
  if (causes.length) {
    return [
      "warning",
      "Answers are approximate",
      `${causes.join(" ")} Queries that must be exact are refused.`,
    ];
  }
  const weakCount = total - cluster.healthy_partition_count;
  const margin = weakCount
    ? `, but ${formatCount(weakCount)} have fewer than their full count`
    : "";
  const isProcessDown =
    nodes.some((node) => node.reachable !== "t") ||
    cluster.reachable_coordinator_count !== cluster.coordinator_count;
  const tone = weakCount || isProcessDown ? "warning" : "good";
  return [tone, "Answers are exact", `Every partition has a reachable replica${margin}.`];
}

function createSummary(tone, title, cause, details) {
  const banner = createBanner(tone, title, cause, details);
  return createElement("section", { id: "summary", className: "card", role: "status" }, banner);
}

function describeUnreachableProcesses(unreachableCoordinators, nodes) {
  const names = [
    ...unreachableCoordinators.map((row) => `coordinator ${row.coordinator_id} (${row.host})`),
    ...nodes
      .filter((node) => node.reachable !== "t")
      .map((node) => `node ${node.node_id} (${node.host})`),
  ];
  const rest =
    names.length > MAX_NAMED_PROCESS_COUNT
      ? `, and ${formatCount(names.length - MAX_NAMED_PROCESS_COUNT)} more`
      : "";
  return (
    names.length > 0 &&
    `Unreachable: ${names.slice(0, MAX_NAMED_PROCESS_COUNT).join(", ")}${rest}.`
  );
}

/** Returns the text and the tone of the tile. */
function describeZoneLoss(cluster) {
  if (Number(cluster.zone_count) === 0) {
    return ["No zones", ""];
  }
  return cluster.zone_loss_survivable === "t" ? ["Survivable", "good"] : ["At risk", "warning"];
}

function createTiles(cluster, nodes) {
  const upCount = nodes.filter((node) => node.reachable === "t").length;
  const { partition_count: total, healthy_partition_count: healthy } = cluster;
  const unavailable = Number(cluster.unavailable_partition_count);
  const hasQuorum = cluster.quorum_available === "t";
  const tiles = [
    [
      "Nodes up",
      `${formatCount(upCount)} of ${formatCount(nodes.length)}`,
      upCount === nodes.length ? "good" : "warning",
    ],
    [
      "Partitions fully replicated",
      `${formatCount(healthy)} of ${formatCount(total)}`,
      healthy === total ? "good" : "warning",
    ],
    ["Partitions unavailable", formatCount(unavailable), unavailable ? "bad" : "good"],
    [
      "Coordinators up",
      `${cluster.reachable_coordinator_count} of ${cluster.coordinator_count}`,
      cluster.reachable_coordinator_count === cluster.coordinator_count ? "good" : "warning",
    ],
    ["Coordinator quorum", hasQuorum ? "Available" : "Lost", hasQuorum ? "good" : "bad"],
    ["Loss of a zone", ...describeZoneLoss(cluster)],
    ["Load version", cluster.load_version, ""],
  ].map(([name, value, tone]) =>
    createElement(
      "div",
      { className: `card tile ${tone}` },
      name,
      createElement("strong", {}, value),
    ),
  );
  return createElement("div", { className: "tiles" }, ...tiles);
}

function createPartitionMap(partitions, nodes) {
  const upNodeIds = new Set(
    nodes.filter((node) => node.reachable === "t").map((node) => node.node_id),
  );
  const squares = { bad: [], warning: [], good: [] };
  for (const { partition_index: index, node_ids: nodeList, row_count: rowCount } of partitions) {
    const nodeIds = nodeList.match(/\d+/g) ?? [];
    const upCount = nodeIds.filter((nodeId) => upNodeIds.has(nodeId)).length;
    const className = upCount === 0 ? "bad" : upCount < nodeIds.length ? "warning" : "good";
    const title = `Partition ${index}: ${formatCount(rowCount)} rows, on nodes ${nodeIds.join(", ")}`;
    squares[className].push(createElement("span", { className, title }));
  }
  const map = createElement("div", { className: "partition-map" });
  Object.values(squares)
    .flat()
    .forEach((square) => map.append(square));
  const legend = [
    createBadge("every replica reachable", "good"),
    createBadge("some", "warning"),
    createBadge("none", "bad"),
  ];
  return createCard("partitions", "Partitions", legend, map);
}

export async function refreshCluster() {
  const { tables, error } = await queryTables(QUERIES);
  const page = getElement("cluster-page");
  if (error) {
    page.replaceChildren(
      createSummary("bad", "The state of the cluster is unknown", error.message, [error.hint]),
    );
    return;
  }
  const [[cluster], nodes, partitions, batches, queries, [incomplete], unreachableCoordinators] =
    tables;
  const listedNodes = nodes.slice(0, MAX_LISTED_NODE_COUNT);
  const nodeNote =
    listedNodes.length < nodes.length
      ? `the ${listedNodes.length} least healthy`
      : "the least healthy first";
  const scrollOffsets = [...page.children].map((card) => card.lastChild.scrollTop);
  page.replaceChildren(
    createSummary(...predictAnswers(cluster, Number(incomplete.count), nodes), [
      describeUnreachableProcesses(unreachableCoordinators, nodes),
      Number(cluster.zone_count) > 0 &&
        cluster.zone_loss_risk &&
        `The loss of a zone is not survivable: ${cluster.zone_loss_risk}.`,
      `As of ${new Date().toLocaleTimeString()}. A query that reaches its deadline can still be approximate.`,
    ]),
    createTiles(cluster, nodes),
    createTableCard("nodes", "Nodes", nodeNote, NODE_COLUMNS, listedNodes),
    createPartitionMap(partitions, nodes),
    createTableCard(
      "slow-queries",
      "Slow queries",
      "recent, on this coordinator",
      QUERY_COLUMNS,
      queries,
    ),
    createTableCard("loads", "Loads", "failures, then the latest", BATCH_COLUMNS, batches),
  );
  scrollOffsets.forEach((offset, index) => (page.children[index].lastChild.scrollTop = offset));
}
