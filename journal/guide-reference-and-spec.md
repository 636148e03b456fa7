# A guide, a reference and a specification

**The problem.** After [it was halved](manual.md), the manual had grown again, to 78,300 words in 44 pages (by `wc -w`, at `69fe53b3`). Each feature had a page, on which
the first command and the rarest case had equal weight. No order of reading led from a clone to an audited decision, most pages named old releases or levels, and the rules of the merge had no examples.

| Option | Why or why not |
|---|---|
| Keep a page for each feature, and shorten each | The rare cases are true and somebody needs each of them, so shortening only makes sentences denser |
| A guide and a specification, with nothing between | About 18,000 words are neither a task nor a format, such as what to do after a forced change. They would have been lost, or have doubled the guide |
| Sort the facts by who reads them, and when | Chosen |

| Part | Read by | Words |
|---|---|---|
| `docs/guide/` | An IT lead, once, in order | 13,000 |
| `docs/reference/` | The same person, with one question | 18,000 |
| `spec/` | Whoever writes a checker | 29,000 |
| The other pages of `docs/` | Whoever changes, tests or measures Muster | 10,000 |

**What it did not gain.** The whole is only a tenth shorter. The pages for users fell from about 41,000 words to 31,000, by leaving options to `--help` and parameters to `openapi.json`,
and moving what concerns old releases to the changelog. The specification grew by its examples. What is left is the size of the product's rules, and only fewer rules would shorten it.

**Choices within it.**

- The guide's examples share one cluster, and run in order from the first chapter to the last. That forced each term to come before its use. The chapters on installing and recovering use placeholders, since they span machines.
- Frozen rules are named by the version in their bytes, such as "query type `04`", and not by the release that wrote them. A checker sees only the bytes. A roster's level keeps its number, because the genesis record spells it.
- The glossary went. Each term is in bold where the guide explains it, and `spec/README.md` has those that only the specification uses.

**How it is checked.** `ManualTest` fails on a broken link, and now also on an option that its command does not have. Both merges play the example of each cause of doubt, in `examples.txt`.
Running the guide's commands in CI was rejected, since it takes a minute of five real hubs on fixed ports.

Those commands were run once instead, from a fresh clone, and their exit codes compared with the text. So were installing with `join` and with `install --root`, adding and replacing a hub, revoking and carrying a unit, recovering the authority's key,
and restoring with no hub left. The steps with systemd, a forked roster, `--restored` and a forced change with survivors were not.

**What that found.** The old pages did not say that cancelling another unit's decision needs `--supersedes` on the kind `cancellation` as well as on `decision`. They said that a new cluster is at level 0.4.
And `muster install` copied only the top of `docs/`, so it would have left out the new folders.
