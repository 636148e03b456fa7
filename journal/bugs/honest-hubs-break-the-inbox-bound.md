# Honest hubs dropped a link with "too many messages are unfinished"

Status: fixed

**Found by** a trial of 0.5.0 on real hubs, once, after a partition healed with records of 1 MB. That hub took 17 times its link's least time to rejoin.

**Cause.** A receiver holds at most three of the largest messages' worth of unfinished ones, and ends the link beyond that. No sender knew of the bound.
On a long path with loss, every large message has holes while the next ones arrive, and each takes up to twice its size. Messages that were put aside for a slow peer stayed unfinished too.
We did not repeat the trial, so that this was its cause is inferred.

**Fix.** A sender begins no message that would take its unfinished ones past 5.3 MB, in one class of one circuit. Lost pieces that were put aside go at once when a message would wait for them. That also keeps within the bound of a hub of 0.5.0.

**Cost.** A path can have 4 MB in flight, so only one with loss and large messages meets the limit. We did not measure its rate there.

**Test.** `DeliveryTest.aBurstOfLargeMessagesOnALossyPathBreaksNoRule`, whose longest path broke the link before.
