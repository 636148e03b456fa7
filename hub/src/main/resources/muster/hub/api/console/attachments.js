// Shows a report's attachments. A file is only ever drawn as a plain picture, or saved to disk.

import { getFile, getJson } from "./hub.js";
import { bytes, element } from "./text.js";

/** Not SVG, which can hold scripts. */
const PICTURES = ["image/jpeg", "image/png", "image/gif", "image/webp"];
const MAX_UNASKED_BYTES = 8 << 20;
/** Shorter files can share a hash once they are encrypted. */
const DISTINCT_BYTES = 8;
const FETCH_MILLIS = 600_000;
const LOOK_MILLIS = 5000;
const NOT_YET = "It has not arrived yet.";
const NOT_SAVED = "Not known to be saved: too few hubs in reach have a share.";

/** The address has a type that the console chose, so that opening it in a tab runs nothing. */
async function addressOf(file, record, type) {
  const parameters = record && file.size < DISTINCT_BYTES ? { open: true, record } : { open: true };
  const content = await getFile(`attachments/${encodeURIComponent(file.sha256)}`, parameters, FETCH_MILLIS);
  const address = URL.createObjectURL(new Blob([content], { type }));
  setTimeout(() => URL.revokeObjectURL(address), FETCH_MILLIS);
  return address;
}

export function attachmentView(file, record) {
  let isPicture = PICTURES.includes(file.type);
  let nextLook;
  const button = Object.assign(element("button", "", isPicture ? "Show" : "Download"), { type: "button" });
  const state = element("span", "");
  const view = element("figure", "attached", element("figcaption", "quiet", `${file.type}, ${bytes(file.size)} `, button, " ", state));

  async function show() {
    const picture = Object.assign(new Image(), { alt: "An attached picture", src: await addressOf(file, record, file.type) });
    await picture.decode().then(() => view.prepend(picture), () => view.prepend(element("i", "quiet", "This file is not the picture that it claims to be.")));
    isPicture = false;
    button.textContent = "Download";
  }

  async function download() {
    const ending = PICTURES.includes(file.type) ? file.type.split("/")[1] : "bin";
    Object.assign(element("a", ""), { href: await addressOf(file, record, "application/octet-stream"), download: `${file.sha256}.${ending}` }).click();
  }

  /** The row is not drawn again when a file arrives or is saved, since its report has not changed. */
  async function lookAgain() {
    if (!view.isConnected || ![NOT_YET, NOT_SAVED].includes(state.textContent)) return;
    const status = await getJson(`attachments/status/${encodeURIComponent(file.sha256)}`, {}, FETCH_MILLIS).catch(() => null);
    if (state.textContent === NOT_SAVED ? !status?.saved : !status || status.shares < status.needed_to_read) return lookLater();
    state.textContent = "";
    if (isPicture) button.click();
  }

  function lookLater() {
    clearTimeout(nextLook);
    nextLook = setTimeout(lookAgain, LOOK_MILLIS);
  }

  button.onclick = async () => {
    button.disabled = true;
    try {
      await (isPicture ? show() : download());
      const { saved } = await getJson(`attachments/status/${encodeURIComponent(file.sha256)}`, {}, FETCH_MILLIS);
      state.textContent = saved ? "" : NOT_SAVED;
    } catch (refusal) {
      state.textContent = refusal.status === 404 ? NOT_YET : refusal.message;
    }
    lookLater();
    button.disabled = false;
  };
  if (isPicture && file.size <= MAX_UNASKED_BYTES) {
    new IntersectionObserver((changes, observer) => {
      if (!changes.some((change) => change.isIntersecting)) return;
      observer.disconnect();
      if (isPicture) button.click();
    }).observe(view);
  }
  return view;
}
