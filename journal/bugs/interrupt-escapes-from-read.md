# An interrupted read throws a checked exception that no method declares

Status: fixed

Kind: promise. **Found** as a lead by an independent test of clients, in `Dispatcher.decide`.

**How it showed.** On an interrupted thread, any call of `HubClient` that had to connect threw `InterruptedException`, and cleared the
thread's flag. An app that catches `IOException` missed it.

**Cause.** OkHttp waits on a queue while it connects, and Kotlin has no checked exceptions.

**Fix.** `HubConnection` turns it into an `InterruptedIOException`, and sets the flag again.

**Test.** `HubClientTest.anInterruptIsAnIoExceptionAndIsNotForgotten`, seen to fail without the fix.
