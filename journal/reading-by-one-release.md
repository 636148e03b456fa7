# Hubs no longer answer by query version 1

Hubs answered by three sets of rules: the doubts of 0.3, version 1 of 0.4.0, and version 2. They picked one by guessing at the reader. `canonical_only` without `causes` meant 0.3, and
`canonical_only` or `format=split` with no version meant 0.4.0. So a new program that left a parameter out got rules that miss doubts, in silence. The client guessed too: it searched a hub's refusal for "Unknown parameter", and asked again in older words.

A release now serves programs of the one before it, and no others. What went:

- the questions `FormerDoubtsOn` and `FormerRequestedOn`, and the guesses that chose them;
- the client's retries without `query_version`, `causes`, `have` and `confirmable`, and with `abridged` and `checked`. It makes one request;
- the readings of a 404 from `/v1/confirm`, of a reply with no `silent_count`, and of a sample with no `attachments`; and
- the exception by which `query -o` did without a confirmation below level 0.4.

What stayed, and why:

| Kept | Why |
|---|---|
| `causes=true`, sent and accepted | A hub of 0.4.1 needs it, and its programs send it |
| `due` in the reply of `/v1/confirm` | Programs of 0.4.1 read it |
| The 406 for an abridged page | Any program over HTTP may not expect omitted reports |
| `UnsignedCauses`, and the merge's old rules | Old proofs and decisions hold such answers, and audits recompute them |

Answering version 1 by the rules of version 2 was never an option, since two hubs would then sign different answers to one query. It is refused with the way out, also where a reader hands a signed query back: `/v1/confirm`, `/v1/shorten` and `/v1/checks`.

All 40 scripts of the readers' earlier bugs still come out right, and none was retired. Two of them run a program of 0.1, `old-query-blanks-reports` and `old-verify-ignores-pin`, and both take a refusal as right.
