# One large file kept a hub's attachments busy

**Found by** a tester, with the script `one-video-starves-attachment-thread`. Release 0.4.0 has it too.

**How it showed.** With one saved file of 100 MB, an idle hub used 60 to 80% of a core. With little CPU, an export got 12 MB in 90 s.

**Cause.** The sweep began to reread a whole share after every page, whether or not the last reading had ended. They piled up ahead of all other work.

**Fix.** One share is reread at a time, a stripe in each tick.

**Test.** `ShareDiskFaultsTest.anIdleHubRereadsALargeShareSlowly`.

**Cost.** A hub looks for rot in at most about 1.3 MB of shares a second.
