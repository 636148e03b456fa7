package muster.hub.api;

import java.time.Instant;
import muster.api.TokenGrant;
import org.jspecify.annotations.Nullable;

/**
 * What one token allows.
 *
 * @param expires null if it lasts until it is revoked
 */
public record Grant(String name, Role role, Kinds kinds, @Nullable Instant expires) {
  /** For a request with no good token. */
  static final Grant NOTHING = new Grant("", Role.ANYONE, Kinds.NONE, null);

  public static Grant of(TokenGrant signed) {
    return new Grant(
        signed.fullName(),
        Role.valueOf(signed.use().name()),
        signed.kinds() == null ? Kinds.ALL : Kinds.only(signed.kinds()),
        signed.expires());
  }

  public boolean expiredAt(Instant now) {
    return expires != null && !now.isBefore(expires);
  }
}
