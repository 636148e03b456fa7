// The form that holds a decision's terms. They go to the unit in parts, so no text is taken for syntax.

import { byId } from "./text.js";

const LISTS = ["require", "take"];
const AGE = { field: "@age", operator: "<=" };

const fieldsOf = (row) => Object.fromEntries([...row.querySelectorAll("[name]")].map((field) => [field.name, field]));
const isBlank = (row) => [...row.querySelectorAll("input")].every((field) => !field.value.trim());

const isDigit = (code) => /\p{Nd}/u.test(String.fromCodePoint(code));

/** Unicode keeps each script's digits together, from zero to nine. */
const inLatinDigits = (text) => text.replace(/\p{Nd}/gu, (digit) => {
  let below = 0;
  while (isDigit(digit.codePointAt(0) - below - 1)) below++;
  return below % 10;
});

/** A row that is partly filled in must be finished, or a truck could go without its check. */
function arrange(row) {
  const { field, operator, value, amount } = fieldsOf(row);
  // 1,000 is a thousand to some and one to others.
  amount?.setCustomValidity(/^([1-9]\d*)?$/.test(termIn(row).amount) ? "" : "Type a whole number above 0, with no comma, point or space, such as 1000.");
  if (operator) {
    field.disabled = operator.value === "age";
    value.placeholder = field.disabled ? "such as 6h" : "such as open";
  }
  for (const input of row.querySelectorAll("input:not([name=field])")) input.required = !isBlank(row);
}

function addRow(list, term = {}) {
  const row = byId(`${list}-row`).content.firstElementChild.cloneNode(true);
  const shown = term.field === AGE.field && term.operator === AGE.operator ? { ...term, field: "", operator: "age" } : term;
  for (const [name, text] of Object.entries(shown)) fieldsOf(row)[name].value = text;
  row.addEventListener("input", () => arrange(row));
  row.querySelector(".remove").addEventListener("click", () => {
    row.remove();
    byId("terms").dispatchEvent(new Event("input"));
  });
  arrange(row);
  byId(list).append(row);
  return row;
}

/** A phone's keyboard adds a space to a word. */
function termIn(row) {
  const term = Object.fromEntries(Object.entries(fieldsOf(row)).map(([name, field]) => [name, field.value.trim()]));
  if ("amount" in term) term.amount = inLatinDigits(term.amount);
  else if (!["=", "!="].includes(term.operator)) term.value = inLatinDigits(term.value);
  return term.operator === "age" ? { ...term, ...AGE } : term;
}

export const readTerms = () => ({
  ref: byId("ref").value.trim(),
  ...Object.fromEntries(LISTS.map((list) => [list, [...byId(list).children].filter((row) => !isBlank(row)).map(termIn)])),
});

export function fillTerms(terms) {
  byId("ref").value = terms.ref ?? "";
  for (const list of LISTS) {
    byId(list).replaceChildren();
    for (const term of terms[list]?.length ? terms[list] : [{}]) addRow(list, term);
  }
}

for (const list of LISTS) byId(`add-to-${list}`).addEventListener("click", () => addRow(list).querySelector("input").focus());
