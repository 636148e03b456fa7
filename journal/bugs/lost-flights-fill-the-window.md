# Lost flights fill the window

Status: fixed

**Found by** `muster sim waits`, in draws 100510 and 100469.

**How it showed.** A hub sent nothing of its own for 6 to 9 s, on links that had room again.

**Cause.** The transport had dropped the only copy of a bundle, when it cut off the one peer that was to get it. The window stayed full, so no later save could show the loss.
The timeout was four times the usual save, which had taken 3 s in a queue that had since gone.

**Fix.** The timeout goes by the way and the hubs' lag. And a flight is lost at once, unless enough peers to save have each been sent everything since it left.

**Cost.** A few flights are sent twice when peers change places as the slow one.

**Test.** `PushedPeersTest`, and `SaveWindowTest.savesThatAFadeHasSlowedDoNotMakeALostOneDueLater`. Saves that are slow with little in flight still lengthen the timeout, since they look like a longer way.
