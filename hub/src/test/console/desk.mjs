// What a dispatcher does at the desk's page.
import { muster } from './cluster.mjs';

export const PHONE = { viewport: { width: 360, height: 740 } };
export const DECIDING = /\/v1\/decide\?/;

export const isOpen = (key, value = 'open') => ({ kind: 'road', key, field: 'state', operator: '=', value });
export const stock = (key, amount) => ({ kind: 'supply', key, amount: `${amount}` });

export async function openDesk(cluster, t, unit, options) {
  const page = await cluster.open(t, { token: unit.token }, { at: `${unit.url}/desk/dispatch`, ...options });
  await page.locator('#ref').waitFor();
  return page;
}

async function fillRows(page, list, terms) {
  while (await page.locator(`#${list} .remove`).count()) await page.locator(`#${list} .remove`).first().click();
  for (const term of terms) {
    await page.click(`#add-to-${list}`);
    for (const [name, text] of Object.entries(term)) {
      const field = page.locator(`#${list} > :last-child [name=${name}]`);
      await (name === 'operator' ? field.selectOption(text) : field.fill(text));
    }
  }
}

export async function fill(page, { ref, require = [], take = [] }) {
  if (await page.locator('#next').isVisible()) await page.click('#next');
  await page.fill('#ref', ref);
  await fillRows(page, 'require', require);
  await fillRows(page, 'take', take);
}

/** The headline, once the page has stopped waiting. */
export async function ruling(page) {
  await page.locator('#outcome:not([aria-busy=true]) #ruling:not(:empty)').waitFor();
  return page.locator('#ruling').textContent();
}

export async function press(page, button) {
  await page.click(button);
  return ruling(page);
}

/** What a command prints as JSON, whatever its exit code. */
export const jsonOf = async (...args) => JSON.parse(await muster(...args, '--json').catch(({ stdout, stderr }) => stdout || JSON.stringify({ error: stderr })));
