// What every page begins with: the form that asks for a token, the button that forgets it, and a desk's tabs.

import { atDesk, signIn, signOut } from "./hub.js";
import { byId } from "./text.js";

export function showSignIn(needed) {
  byId("sign-in").hidden = !needed;
  byId("badge").hidden = needed;
  byId("sign-out").hidden = needed;
  document.querySelector("main").hidden = needed;
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(byId("token").value.trim());
  byId("token").value = "";
});
byId("sign-out").addEventListener("click", signOut);

if (atDesk) {
  byId("sign-in-why").textContent = "Open desk.html in the unit's folder, or paste the token from its api.json.";
  byId("pages").hidden = false;
  for (const tab of byId("pages").children) tab.ariaCurrent = tab.pathname === location.pathname ? "page" : null;
}
