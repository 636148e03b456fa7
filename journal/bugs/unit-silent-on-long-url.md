# A unit gave no reply to a URL of over 16 KiB

Status: fixed

**Found by** a review against HTTP.

**Fix.** A request that cannot be decoded gets 400, with the hub's words, from the local API and from the gateway. The unit then waits up to 2 s for the client to hang up, since a close with unread input resets the connection and loses the reply.

**Test.** `UnitServerTest.aUrlThatIsTooLongGetsAReply`.
