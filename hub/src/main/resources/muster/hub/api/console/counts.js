// Draws a count as a table with a line for each group, and says what its figures rest on.

import { numberText } from "./hub.js";
import { byId, count, element, rows, userText } from "./text.js";

/** Each is a column only if some group has it. */
const TROUBLES = { unsummed: "No number", contested: "Contested", in_doubt: "In doubt", also_reported: "More by a contested report" };

let drawn = null;

/** Every digit is kept, however many there are. */
const sumText = (sum) => numberText(sum).replace(/\d+/, (whole) => BigInt(whole).toLocaleString("en"));

export const totalOf = (summary) => `${rows(summary.count)} in all${"sum" in summary ? `, which add up to ${sumText(summary.sum)}` : ""}.`;

export function cautionsOn({ count: total, contested, in_doubt: inDoubt, unsummed, lacking }) {
  const named = (field) => (field === "@place" ? "place" : `${JSON.stringify(field)} that can be compared`);
  const troubles = [contested && `${count(contested)} contested`, inDoubt && `${count(inDoubt)} in doubt`].filter(Boolean);
  return [
    troubles.length && `Of ${rows(total)}: ${troubles.join(", ")}.`,
    unsummed && `Not in the sum, for lack of a number: ${rows(unsummed)}.`,
    ...Object.entries(lacking).map(([field, number]) => number && `Left out, with no ${named(field)}: ${rows(number)}.`),
  ].filter(Boolean);
}

function table(groups) {
  const fields = Object.keys(groups[0].by);
  const figures = [
    ["Rows", (group) => count(group.count)],
    ...("sum" in groups[0] ? [["Sum", (group) => sumText(group.sum)]] : []),
    ...Object.entries(TROUBLES)
      .filter(([name]) => groups.some((group) => group[name]))
      .map(([name, title]) => [title, (group) => (group[name] ? element("b", "bad", count(group[name])) : "")]),
  ];
  const named = (value) => (value === null ? element("i", "quiet", "not given") : userText(value));
  return element("table", "",
    element("thead", "", element("tr", "",
      ...fields.map((field) => element("th", "", userText(field))),
      ...figures.map(([title]) => element("th", "number", title)))),
    element("tbody", "", ...groups.map((group) => element("tr", "",
      ...fields.map((field) => element("td", "", named(group.by[field]))),
      ...figures.map(([, figure]) => element("td", "number", figure(group)))))));
}

export function showCounts(groups) {
  const content = JSON.stringify(groups);
  if (content === drawn) return;
  drawn = content;
  byId("counts").hidden = !groups.length;
  byId("counts").replaceChildren(...(groups.length ? [table(groups)] : []));
}
