package muster.depot.mirror;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import muster.api.ClusterToken;
import muster.api.TokenGrant;
import muster.api.mirror.MirrorScope;
import muster.client.read.ApiAccess;
import muster.client.read.KeyDoubt;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * What a unit is to mirror, and from where.
 *
 * @param hub the absolute path of a hub's folder or of a token's file
 * @param token the cluster token in that file, without its secret; null if it has a hub's own
 */
public record MirrorSettings(
    String hub, List<String> scope, long everyMillis, @Nullable String token) {
  private static final String ENDED =
      "The mirror's token has ended, since the authority's key was replaced.";

  public MirrorSettings {
    Objects.requireNonNull(hub);
    scope = MirrorScope.parse(scope).texts();
  }

  /** With the token that this file has now. */
  public static MirrorSettings of(Path hub, MirrorScope scope, Duration every) throws IOException {
    // A hub's folder has no api.json while that hub is down.
    ClusterToken token =
        Files.isDirectory(hub) ? null : ClusterToken.parse(ApiAccess.read(hub).token());
    return new MirrorSettings(
        hub.toAbsolutePath().toString(),
        scope.texts(),
        every.toMillis(),
        token == null ? null : token.text());
  }

  public MirrorScope parsedScope() {
    return MirrorScope.parse(scope);
  }

  /** As {@link #forbidding}, for a new edition. A planned change of keys ends only that. */
  public @Nullable String forbiddingRenewal(Roster roster, Instant now) {
    String forbidding = forbidding(roster, now);
    return forbidding == null && isOfReplacedKey(roster) ? ENDED : forbidding;
  }

  boolean isRevokedIn(Roster roster) {
    ClusterToken signed = token == null ? null : ClusterToken.parse(token);
    return signed != null && signed.grant().isRevokedIn(roster);
  }

  public boolean isOfReplacedKey(Roster roster) {
    ClusterToken signed = token == null ? null : ClusterToken.parse(token);
    return signed != null && signed.isOfReplacedKey(roster);
  }

  /** Why the token may not read the scope, as far as a unit can tell; null if it may. */
  public @Nullable String forbidding(Roster roster, Instant now) {
    ClusterToken signed = token == null ? null : ClusterToken.parse(token);
    if (signed == null) {
      return null;
    }
    TokenGrant grant = signed.grant();
    if (grant.isRevokedIn(roster) || (grant.expires() != null && now.isAfter(grant.expires()))) {
      return "The mirror's token has %s."
          .formatted(grant.isRevokedIn(roster) ? "been revoked" : "expired");
    }
    if (signed.isOfRecoveredKey(roster)) {
      return ENDED;
    }
    return parsedScope().areas().stream()
        .filter(area -> !grant.reads(area.kind()))
        .findFirst()
        .map(
            area -> "The mirror's token may not read the kind " + KeyDoubt.spelt(area.kind()) + ".")
        .orElse(null);
  }
}
