package muster.hub.net;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import muster.io.address.AddressBook;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.node.Event;
import muster.protocol.wire.PeerMessage;
import org.jspecify.annotations.Nullable;

/**
 * What all of a hub's links share.
 *
 * @param roster the one in force; null while the hub is starting
 * @param node takes events on the loop
 * @param donor answers pulls, off the loop
 * @param refusedBy told, on the loop, of each hub that refuses a link
 * @param versions of keys that have been on the roster; any thread may read it
 * @param changes links to hubs that come and go
 * @param refusals whom this hub has refused, or been refused by
 */
record Links(
    Threads threads,
    Sockets sockets,
    AddressBook addresses,
    Port port,
    LinkHooks hooks,
    Supplier<@Nullable Roster> roster,
    HeadChecker heads,
    Consumer<Event> node,
    Function<PeerMessage.Pull, PeerMessage.Pulled> donor,
    Consumer<HubInfo> refusedBy,
    Traffic hubTraffic,
    Map<VerifyingKey, PeerVersion> versions,
    LinkLog changes,
    LinkLog refusals) {}
