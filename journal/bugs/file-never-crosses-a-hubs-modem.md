# A file never crosses a hub's link that keeps breaking

Status: fixed

**Found by** the script `file-never-crosses-a-hubs-modem`.

**How it shows.** A hub's modem of 512 kbit/s hung up every 12 s, and its unit gave it a photo of 1 MB, which is 16 s of that link. Records were saved. The hub sent six times the photo, and no peer had any share.

**Cause.** Shares are offered only after `b` peers have read the whole file to check its coding. A broken link fails the request in hand (`AttachmentNode.linkChanged`), and `CodingChecker` then forgets its `CodingPass`, so the next check begins at the first stripe. `ShareTaker` can resume, but the file never gets that far.

**Fix.** A break no longer fails a check, an offer or a piece. The request waits for the link, for up to a day, and is sent again. The check, the signatures so far and the pieces of the column in hand all stay. Pieces shrink on a link that often breaks. See [the design](../files-on-poor-links.md).

**Cost.** A file that is stuck behind a cut keeps its place among the 64 that a hub spreads at a time. Its unit is told that too few hubs take their shares, as before.

**Test.** `ThinShareLinksTest.aPhotoLeavesThroughALinkThatKeepsBreaking`, and all of `ShareLinkFaultsTest`.
