package muster.hub.net;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.Message;
import org.jspecify.annotations.Nullable;

/** Holds accepted connections until their keys are known, and then admits or refuses them. */
final class Acceptor implements TlsConnection.Owner {
  /** Beyond this the oldest goes, so that idle strangers cannot keep everyone else out. */
  private static final int MAX_HANDSHAKES = 2_048;

  private final Links links;
  private final IntFunction<@Nullable PeerLink> peers;
  private final UnitSessions units;
  private final Joiners joiners;
  private final RosterInbox inbox;
  private final Function<VerifyingKey, List<Message>> introducer;
  private final SequencedSet<TlsConnection> waiting = new LinkedHashSet<>();
  volatile @Nullable BiConsumer<Channel, VerifyingKey> readers;

  Acceptor(
      Links links,
      IntFunction<@Nullable PeerLink> peers,
      UnitSessions units,
      Function<VerifyingKey, List<Message>> introducer,
      RosterInbox inbox) {
    this.links = links;
    this.peers = peers;
    this.units = units;
    this.joiners = new Joiners();
    this.introducer = introducer;
    this.inbox = inbox;
  }

  void arrived(TlsConnection connection) {
    if (waiting.size() == MAX_HANDSHAKES) {
      waiting.getFirst().close("too many handshakes at once");
    }
    waiting.add(connection);
  }

  @Override
  public void secured(
      TlsConnection connection,
      VerifyingKey key,
      @Nullable String version,
      @Nullable Purpose purpose) {
    waiting.remove(connection);
    Roster roster = links.roster().get();
    boolean outdated = Purpose.refuses(purpose, version, roster);
    if (roster != null && purpose != Purpose.JOIN && isEnrolled(key, roster)) {
      links.versions().put(key, new PeerVersion(version, outdated));
    }
    if (outdated) {
      connection.refuse(Purpose.OUTDATED);
    } else if (roster == null) {
      connection.refuse(new Refused(Refused.Cause.BUSY, "the hub is starting"));
    } else if (purpose == Purpose.JOIN) {
      joiners.answer(connection, key, introducer.apply(key));
    } else if (purpose == Purpose.ROSTER) {
      inbox.open(connection, key, roster);
    } else if (purpose == Purpose.READER) {
      admitReader(connection, key);
    } else if (purpose == Purpose.UNIT) {
      admitUnit(connection, roster.unitWithKey(key), roster.cluster());
    } else {
      admitHub(connection, roster.hubWithKey(key));
    }
  }

  @Override
  public void ended(TlsConnection connection, String reason, boolean refused) {
    waiting.remove(connection);
    (refused ? links.refusals() : links.changes())
        .write("Not admitted: " + connection + ": " + reason);
  }

  /** The roster lists no readers, so the API judges the key by the token that follows. */
  private void admitReader(TlsConnection connection, VerifyingKey key) {
    BiConsumer<Channel, VerifyingKey> api = readers;
    if (api == null) {
      connection.refuse(new Refused(Refused.Cause.NOT_ENROLLED, "the hub serves no readers yet"));
    } else {
      api.accept(connection.release(), key);
    }
  }

  private void admitUnit(TlsConnection connection, @Nullable UnitInfo unit, Hash cluster) {
    if (unit == null) {
      connection.refuse(notEnrolled("unit"));
      return;
    }
    links.hooks().identified(connection.channel(), new Remote.Unit(unit.id()));
    units.connected(connection, unit, cluster);
  }

  private void admitHub(TlsConnection connection, @Nullable HubInfo hub) {
    PeerLink link = hub == null ? null : peers.apply(hub.id());
    if (link == null) {
      connection.refuse(notEnrolled("hub"));
      return;
    }
    links.hooks().identified(connection.channel(), link.remote());
    link.connected(connection, false);
  }

  private static boolean isEnrolled(VerifyingKey key, Roster roster) {
    return roster.hubWithKey(key) != null || roster.unitWithKey(key) != null;
  }

  private static Refused notEnrolled(String role) {
    return new Refused(
        Refused.Cause.NOT_ENROLLED,
        "the key is not that of a "
            + role
            + " on this hub's roster; have the authority enrol it, and submit that change");
  }
}
