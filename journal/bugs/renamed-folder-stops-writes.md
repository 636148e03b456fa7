# A hub whose folder is renamed while it runs takes no more records

Status: not a bug

**Found by** a review of [the check for deleted segments](running-hub-signs-into-deleted-files.md), as a lead.

**What was run.** Three hubs, on processes. h0's folder was renamed, five records were saved, and the folder was put back. h0 had taken none of them. The
other two saved all five. After a restart h0 was `complete`, not lost, and had the sum of 6.

**Why it stays.** The hub finds new segments, columns and the index by path, so it could not have gone on for long. It cannot tell a folder that has moved from
one that is being deleted, and signing in the second case loses records.
