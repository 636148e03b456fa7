package muster.hub.net;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import muster.io.tls.Tls;
import muster.proof.roster.Roster;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.Message;
import muster.protocol.wire.PreviousRelease;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** What a connection is for, as agreed by ALPN, and how long it may be quiet. */
enum Purpose {
  HUB(Wire.HUB_PROTOCOL, 2_000, 7_000),
  /** Agreed to only if the other hub offers nothing newer. */
  PREVIOUS_HUB(PreviousRelease.HUB_PROTOCOL, HUB.pingAfterMillis, HUB.deadAfterMillis),
  /** An idle unit sends only a heartbeat, every 30 s. */
  UNIT(Tls.UNIT_PROTOCOL, 5_000, 100_000),
  /** The node pings for as long as it reads the roster. */
  JOIN(Tls.JOIN_PROTOCOL, 120_000, 60_000),

  /** The other end sends all the time. */
  ROSTER(Tls.ROSTER_PROTOCOL, 120_000, 60_000),

  /** The HTTP API takes the connection over, and times it. */
  READER(Tls.READER_PROTOCOL, 0, 0);

  /** Those of releases up to 0.4 are agreed to only so that the node can be told to upgrade. */
  static final List<String> PROTOCOLS =
      Stream.concat(
              Arrays.stream(values()).map(p -> p.protocol),
              Stream.of(
                  "muster/1/live",
                  "muster/1/unit",
                  "muster/2/hub",
                  "muster/2/unit",
                  "muster/3/hub",
                  "muster/4/hub"))
          .toList();

  static final List<String> HUB_PROTOCOLS = List.of(HUB.protocol, PREVIOUS_HUB.protocol);

  static final Refused OUTDATED =
      new Refused(
          Refused.Cause.MALFORMED,
          "this hub runs a newer Muster, whose messages differ; upgrade this node, which keeps all its records");

  final String protocol;
  final int pingAfterMillis;
  final int deadAfterMillis;

  Purpose(String protocol, int pingAfterMillis, int deadAfterMillis) {
    this.protocol = protocol;
    this.pingAfterMillis = pingAfterMillis;
    this.deadAfterMillis = deadAfterMillis;
  }

  /** Whether a cluster with this roster no longer has such connections. */
  boolean isOutdatedBy(@Nullable Roster roster) {
    return this == PREVIOUS_HUB && roster != null && !PreviousRelease.takesPartAt(roster.release());
  }

  /** Whether a node that asks for this, and runs that version, is told to upgrade. */
  static boolean refuses(
      @Nullable Purpose purpose, @Nullable String version, @Nullable Roster roster) {
    // A reader may be any program, which names no version.
    return purpose == null
        || purpose.isOutdatedBy(roster)
        || (purpose != READER && PreviousRelease.isAfter(version));
  }

  boolean carries(Message message) {
    return this != PREVIOUS_HUB || PreviousRelease.understands(message);
  }

  static @Nullable Purpose of(@Nullable String protocol) {
    return Arrays.stream(values()).filter(p -> p.protocol.equals(protocol)).findAny().orElse(null);
  }
}
