// The client of /api/v1. The token lives in this tab's session storage, never in a cookie.

const CATALOG_TIMEOUT_MILLIS = 9000;

/** Dispatches "expired" when the server no longer accepts the token. */
export const loginEvents = new EventTarget();

export const getUser = () => sessionStorage.getItem("token") && sessionStorage.getItem("user");

/** Returns the response body. Every failure, the network's too, is in its `error`. */
async function postJson(
  path,
  body,
  { authorization = `Bearer ${sessionStorage.getItem("token")}`, signal } = {},
) {
  try {
    const response = await fetch(`api/v1/${path}`, {
      method: "POST",
      headers: { Authorization: authorization, "Content-Type": "application/json" },
      body: JSON.stringify(body),
      signal,
    });
    if (response.status === 401 && path !== "login") {
      sessionStorage.removeItem("token");
      loginEvents.dispatchEvent(new Event("expired"));
    }
    return await response.json();
  } catch (failure) {
    return { error: { message: `The coordinator did not respond (${failure.message}).` } };
  }
}

/** Returns the error, if there is one. */
export async function logIn(user, password) {
  const bytes = new TextEncoder().encode(`${user}:${password}`);
  const { token, error } = await postJson(
    "login",
    {},
    { authorization: `Basic ${btoa(String.fromCharCode(...bytes))}` },
  );
  if (token) {
    if (sessionStorage.getItem("user") !== user) {
      sessionStorage.clear();
    }
    sessionStorage.setItem("user", user);
    sessionStorage.setItem("token", token);
  }
  return error;
}

export async function logOut() {
  await postJson("logout", {});
  sessionStorage.clear();
}

export const runSql = (request) => postJson("sql", request);

export const cancelRequest = (requestId) => postJson("cancel", { request_id: requestId });

/** Runs catalog queries. `tables` has, for each, its rows as objects by column name. */
export async function queryTables(queries) {
  const { results, error } = await postJson(
    "sql",
    { sql: queries.join(";"), row_limit: 100000 },
    { signal: AbortSignal.timeout(CATALOG_TIMEOUT_MILLIS) },
  );
  const convertRows = ({ columns, rows }) =>
    rows.map((row) => Object.fromEntries(columns.map(({ name }, index) => [name, row[index]])));
  return error ? { error } : { tables: results.map(convertRows) };
}
