// The search form: the question that it holds, and the link that stands for it.

import { getJson } from "./hub.js";
import { byId, element, setText } from "./text.js";

const PATIENCE_MILLIS = 30_000;
const FILTERS = ["after", "before", "near"];
const COUNTING = ["by", "sum"];
const NARROWING_OF = { counts: [["count", true]], contested: [["where", "@contested=true"]] };
const TIME_WITH_NO_ZONE = /^(\d{4}-\d\d-\d\d)(?:[T ]{0,2}(\d\d:\d\d(?::\d\d(?:\.\d+)?)?))?$/i;

/** By field, a link's text and what the field made of it: a field drops line breaks. */
const linked = new WeakMap();

function fill(field, text) {
  field.value = text ?? "";
  linked.set(field, { text: text ?? "", inField: field.value });
}

const unedited = (field) => (linked.get(field)?.inField === field.value ? linked.get(field).text : null);

/** A phone's keyboard adds a space to a word. */
const typed = (field) => unedited(field) ?? field.value.trim();

/** Rows show this machine's time, so a typed one is that too. Its offset goes in the field, and so in the link. */
function addZone(field) {
  const [, day, time = "00:00"] = field.value.trim().match(TIME_WITH_NO_ZONE) ?? [];
  const moment = new Date(`${day}T${time}`);
  if (!day || Number.isNaN(moment.getTime())) return;
  const zone = new Intl.DateTimeFormat("en", { timeZoneName: "longOffset" }).formatToParts(moment).find(({ type }) => type === "timeZoneName");
  field.value = `${day}T${time}${zone.value.replace("GMT", "") || "Z"}`;
}

const conditions = () => [...byId("conditions").querySelectorAll("input")];

function addCondition(text) {
  const field = Object.assign(element("input", ""), { dir: "auto", placeholder: "state=closed, or age<5", autocapitalize: "off" });
  fill(field, text);
  byId("conditions").append(element("label", "", conditions().length ? "And " : "Where ", field));
}

const filledIn = (ids) => ids.map((id) => [id, typed(byId(id))]).filter(([, text]) => text);
const filters = () => [...conditions().map(typed).filter(Boolean).map((text) => ["where", text]), ...filledIn(FILTERS)];

/** Shows the fields that the view takes, with room for one more condition. */
function arrange() {
  if (conditions().at(-1)?.value !== "") addCondition("");
  byId("counting").hidden = byId("view").value !== "counts";
  byId("filters").hidden = byId("view").value === "contested";
  setText(byId("filters-set"), filters().length ? `: ${filters().length} set` : "");
}

export function fillForm(link) {
  for (const id of ["kind", "key", ...FILTERS, ...COUNTING]) fill(byId(id), link.get(id));
  byId("whole").checked = link.has("whole");
  byId("view").value = link.get("show");
  byId("view").value ||= "values";
  byId("conditions").replaceChildren();
  link.getAll("where").forEach(addCondition);
  byId("filters").open = filters().length > 0;
  arrange();
}

/** `narrowing` has the parameters that filter and count, as pairs, since one may be repeated. */
export function readForm() {
  for (const id of ["after", "before"]) addZone(byId(id));
  const suggested = [...byId("kinds").options].find((option) => option.value === byId("kind").value);
  const kind = unedited(byId("kind")) ?? suggested?.value ?? typed(byId("kind"));
  const [key, view] = [unedited(byId("key")) ?? byId("key").value, byId("view").value];
  const whole = byId("whole").checked && key !== "" && view !== "contested";
  const chosen = view === "contested" ? [] : [...filters(), ...filledIn(view === "counts" ? COUNTING : [])];
  const named = { kind, ...(whole && { whole }), key, ...(view !== "values" && { show: view }) };
  return {
    view,
    keys: { kind, [whole ? "key" : "prefix"]: key, history: view === "history" },
    narrowing: [...chosen, ...(NARROWING_OF[view] ?? [])],
    link: new URLSearchParams([...Object.entries(named), ...chosen]),
  };
}

byId("search").addEventListener("input", arrange);
arrange();

// Only suggestions: if the hub cannot list its kinds, a search will say what is wrong.
byId("kind").addEventListener("focus", async () => {
  const { results } = await getJson("kinds", {}, PATIENCE_MILLIS).catch(() => ({ results: [] }));
  byId("kinds").replaceChildren(...results.map(({ kind }) => new Option("", kind)));
});
