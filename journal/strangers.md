# Connections that have shown no token

## The problem

Three scripts ended a hub with `OutOfMemoryError` and no token, each by memory that `ApiMemory` did not count: queued
refusals, header objects and queued requests. Two more shut readers out of a hub and apps out of a unit.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Charge heads to `ApiMemory` | Strangers could then use up the readers' memory, and Netty allocates before any handler can charge |
| A deadline for each head | A client that connects again keeps every place filled |
| Refuse the newest stranger | Every reader is a stranger until its first request |
| **512 places for strangers, of which the oldest gives way** | Chosen |

Each place is bounded too: 32 KiB and 128 headers for a head, two requests at once, and no further request while
replies are unread. A reader must show its token before 512 later connections have come, so a client that opens
connections faster than a reader's handshake can still keep that reader out.

A client with a token can still queue sixteen requests on each of 4,096 connections. That was not tried.
