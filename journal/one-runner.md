# One runner for real programs and simulators

## The problem

A hub's effects were interpreted in three places, and a unit's in four. They had drifted. The timed simulator split a round of head checks from 32 heads on, where a real hub does from 128.
The fault simulator handled an event that an effect raised at once, where a real hub first finishes the effects. A record in parts cost a simulated unit no signature.

## The design

`HubRunner` and `UnitRunner` in `protocol.runner` take events and interpret effects. Each program gives them a clock, a timer and connections, behind `HubHost`, `HubConnections` and `UnitHost`.

## What it cost, and what it is not

It added about 380 lines. We had hoped to delete some. But an arm of a switch is one line, and a method of an interface is four, and the copies had little logic beyond their switches.

What still differs lies below those interfaces: dialling and its back-off, which of two connections a hub keeps, TLS, and the queue of pulls. `hub.net` does those on Netty's channels, which the simulator
would have to imitate whole. So the simulator still has its own, and [a stall that began in a handshake](bugs/satellite-unit-ratchets-down.md) showed only on real processes.
