# Where the manual promised less than the brief, or contradicted itself

A review that listed every promise of 0.2 found 22 such places, X1 to X22. Each was settled in one of three ways:
no design can do more, the product was at fault, or the words were.

## No design can do more

Each limit is now stated where the promise is made, in the README and in `spec/guarantees.md`.

| Id | The brief | The argument |
|---|---|---|
| X1 | Any 12 nodes may crash for good | A hub must still prove with 12 hubs gone and a liar silent, so from `N - 13` inventories. One of those may be the liar's, so two must be of hubs that signed for the record: 15 receipts. With fewer hubs `init` refuses the default, and the operator names a smaller `f`. So 20 hubs stop saving with 6 down |
| X2 | Saved records always count | A thief's records are saved too, and a revocation exists to stop them counting. After more than `f` hubs are destroyed, the choice is a declared loss or no answers for ever. Both need the authority's signature, and every later answer shows them |
| X3 | A cut-off hub's reads are provisional | A hub cannot tell a cut from a quiet link until it has waited. `complete` therefore names a moment, and is true of it. `--fresh`, which `decide` always uses, has no such window. Records that never left a unit are known to nobody |
| X4 | An outsider verifies the proof | A file of 341 kB cannot show possession of 200 GB to someone who sends no challenge, short of a succinct proof of computation over every record |
| X5 | The same | A checker who knows only the genesis cannot know of a later roster, and old keys can sign anything that they could before. Forward-secure keys would need retired hubs to erase them, which is the present assumption. A pin gives the checker the missing knowledge |
| X6, X7 | Writes and proofs during a partition | If one side acknowledges a record, the other cannot prove that nothing was saved. So `W + R` must exceed `N + b`, and an even split of 60 leaves one of the two undone. Saving was given the smaller quorum |
| X8 | One order for each author | A restored unit has signed two records for one place, and both may be saved. Dropping either breaks the first promise |
| X9 | Dispatch only after a proof | A store cannot hold a truck. An override is recorded as one, and has its own exit code. For the last stock, see [the argument](bugs/two-units-take-last-stock.md) |
| X10 | Sampling with peers that withhold | No answer given now binds a peer to answer later. A sample bounds what hubs hold, and `spare_hubs` says how many may refuse |

## The product falls short

X11: 200 GB was never stored, and runs with 200 hubs or 10,000 units did not keep up. The sizing page said only
that nothing had run "beyond" those, and now says that they missed. The brief's own size is 60 and 900.

## The words were wrong

| Id | Now |
|---|---|
| X12 | The five promises use no other node's clock. As-of times, `@age` and a contested key's winner do, and the page says so |
| X13 | A *saved* record is never deleted |
| X14 | A read sends nothing, but a challenge rides on the next inventory |
| X15 | A damaged hub makes no claim of its own. As another's witness it counts for nothing in the damaged log |
| X16 | A token with no kinds is allowed, and reads no records. `audit` and `admin` read every kind |
| X17 | Every shipped way in sorts names. Only a hand-built `FieldRecord` can differ by their order |
| X18 | `resolve` ends the doubt of a double import, as `--undo` does, and both pages say so |
| X19 | The tools enforce hubs times units. It is no rule of validity, since that would change what old rosters mean |
| X20 | With no hub to spare, `safe_to_stop` stays false; the runbook says what to do |
| X21 | An unsaved go exits with 3, and an override with 4 whether saved or not |
| X22 | Retired hubs are not needed after a hand-over. A forced change has none, so they may still fill its gaps |
