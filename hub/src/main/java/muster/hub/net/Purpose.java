package muster.hub.net;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import muster.io.tls.Tls;
import org.jspecify.annotations.Nullable;

/** What a connection is for, as agreed by ALPN, and how long it may be quiet. */
enum Purpose {
  HUB("muster/3/hub", 2_000, 7_000),
  /** An idle unit sends only a heartbeat, every 30 s. */
  UNIT(Tls.UNIT_PROTOCOL, 5_000, 100_000),
  /** The node pings for as long as it reads the roster. */
  JOIN(Tls.JOIN_PROTOCOL, 120_000, 60_000),

  /** The other end sends all the time. */
  ROSTER(Tls.ROSTER_PROTOCOL, 120_000, 60_000);

  /** Those of versions 0.1 and 0.2 are agreed to only so that the node can be told to upgrade. */
  static final List<String> PROTOCOLS =
      Stream.concat(
              Arrays.stream(values()).map(p -> p.protocol),
              Stream.of("muster/1/live", "muster/1/unit", "muster/2/hub", "muster/2/unit"))
          .toList();

  final String protocol;
  final int pingAfterMillis;
  final int deadAfterMillis;

  Purpose(String protocol, int pingAfterMillis, int deadAfterMillis) {
    this.protocol = protocol;
    this.pingAfterMillis = pingAfterMillis;
    this.deadAfterMillis = deadAfterMillis;
  }

  static @Nullable Purpose of(@Nullable String protocol) {
    return Arrays.stream(values()).filter(p -> p.protocol.equals(protocol)).findAny().orElse(null);
  }
}
