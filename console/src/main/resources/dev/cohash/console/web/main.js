// Login, and the choice of page.

import { getUser, logIn, loginEvents, logOut } from "./api.js";
import { refreshCluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { restoreQueryPage } from "./query.js";
import { refreshSchema } from "./schema.js";

const CLUSTER_REFRESH_MILLIS = 10000;

const isClusterPage = () => location.hash === "#cluster";

function showPage() {
  const page = isClusterPage() ? "cluster" : "query";
  for (const name of ["query", "cluster"]) {
    getElement(`${name}-page`).hidden = name !== page;
    getElement(`${name}-tab`).ariaCurrent = name === page ? "page" : null;
  }
  if (getUser()) {
    isClusterPage() ? refreshCluster() : refreshSchema();
  }
}

function refreshVisibleCluster() {
  if (getUser() && isClusterPage() && !document.hidden) {
    refreshCluster();
  }
}

function showApplication() {
  const user = getUser();
  getElement("login").hidden = Boolean(user);
  getElement("application").hidden = !user;
  getElement("current-user").textContent = user;
  restoreQueryPage();
  showPage();
  getElement(user ? "sql" : "user").focus();
}

getElement("login").addEventListener("submit", async (event) => {
  event.preventDefault();
  const error = await logIn(getElement("user").value, getElement("password").value);
  getElement("password").value = "";
  getElement("login-error").textContent = error?.message ?? "";
  if (!error) {
    showApplication();
  }
});
getElement("logout").addEventListener("click", async () => {
  await logOut();
  location.reload();
});
loginEvents.addEventListener("expired", () => location.reload());
addEventListener("hashchange", showPage);
setInterval(refreshVisibleCluster, CLUSTER_REFRESH_MILLIS);
document.addEventListener("visibilitychange", refreshVisibleCluster);
showApplication();
