# Phones report through a unit

Field workers carry phones, and a unit needs Java 25. ODK Collect and KoboCollect already queue forms offline, so a unit speaks their protocol, OpenRosa.
[The manual](../docs/reference/phones.md) has the behaviour. No real phone was tried.

## What Collect does

These come from the OpenRosa pages and from stored versions of Collect's source, which may not be the newest: `InstanceServerUploader`,
`OkHttpOpenRosaServerClientProvider` and `network_security_config.xml`. KoboCollect is a fork, and its source was not read.

| Fact | So |
|---|---|
| 201 and 202 both mark a form as sent | "Queued" cannot be 202, as it is in the local API. It is 503 |
| Each part of a split submission must get 201 or 202 | An early part gets 202 and promises nothing. The last part is judged on all files |
| HEAD comes first, and any success but 204 is an error | HEAD gives 204 or 401 |
| Basic is used only over TLS, and Digest always | TLS with Basic. Digest needs a stored secret that is as good as the password |
| It trusts the system's authorities and Let's Encrypt, and none that the user installs | A unit's own authority would be useless. Real phones need a public name and certificate |
| It edits a finished form only from 2025.2, if that has `odk:client-editable` and a preloaded `instanceID`. Read in its test form `one-question-editable.xml`, its tracker, the ODK manual and pyxform. The code that reads the attribute was not found | The shipped forms have both. In 0.4.0 they lacked the first, so no real phone could have edited them |
| It waits 60 s for a reply | The unit waits 25 s for `saved` |

Plain HTTP with Digest would need no domain name, but would put casualty reports on open Wi-Fi. It was not built.

## Decisions

- **The rules are a JSON file beside the form.** Attributes inside the XForm would have to survive each export from a form designer.
- **The phone's name is in the request id,** and a `set` also has [its number](phones-contest-keys.md). An `add` has no room for it in its value, and in a `set`'s value or blob it would make equal reports contest each other.
- **The road form writes two records,** for the same reason: the state is set, and the place, remark and photo are logged.
- **A note for each submission, and not only request ids.** Ids make a retry harmless, but each retry would add permanent repeats and send the photos again.
  An edit also needs the ids of the records that it replaces. A note written after the append could be lost in a crash, and the retry would then note the repeats.
  So it was written inside the append. [It is now made from the log](notes-from-the-log.md).
- **A missing photo.** Refusing the form would hold up a closure for a file that may be gone. Accepting it would let the phone delete a photo that was never saved.
  The records are written and the phone gets an error. If the file comes later, the submission is an edit of itself.
- **An edit at another unit is refused.** It could take the original's name there, but one that changed the key would then count twice, with no doubt.
- **Each request compares the sizes and times of the forms' files,** and reads them again if any differs. That needs no thread, and no change is missed between two looks.
  A form is two files, so the folder is often wrong for a moment. The last good forms then serve.
- **Only a `required` that always holds is checked.** Anything else needs an XPath engine, and a refusal by mistake would hold up a report for good.
  Before this, a line of goods with no amount was left out, and the phone was told "Saved".
- **The local API's server is reused,** with TLS below it. It already bounds memory and connections that show no password.
  Parts go to disk, and eight submissions are parsed at once.

## Wrong guesses

- That the doubt `hidden_report` was enough for phones that send out of order. See [the bug](bugs/late-phone-reopens-a-road.md).
- That a test's library cannot touch the product. JavaRosa's older Bouncy Castle and Kotlin won Maven's choice of the nearest version, and hubs no longer started. They are excluded.

## Measured

Three hubs and a unit on loopback, all just started, on 32 cores with a load average over 100, so these are rough upper bounds. Each is a road report by `curl`,
from connecting until 201, with about 20 ms of TLS. Nothing was tuned.

| Photo | Runs | Least | Median | Most |
|---|---|---|---|---|
| None | 40 | 0.08 s | 0.13 s | 0.64 s |
| 300 kB | 9 | 0.34 s | 0.37 s | 1.08 s |
| 3 MB | 5 | 0.61 s | 0.66 s | 0.92 s |
| 90 MB | 1 | | 11.5 s | |

`PhonesTest` runs 500 phones, each with a 100 kB photo and a cut upload, against a unit with a 256 MiB heap that is killed midway. It writes exactly 1,000 records.
Submissions are appended one at a time, each with several syncs, so a slow disk will set the rate.

Of 41 respellings of the delivery form and its rules, 31 read the same, and none was misread. Nine were refused with their cause: empty files, invalid JSON,
and misspelt questions. The tenth, `.XML`, was tried beside the original, and was refused as a second form with its id.

## Not done

Forms or lists for some phones only; Collect's entities; deleting old notes.
