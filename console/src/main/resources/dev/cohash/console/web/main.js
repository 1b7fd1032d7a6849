// Login, and the choice of page.

import { getUser, logIn, loginEvents, logOut } from "./api.js";
import { refreshCluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { focusEditor } from "./editor.js";
import { refreshHistory } from "./history.js";
import { restoreQueryPage } from "./query.js";
import { clearSavedQueries, refreshSavedQueries } from "./saved.js";
import { clearSchema, refreshSchema } from "./schema.js";

const CLUSTER_REFRESH_MILLIS = 10000;

/** The functions that fill each page. */
const PAGES = {
  query: [refreshSchema, refreshSavedQueries],
  history: [refreshHistory],
  cluster: [refreshCluster],
};

const getPageName = () => Object.keys(PAGES).find((name) => location.hash === `#${name}`) ?? "query";

function showPage() {
  const page = getPageName();
  for (const name of Object.keys(PAGES)) {
    getElement(`${name}-page`).hidden = name !== page;
    getElement(`${name}-tab`).ariaCurrent = name === page ? "page" : null;
  }
  if (getUser()) {
    PAGES[page].forEach((refresh) => refresh());
  }
}

function refreshVisibleCluster() {
  if (getUser() && getPageName() === "cluster" && !document.hidden) {
    refreshCluster();
  }
}

/** Removes everything from the page but what the session storage has. */
function resetPages() {
  restoreQueryPage();
  clearSchema();
  clearSavedQueries();
  getElement("history-page").replaceChildren();
  getElement("cluster-page").replaceChildren();
}

function showApplication() {
  const user = getUser();
  getElement("login").hidden = Boolean(user);
  getElement("application").hidden = !user;
  getElement("current-user").textContent = user;
  showPage();
  user ? focusEditor() : getElement("user").focus();
}

getElement("login").addEventListener("submit", async (event) => {
  event.preventDefault();
  const previousUser = sessionStorage.getItem("user");
  const error = await logIn(getElement("user").value, getElement("password").value);
  getElement("password").value = "";
  getElement("login-error").textContent = error?.message ?? "";
  if (!error) {
    if (getUser() !== previousUser) {
      resetPages();
    }
    showApplication();
  }
});
// A reload would wait for the coordinator, and lose a draft that is not in the session storage.
getElement("logout").addEventListener("click", () => {
  logOut();
  resetPages();
  showApplication();
});
loginEvents.addEventListener("expired", () => {
  getElement("login-error").textContent = "Your login has expired.";
  showApplication();
});
addEventListener("hashchange", showPage);
setInterval(refreshVisibleCluster, CLUSTER_REFRESH_MILLIS);
document.addEventListener("visibilitychange", refreshVisibleCluster);
resetPages();
showApplication();
