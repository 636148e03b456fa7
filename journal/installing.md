# One command for each machine, and hubs with no address

This follows [invitations](invitations.md) and [hubs-behind-nat](hubs-behind-nat.md).

## A hub in one command

A hub's key cannot be swapped for a device's as a unit's is, since every checker verifies the hub's own signatures. So one command needs a key that the authority made. That file is the hub's key for good, and is called
`NAME.hubkey` so that nobody takes it for an invitation that wears out. Using it twice is the same as setting up a destroyed hub from the first copy of its folder, which the rule for new hubs already covers.

`install` leaves users to `systemd-sysusers` and enabling to `systemctl`. Both take `--root`, so the test runs the real steps under a folder of its own. `useradd --prefix` would have needed a password file to be there first.

## No address

An empty host would have been the plain form. But a reader of 0.4.1 refuses a list of hubs with one, and a unit would dial its own machine. Names under `.invalid` can never be looked up, so older programs just find such a hub
out of reach, and the form needs no release level.

`none` alone was not enough. The reason to have a hub behind NAT is that its site's units can reach it when the uplink is down. A private address cannot be told from a public one by its look, since whole clusters run on private networks.
So `lan:` says it, and only units with that home dial there. The printed budget also doubts a private address among public ones, and one that two hubs share.

## Shares over routes

The code for attachments believes a link about who speaks: a refusal, "I have none" and "send me my share" are not signed. A relay could forge any of them. Rather than sign each, we put every routed message in a signed envelope, and
gave the same code a wider meaning of "in reach". None of the rules of saving or handing over changed.

A photo of 500 kB through one of four hubs behind NAT, with one public hub, took 95 s before and 2.9 s after, in one run each. In `launch/field-trial`, with seven of ten behind NAT, it took 1.6, 1.3 and 1.3 s,
and through a public hub, in turn with those, 1.4, 1.1 and 1.0 s. All these include the command's start.

- A route counts only once an inventory has come along it. Otherwise a hub that has just stopped stays "in reach" for seconds, by the routes that its neighbours still offer.
- One end may have its route before the other. An answer then goes back the way that the question came. Without that, the asker would wait two minutes for a lost answer.
- A relay that passes inventories and drops envelopes still costs time, until the unit moves to another hub.

## The trial

`launch/field-trial` passed in 219 s on four cores, most of it in starting 300 commands. Ten hubs and 100 units went in by one command each. It then lost the authority's folder, recovered, let in a device that had been invited
before that, revoked another, and found every record and an earlier decision sound. It starts each hub by hand as the service's user, so no service has yet been started by systemd itself.

## Every hub through any one

Gossip would have cost each of 60 idle hubs about 12 kbit/s, by arithmetic. A whole status is some 15 kB with 900 silent units. So a hub asks the others only when it is asked, for about 300 bytes each, and waits 3 s at most.
