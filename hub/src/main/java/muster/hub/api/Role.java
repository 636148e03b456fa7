package muster.hub.api;

import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a token may do. Each role includes those before it. */
public enum Role {
  /** No token: only the health check and the console's files. */
  ANYONE,
  /** Delivers pouches, and gets the roster for them. It reads no record. */
  COURIER,
  /** Queries, proofs, status and metrics. */
  READ,
  /** Also raw records, which cost the hub far more to serve. */
  AUDIT,
  /** Also whatever changes the hub. */
  ADMIN;

  /** The role that a token can have by that word; null if there is none. */
  public static @Nullable Role granted(String word) {
    return Stream.of(COURIER, READ, AUDIT, ADMIN)
        .filter(r -> r.word().equals(word))
        .findAny()
        .orElse(null);
  }

  boolean includes(Role other) {
    return compareTo(other) >= 0;
  }

  /** The role as users type it. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
