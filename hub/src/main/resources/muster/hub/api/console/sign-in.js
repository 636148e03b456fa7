// The form that asks for a token, and the button that forgets it.

import { signIn, signOut } from "./hub.js";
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
