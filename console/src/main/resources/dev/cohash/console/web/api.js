// The client of /api/v1. The token lives in this tab's session storage, never in a cookie.

/** Limits every request but exports, changes of saved queries, and the editor's statements. */
const RESPONSE_TIMEOUT_MILLIS = 9000;
const LONG_TIMEOUT_MILLIS = 120000;
const HEARTBEAT_INTERVAL_MILLIS = 2000;
const RESEND_DELAY_MILLIS = 500;

/** Without a quorum a statement waits for a third of its deadline, and a role's default may be long. */
const CATALOG_SETTINGS = { "cohash.deadline": "6s" };

/** The statuses of a refusal that every copy of a request would get. */
const INVALID_REQUEST_STATUSES = [400, 413];

/** Dispatches "expired" when the server no longer accepts the token. */
export const loginEvents = new EventTarget();

/** Aborts the requests of the current login. */
let loginController = new AbortController();

function abortRequests() {
  loginController.abort();
  loginController = new AbortController();
}

export const getUser = () => sessionStorage.getItem("token") && sessionStorage.getItem("user");

/**
 * Sends a POST, or without `body` a GET. Returns the response body, or with `expectsFile` its
 * `blob`, and its `status`. Every failure, the network's too, is in its `error`.
 */
async function sendRequest(
  path,
  body,
  {
    authorization = `Bearer ${sessionStorage.getItem("token")}`,
    signal = AbortSignal.timeout(RESPONSE_TIMEOUT_MILLIS),
    keepalive = false,
    expectsFile = false,
  } = {},
) {
  try {
    const response = await fetch(path, {
      method: body ? "POST" : "GET",
      headers: { Authorization: authorization, "Content-Type": "application/json" },
      body: JSON.stringify(body),
      signal: AbortSignal.any([signal, loginController.signal]),
      keepalive,
    });
    const content =
      expectsFile && response.ok ? { blob: await response.blob() } : await response.json();
    if (response.status === 401 && authorization === `Bearer ${sessionStorage.getItem("token")}`) {
      sessionStorage.removeItem("token");
      loginEvents.dispatchEvent(new Event("expired"));
    }
    // A proxy's error has no such field.
    const error = response.ok ? null : { message: `The HTTP status is ${response.status}.` };
    return { ...content, error: content.error?.message ? content.error : error, status: response.status };
  } catch (failure) {
    return {
      error: { message: `The coordinator did not respond (${failure.message}).` },
      isTimeout: failure.name === "TimeoutError",
    };
  }
}

/** Returns the error, if there is one. */
export async function logIn(user, password) {
  const bytes = new TextEncoder().encode(`${user}:${password}`);
  const { token, error } = await sendRequest(
    "api/v1/login",
    {},
    {
      authorization: `Basic ${btoa(String.fromCharCode(...bytes))}`,
      // The server delays a login that follows failed ones by up to 10 s.
      signal: AbortSignal.timeout(2 * RESPONSE_TIMEOUT_MILLIS),
    },
  );
  if (token) {
    if (sessionStorage.getItem("user") !== user) {
      abortRequests();
      sessionStorage.clear();
    }
    sessionStorage.setItem("user", user);
    sessionStorage.setItem("token", token);
  }
  return error;
}

/** Does not wait for the coordinator. Closing their connections cancels the running requests. */
export function logOut() {
  abortRequests();
  sendRequest("api/v1/logout", {}, { keepalive: true });
  sessionStorage.clear();
}

export const listQueries = () => sendRequest("api/v1/queries");
export const findQuery = (id) => sendRequest("api/v1/queries/find", { id });

/** A change of the catalog can wait for a quorum, and then for the nodes. */
const changeQueries = (path, body) =>
  sendRequest(path, body, { signal: AbortSignal.timeout(LONG_TIMEOUT_MILLIS) });

/** Gets status 409 if the query exists with a text other than `expectedSql`. */
export const saveQuery = (name, sql, expectedSql) =>
  changeQueries("api/v1/queries/save", { name, sql, expected_sql: expectedSql });
export const deleteQuery = (name) => changeQueries("api/v1/queries/delete", { name });

export const createWorkbook = (table) =>
  sendRequest("api/v1/xlsx", table, {
    signal: AbortSignal.timeout(LONG_TIMEOUT_MILLIS),
    expectsFile: true,
  });

const sleepMillis = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

/** Aborts `controller` when the coordinator stops responding. */
async function monitorCoordinator(controller) {
  await sleepMillis(HEARTBEAT_INTERVAL_MILLIS);
  while (!controller.signal.aborted) {
    const { isTimeout } = await sendRequest("health/live");
    if (isTimeout) {
      controller.abort(new Error("a health check timed out"));
    }
    await sleepMillis(HEARTBEAT_INTERVAL_MILLIS);
  }
}

/**
 * Runs `request` unless `cancelSignal` aborts. A response without the server's `writes` has
 * `mayHaveRun`, because the browser may have sent an earlier copy of the request.
 */
export async function runSql(request, cancelSignal) {
  // After a failure of this request, the statements are known not to have been sent.
  const { error } = await sendRequest("api/v1/user", undefined, {
    signal: AbortSignal.any([cancelSignal, AbortSignal.timeout(RESPONSE_TIMEOUT_MILLIS)]),
  });
  if (error || cancelSignal.aborted) {
    return {
      error: cancelSignal.aborted ? { message: "The request was cancelled." } : error,
      mayHaveRun: false,
    };
  }
  const controller = new AbortController();
  cancelSignal.addEventListener("abort", async () => {
    sendRequest("api/v1/cancel", { request_id: request.request_id });
    await sleepMillis(RESPONSE_TIMEOUT_MILLIS);
    controller.abort(new Error("the cancellation was not confirmed"));
  });
  monitorCoordinator(controller);
  const options = { signal: AbortSignal.any([controller.signal, loginController.signal]) };
  let response = await sendRequest("api/v1/sql", request, options);
  // The earlier copy is still running. Once it has ended, a resend gets its outcome.
  while (response.status === 409) {
    await sleepMillis(RESEND_DELAY_MILLIS);
    response = await sendRequest("api/v1/sql", request, options);
  }
  controller.abort();
  return { ...response, mayHaveRun: !INVALID_REQUEST_STATUSES.includes(response.status) };
}

/**
 * Runs catalog queries, concurrently since each may wait for a quorum. `tables` has, for each, its
 * rows as objects by column name.
 */
export async function queryTables(queries) {
  const responses = await Promise.all(
    queries.map((sql) =>
      sendRequest("api/v1/sql", { sql, settings: CATALOG_SETTINGS, row_limit: 100000 }),
    ),
  );
  const convertRows = ({ results: [{ columns, rows }] }) =>
    rows.map((row) => Object.fromEntries(columns.map(({ name }, index) => [name, row[index]])));
  return responses.find(({ error }) => error) ?? { tables: responses.map(convertRows) };
}
