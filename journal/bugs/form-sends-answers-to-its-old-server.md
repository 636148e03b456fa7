# A form sent phones to its old server

Status: fixed

**Found by** the script `form-sends-answers-to-its-old-server`.

**How it showed.** A form of a sealed kind had been made for another server, and still named it in `<submission action>`. Collect posts there in preference to its project's server, so the answers would have left unsealed, and the unit would never have seen them.

**Fix.** The unit serves the form without `action` and `method`. The served bytes then have a new hash, so phones take the form again. The hash of the rules is unchanged, so retries of earlier submissions still compare.

| Other option | Why not |
|---|---|
| Refuse the form | One that names this very unit works today, and so does one in `old/`. Their queued submissions would get 404 after an upgrade |
| Warn | Nobody reads a gateway's output in the field |

**Test.** `FormRulesTest.aFormIsServedWithNoServerOfItsOwnAndIsOtherwiseTheSame`, which has JavaRosa fill in the served copy. No phone was run.

**Cost.** Collect keeps the address with each form that was filled in before, and nothing at the unit can change those.
