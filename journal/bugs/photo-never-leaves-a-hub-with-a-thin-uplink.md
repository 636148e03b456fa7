# A photo never leaves a hub with a thin uplink

Status: fixed

**Found by** the script `photo-never-leaves-a-hub-with-a-thin-uplink`.

**How it shows.** One of seven hubs had a steady uplink of 64 kbit/s, and its unit gave it a photo of 260 kB. Saving that should take about 80 s. The hub sent 1.5 MB, and no peer had any share. At 512 kbit/s the photo was saved.

**Cause.** While no peer has checked the coding, `Dispersal.askForChecks` adds another every 3 s. Soon all six read the file at once, each with a sixth of the uplink. A column then takes longer than `ShareContext.BULK_MILLIS`, a fixed 60 s that takes no notice of progress. Each peer gives up, drops the column when it does come, and is asked afresh.

**Fix.** Peers read in pieces, and no wait has a fixed end. A further checker is a rival, which the hub stops after one small piece unless it will end sooner. Shares are offered as many at a time as the uplink has room for. See [the design](../files-on-poor-links.md).

**Cost.** Each rival wastes 8 KiB or so, and they come at waits that double.

**Test.** `ThinShareLinksTest.aPhotoLeavesThroughAThinUplink`, and `ShareLinkFaultsTest.filesLeave` on random links.
