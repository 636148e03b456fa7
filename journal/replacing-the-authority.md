# Replacing the authority's key

## The problem

The authority was one plain file. A trial removed it from a copy of its folder: nothing could be revoked, and a new cluster took neither the old export nor an old unit. A thief who had it could never be shut out.
[The manual](../spec/authority.md#the-rule) has the rule. It was written down and model-checked before any of it was built.

## How a stale node checks a new key

Every part of the roster travels under a head, and a node checks that head before it has seen the records. With a new key, the record that names it may be many runs away.

| Option | Why not, or why |
|---|---|
| Keep runs unchecked until the rotation comes | A stranger could make a hub hold 64 MiB, and five receivers would each need the buffer |
| Seal the records before a rotation with the old key's last head | Every donor would have to pick a seal by position, and a lost key has signed no head at an earlier record |
| Keep the first key as a root, which certifies working keys | The root could still be neither lost nor stolen |
| **Each head of log 0 carries the chain of rotations** | Chosen. Any run, short proof or call checks by itself, as before. It costs 130 bytes for each rotation in each such head |

Only the last was built. The chain stands where the head's time was, behind a time that nobody signs, so heads with no chain keep their bytes. An older checker cannot parse one, which is the refusal that we wanted, though its message is poor.
The price is that naming a recovery key already shuts out units of 0.4.1. A head could leave out a rotation that keeps its signer, but a thief could then name a recovery key of his own beside the true one.

We had planned to tie each rotation to its place in the roster. That is needless: a head must have in its chain every rotation that it covers, so only the new key can put that record anywhere.

## Who wins

`RotationModelTest` grows every tree of a few signed records, in which anyone who has a key may sign any records under its chain, and gives their prefixes to a hub in every order.
With four records that is 35,000 trees. With five, `-Drotation.records=5`, it is 1,818,448 trees and 18,109,754 states of a hub, and no promise is broken.

| Rule | What the model finds |
|---|---|
| The longest chain wins | The thief rotates twice, and beats the recovery |
| A head need not have the rotations that it covers | The old key appends to the very roster that replaced it |
| `resolve-fork` counts whatever the keys | The thief abandons the recovery, and the roster is forked for good |
| The authority may name another recovery key | The thief names his own |
| Hubs store every branch, as they do for a fork | A replaced key signs a rival rotation, and stops the cluster |
| A hub goes by the keys in its records | **Our first rule.** A recovery that arrives in parts leaves two tied chains for a while, and either could go on. Hubs now go by the best head that they have stored |
| A hub takes any branch that the roster names as abandoned | **Our second.** That let a tied chain in. Only an outranked one is taken now |

At five records the model also broke the final rule, by moving a rotation onto another chain. That was the model's error, and shows why a rotation signs those before it.
The model has one recovery key, which is never stolen. The rest of rule 3 is tested by the made-up proofs in `checker/test/cases.mjs`.

## What becomes of the thief's branch

Hubs used to copy every branch, and a hub is no witness for another while it lists what that one lacks. Hubs that refuse the thief's branch could thus never prove with those that had taken it.

| Option | Why not, or why |
|---|---|
| Copy it, and only never choose it | Orders to erase count on any branch. A replaced key and one lying hub could erase anything, or make more branches than a proof can carry |
| List none of it | Decisions that were made under it, or under any fork from before a routine rotation, could no longer be checked |
| Take it only if the recovery names it | A thief who signs once more at a hub that has not heard parts that hub from the rest again, as often as he likes |
| **List it as far as it is named, and keep the rest unlisted** | Chosen |

The unlisted part still counts where it can only do harm to ignore it. A hub that holds an undone enrolment or change of hubs stays provisional until a loss is declared. One such declaration covers whatever the thief signs later.
So does a hub that has carried out an unlisted order to erase, until `resolve-fork` carries it. We had left that to a hint from `submit`. Then a test's order reached two hubs of three just before the recovery, and their exports failed with no word of why.
`submit` refuses a plain rotation that would drop a change unseen, since that is a stale copy of the folder. It never refuses a recovery, since the thief could always sign one change more.

Tokens of the old key end with it. To keep them, a rotation would have to list each one's hash, since nothing else shows when a token was signed.

## Tests

`StolenAuthorityTest` runs the simulator with all its faults, and a thief who signs before, during and after each recovery. Of its first 600 seeds, nine failed, all alike: damage cut off a thief's branch, and the hub waited for ever to get it back from peers that refuse it.
A hub now notes which outranked branches hold nothing against the roster in force, and does not wait for those. The nine then passed, and so did 300 new seeds.

| Spoilt on purpose | Of 11 seeds, fail |
|---|---|
| Hubs take an outranked branch | 11 |
| Hubs list an outranked branch | 9 |
| The longer chain wins | 5 |

## The passphrase

Argon2id is in the Bouncy Castle that we ship, and AES-GCM in the JDK. Setting one took 1.0 s in all, on a busy machine. Asking by default in `roster create` was the other choice, and would hang every script that runs at a terminal.
