// Demands the same bytes from this merge and from the Java one, on random histories. SEEDS sets how many.
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { bytes, hex, i64, join, list, sha256, varint } from '../codec.mjs';
import { QUERY_TYPES, WITH_PENDING, answerBytes, pageOf, parseQuery, placeBytes } from '../merge/answer.mjs';
import { CAUSES } from '../merge/doubts.mjs';
import { hasEveryPage } from '../pages.mjs';
import { idText } from '../record.mjs';
import { EMPTY_ROOT } from '../trees.mjs';
import { rename, revoke } from './forge.mjs';
import { HANG_GUARD } from './hang.mjs';
import { randomSelection, randomValue } from './questions.mjs';
import { Story } from './story.mjs';

const SEEDS = Number(process.env.SEEDS ?? 600);
const JAVA = process.env.JAVA_HOME ? `${process.env.JAVA_HOME}/bin/java` : 'java';
const here = (path) => fileURLToPath(new URL(path, import.meta.url));
const KEYS = ['water', 'Water', 'rice', 'w\u0430\u00adt\uff45r', 'wa\u0301ter', 'wáter', '\u{1f4a7}', '\uff57', 'water.', 'wa-ter', 'w7', 'W-007', 'w7.0', 'w/-7', 'w7.05', 'w7.5', 'w7-05', 'w7-5'];
const SHEETS = ['s', 's', 's', 's', 't', 't', 'S'];
const OLD = ['a'.repeat(16), `${'a'.repeat(16)}b`, 'c'.repeat(16)];
const TAKE = `take:${OLD[0]}`;
/** Refs, with the texts whose hashes a take of 5 has in its blob. */
const TRUCKS = [['WB1', 'WB-1', 'coded 1 5', 'bare 1 5'], ['WB-01', 'WB-1', 'coded 1 5', 'bare 1 5'], ['1', '1', 'bare 1 5', 'coded 1 5'],
  ['WB100', 'WB-100', 'coded 100 5', 'bare 100 5'], ['0100', '100', 'bare 100 5', 'coded 100 5']];

/** Transcripts have no words for the first rule of cut-offs, or for a unit that takes the revoked one's name. */
function revokeIn(story, label, byFirstRule, heir, play) {
  play(`revoke ${label}`);
  const { unit, position, root } = story.labels.get(label).id;
  if (byFirstRule) story.changes.splice(-1, 1, revoke({ unit, size: position + 1n, root }));
  if (heir) story.changes.push(rename(heir, `u${(unit >> 32n) - 1n}`));
}

/** Each seed favours a few kinds of line, so that rare combinations come up. The last third have values with fields. */
function history(seed) {
  let draws = 0;
  const below = (n) => sha256(`${seed}/${draws++}`).readUInt32BE() % n;
  const any = (choices) => choices[below(choices.length)];
  const maybe = (oneIn, make) => (below(oneIn) === 0 ? make() : '');
  const some = (choices) => choices.filter(() => below(2) === 0).join(',');
  const story = new Story();
  const label = () => any([...story.labels.keys()]);
  const orItsOrigin = (one) => (story.labels.get(one).origin && story.labels.size % 3 === 0 ? `^${one}` : one);
  const labels = () => [...new Set([label(), label(), label()].slice(below(3)))].map(orItsOrigin).join(',');
  const key = () => (below(4) > 0 ? KEYS[0] : any(KEYS.slice(0, 2 + below(KEYS.length - 1))));
  const log = () => any([...story.logs.keys()]);
  const value = () => (seed >= SEEDS ? randomValue(any) : any(['"open"', '"closed"', '5']));
  const amount = () => any([0, 5, 5, 7, -5, -300]);
  const id = () => maybe(3, () => `id=${any(['1', 'phone/2/files', 'WB1', 'wb1'])}`);
  const name = () => maybe(2, () => `name=${any(['WB1', 'WB2', 'WB1', 'WB2', '\uff57b1'])}`);
  const row = () => `row=${any(SHEETS)}/${any(['p', 'q'])}`;
  const supersedes = () => maybe(3, () => `supersedes=${labels()}`);
  const records = [
    () => `add ${key()} ${amount()} ${id()} ${name()} ${supersedes()}`,
    () => `${any(['set', 'log'])} ${key()} ${value()} ${id()} ${supersedes()} ${any([name(), 'v1'])}`,
    () => `set ${key()} ${value()} ${supersedes()} ${maybe(2, () => 'time=77')}`,
    () => `add ${key()} ${amount()} ${row()} ${name()} ${maybe(4, () => 'sealed=x')}`,
    () => `${any(['set', 'log'])} ${key()} ${value()} ${row()} ${maybe(2, () => 'time=77')} ${maybe(4, () => `sealed=${any(['x', 'y'])}`)}`,
    () => `sheet ${any(SHEETS)} ${any(['v1', 'v2', 'v3'])} parts=${some(['p', 'q'])} follows=${maybe(2, () => some(['v1', 'v2', 'v3']))} ` +
      `${maybe(2, () => 'unnamed')} sample=${some([1, 2])} ${maybe(4, () => `replaces=${log()}/${any(OLD)}`)} ${maybe(2, supersedes)}`,
    () => `count ${key()} ${amount()} covers=${labels()} ${maybe(3, () => `names=${any(['WB1', '1', 'wb-01', '100', 'WB100'])}`)} ` +
      `${maybe(3, () => `records=${labels()}`)} ${maybe(3, () => `checked=${labels()}`)} ${any([row(), supersedes(), id(), ''])}`,
    () => `add ${key()} ${any([`-5 role=take ${any([id(), `id=${TAKE}:0`])} ${name()}`, `0 role=cancel supersedes=${label()}`])}`,
    () => `copy ${label()} ${story.labels.size % 2 === 0 ? 'masked' : ''}`,
    () => `${any(['set', 'log'])} ${key()} ${value()} ${name()} ${id()} ${supersedes()} sealed=${any(['x', 'y'])}${maybe(2, () => `,${below(2)}`)} ${maybe(2, () => 'number')}`,
    () => `add ${key()} ${below(3)} ${name()} ${id()} sealed=${any(['x', 'y'])}`,
    () => `set ${key()} ${value()} ${name()} ${id()} ${supersedes()} device=${1 + below(2)},${below(4)}${maybe(3, () => `,${below(6)}`)}`,
    () => `add ${key()} ${any([5, 7])} v1 id=import:${any(OLD)}:${below(3)} ${maybe(2, () => `blob=010000000${below(2)}`)}`,
    () => `add ${key()} ${any([-5, -7])} v1 id=${any([`import:${any(OLD)}:undo:${below(2)}`, `resolve:${OLD[0]}:0`, `${TAKE}:1`])}`,
    () => `set ${key()} ${value()} v1 id=${any([`import:${any(OLD)}:${below(3)}`, `restate1:${OLD[0]}:${idText(story.labels.get(label()).id)}`])}`,
    () => any([`log T {} kind=decision id=${TAKE} v1 time=77`, `add ${key()} -5 v1 time=77`, `add ${key()} -7 v1 time=77`]),
    () => `add ${key()} ${any([0, 5, 7])} ${id()} name=WB${below(3)} time=77 ${maybe(2, () => `supersedes=${labels()}`)}`,
    () => `add ${key()} ${any([0, 5, 5, 7])} name=${any(['NA', 'NA', 'f', 'f/2'])} ${supersedes()} ` +
      `id=phone/p${below(3)}/${any(['f', 'f', 'g', `e/edit-1-of-${hex(sha256('f')).slice(0, 16)}`])}${any(['', '/rabcdef'])}/${any([1, 1, 2])}`,
    () => `add ${any([KEYS[0], KEYS[2]])} ${any([0, 5, 5, 7])} name=${any(['WB1', 'WB1', '#wb_01.0', '123', '000/7', '0-7', '-'])} supersedes=${labels()}`,
    () => `add ${KEYS[0]} ${any([5, -5])} ${row()} ${name()} blob=${hex(Buffer.from(`x\n#${any(['wb1', '01', ''])}\n#${any(['WB2', 'T'])}`))}`,
    () => `add ${KEYS[0]} -5 role=take id=take:${hex(sha256(any(['WB1', 'T'])))}:${hex(sha256(`k:${KEYS[0]}`)).slice(0, 16)}`,
    () => `add ${any([KEYS[0], KEYS[0], KEYS[2]])} ${any([5, 5, 7])} name=${any(['1', '100', 'WB100', 'A-100', 'WB1', 'soon-1', 'Soon-1', 'SOON-1', 'na1'])} ${maybe(3, row)}`,
    () => `add ${any([KEYS[0], KEYS[2]])} -5 role=take id=take:${hex(sha256(any(['WB1', 'WB-100', 'SOON-1'])))}:0 ${maybe(2, () => `time=${any([77, 2e8])}`)}`,
    () => `add ${KEYS[0]} 0 role=cancel supersedes=${labels()}`,
    () => any([takeUnder(), takeUnder(), `add ${any([KEYS[0], KEYS[2]])} ${any([5, -5, 7])} name=${any(TRUCKS)[0]}`]),
    () => `add ${KEYS[0]} 5 ${row()} time=77 blob=${hex(Buffer.from(`\n#=${hex(sha256(any(['wb1', 'wb-1', '100', '1']))).slice(0, 16)}`))}`,
  ];
  const takeUnder = ([ref, ...texts] = any(TRUCKS)) => `add ${any([KEYS[0], KEYS[0], KEYS[2]])} -5 role=take id=take:${hex(sha256(ref))}:0 ` +
    `blob=${hex(Buffer.from(texts.map((text) => `take:${hex(sha256(text)).slice(0, 16)}`).join('\n')))} ${maybe(4, () => 'time=200000000')}`;
  const favoured = Array.from({ length: 2 + below(6) }, () => any(records));
  const lines = [];
  const play = (line) => lines.push(line.trim().replace(/ +/g, ' ')) && story.play(lines.at(-1).split(' '));
  play(`r0: A add ${KEYS[0]} 5`);
  for (let i = 1, count = 3 + below(25); i < count; i++) {
    if (below(10) === 0) play(`fork F${i} ${label()}`);
    const body = any(below(5) > 0 ? favoured : records)();
    play(`r${i}: ${log()} ${body} ${body.includes('time=') ? '' : maybe(5, () => `time=${below(200)}`)}`);
  }
  if (seed < 2) {
    for (let i = 0; i < 6; i++) {
      play(`fork L${i} r0`);
      play(`large${i}: L${i} set ${KEYS[0]} "${any(['a', 'b']).repeat(900_000)}"`);
    }
  }
  for (let i = 0; seed % 100 === 7 && i < 300; i++) {
    play(`p${i}: A set ${KEYS[0]} ${value()} device=1,${below(9) ? i : below(400)}${maybe(2, () => `,${below(400)}`)}`);
  }
  const cutOff = below(3) === 0 && label();
  if (cutOff) revokeIn(story, cutOff, below(3) === 0, below(2) === 0 && story.logs.get(log()).unit, play);
  if (below(3) === 0) play(`lack ${any([cutOff || label(), label()])}`);
  const areas = () => any(['', '*', 'k', 'k', `k:${KEYS[0]}`, 'k:s,k:W', 'decision']);
  for (let left = seed % 3 === 2 ? 1 + below(5) : 0; left > 0; left--) {
    const [limited, { records: own }] = any([...story.logs]);
    const keep = own.length > 0 && below(4) > 0 ? any(own).label : '';
    play(`grant ${limited} writes=${areas()} supersedes=${areas()} counts=${areas()} keep=${keep} ${maybe(4, () => `quota=${below(400)}`)}`);
  }
  if (seed % 12 === 1) {
    play(`m1: A add ${KEYS[0]} 5 ${any(['name=WB1', 'row=s/p'])}`);
    play('m2: A sheet s v1 parts=p');
    play(`grant A writes=k:${any(KEYS.slice(0, 3))} supersedes=k:s keep=m2`);
    play(`m3: A add ${any([`${KEYS[0]} 5 row=s/q`, `${KEYS[2]} 5 supersedes=m1`])}`);
    play(`m4: A ${any(['sheet s v2 parts=q', `add ${KEYS[0]} 0 name=WB1 supersedes=m1`])}`);
  }
  if (seed % 12 === 3) {
    play(`t1: A add ${KEYS[0]} -5 role=take id=take:${hex(sha256('WB1'))}:1`);
    play(`t2: ${log()} add ${KEYS[0]} 0 role=cancel supersedes=t1 ${maybe(4, () => `blob=${hex(Buffer.from(`${hex(sha256(KEYS[0]))}\n`))}`)}`);
    play(`t3: ${log()} add ${key()} ${any([0, 5, 5])} name=${any(['WB1', 'wb1', 'WB2'])} ${maybe(3, row)}`);
    play(`t4: ${any([`A add ${KEYS[0]} -5 role=take id=take:${hex(sha256('WB1'))}:1`, `B log ${KEYS[2]} 5 supersedes=t3`, 'B copy t3'])}`);
  }
  if (seed % 12 === 9) {
    for (const take of ['u1', 'u2']) play(`${take}: ${log()} ${takeUnder()}`);
    play(`u3: ${log()} add ${any([KEYS[0], KEYS[2]])} 0 role=cancel supersedes=u1`);
    play(`u4: ${log()} add ${any([KEYS[0], KEYS[2]])} ${any([5, 5, -5, 7])} name=${any(TRUCKS)[0]}`);
  }
  if (seed % 12 === 4) {
    play(`c1: D ${any(['add', 'set', 'log'])} ${KEYS[0]} 5`);
    play('fork E c1');
    play('c2: E copy c1 masked');
    play(`c3: ${log()} log ${KEYS[2]} 5 supersedes=${any(['c1', 'c1', 'c1,c2', '^c2'])}`);
    if (below(4) > 0) play('lack c1');
  }
  if (seed % 12 === 6) {
    const [name, other] = [any(['name=WB9', 'name=WB9', 'name=MadeByAnImportOfRow9', '']), any(['u', 'u', 'v'])];
    play(`s1: C add ${KEYS[0]} 5 row=u/p ${name} time=5`);
    play(`s2: C sheet u v1 parts=p sample=${some([0, 1, 2])}`);
    play(`s3: B ${any([`count ${KEYS[0]} 9 covers=s2`, `add ${KEYS[0]} 5 name=WB9`])}`);
    play(`s4: D add ${KEYS[0]} 5 row=${other}/q ${any([name, 'name=WB8'])} ${maybe(2, () => 'time=5')}`);
    play(`s5: D sheet ${other} v2 parts=q follows=v1 sample=${some([1, 2])}`);
  }
  return { story, lines, below, selections: seed >= SEEDS ? 12 : 2 };
}

function queriesOn({ story, below, selections }, records) {
  const keys = (key, exact) => join(bytes('k'), bytes(key), [Number(exact)]);
  const { unit } = story.logs.get('A');
  const subjects = [
    ...['values', 'history', 'contested', 'doubts', 'sheets', 'counts'].map((type) => [type, keys('', false)]),
    ...[...KEYS.slice(0, 2), KEYS[4], KEYS[10 + below(8)]].flatMap((key) => [['doubts', keys(key, true)], ['overruled', keys(key, true)]]),
    ...[0, 1].map((anyChange) => ['newest', keys(KEYS[0], true), i64(50 + below(300)), [anyChange]]),
    ...['1', `${TAKE}:`].map((id) => ['requested', keys('', false), i64(unit), bytes(id)]),
    ...(records.version > 2 ? ['wb1', '01'] : []).map((name) => ['named', keys('', false), bytes(name)]),
    ['unit', i64(unit), [below(3)]],
    ...Array.from({ length: selections }, (_, i) => ['select', keys(i > 0 ? '' : KEYS[0], i === 0), randomSelection((choices) => choices[below(choices.length)])]),
  ];
  const plain = subjects.map(([type, ...fields]) => [[QUERY_TYPES.indexOf(type)], ...fields]);
  const pending = ['values', 'doubts', 'history', 'counts'].map((type) => [[WITH_PENDING, QUERY_TYPES.indexOf(type)], keys(KEYS[0], true)]);
  return [...plain, ...(records.version > 1 && story.grants.size > 0 ? pending : [])].flatMap((fields) => {
    const page = (limit, flags, after) => join([records.version], ...fields, [limit, flags], after ? join([1], placeBytes(after)) : [0]);
    const short = page(1 + below(3), below(4));
    const { next } = pageOf(records, parseQuery(short));
    return [page(100, 2), ...(next ? [short, page(2, 1, next)] : [])];
  });
}

function forJava(story, queries) {
  const encoded = (records) => list(records.map((each) => bytes(each.encoded)));
  const logs = story.entries().map((log) => join(i64(log[0].id.unit), varint(log.length), log.at(-1).id.root, encoded(log)));
  const units = new Set([...story.logs.values()].map(({ unit }) => unit));
  story.entries().forEach(([{ id }]) => units.delete(id.unit));
  const empty = [...units].map((unit) => join(i64(unit), [0], EMPTY_ROOT, [0]));
  return hex(join(encoded(story.changes), list([...logs, ...empty]), list(queries)));
}

test('both merges give the same bytes', () => {
  execFileSync(here('../../muster'), ['--version'], HANG_GUARD);
  const cases = Array.from({ length: 1.5 * SEEDS }, (_, seed) => {
    const made = history(seed);
    return [1, 2, 3, 4].filter((version) => version !== 1 + (Math.floor(seed / 12) % 3)).map((version) => made.story.merged(version)).map((records) => ({ ...made, records, queries: queriesOn(made, records) }));
  }).flat();
  const input = cases.map(({ story, queries }) => forJava(story, queries)).join('\n');
  const command = [`@${here('../../launch/tests.options')}`, '-cp', here('../../.build/current/lib/muster.jar'), here('../../merge/src/test/java/muster/proof/merge/JavaMerge.java')];
  const answers = execFileSync(JAVA, command, { ...HANG_GUARD, input, maxBuffer: 2 ** 30 }).toString().split('\n').values();

  const causes = new Set();
  const differences = cases.flatMap(({ lines, records, queries }) =>
    queries.map(parseQuery).flatMap((query) => {
      const { rows } = pageOf(records, query);
      rows.forEach(({ cause }) => causes.add(cause));
      const java = answers.next().value;
      const ours = rows.map(({ cause, record, series }) => `${CAUSES[cause]?.[0] ?? ''}:${record?.label ?? series.key}`);
      return hex(answerBytes(records, query)) === java ? [] : [{ lines, query, ours, java }];
    }),
  );
  assert.deepEqual(differences.sort((a, b) => a.lines.length - b.lines.length).slice(0, 1), []);
  assert.deepEqual(CAUSES.filter((_, cause) => !causes.has(cause)), [], 'causes that never came up');
});

test('the end of every sort of page is found', () => {
  for (let seed = 2; seed < 1.5 * SEEDS; seed += 5) {
    const made = history(seed);
    const records = made.story.merged(1 + (seed % 4));
    for (const query of queriesOn(made, records)) {
      const asked = parseQuery(query);
      const whole = asked.type === 'doubts' || (!asked.after && !pageOf(records, asked).next);
      assert.equal(hasEveryPage([{ query, answer: answerBytes(records, asked) }]), whole, `seed ${seed}`);
    }
  }
});
