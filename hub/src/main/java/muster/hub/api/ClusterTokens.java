package muster.hub.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import muster.api.ClusterToken;
import muster.api.TokenGrant;
import muster.client.read.ApiException;
import muster.client.read.ClusterHubs;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.prove.Prover;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/** Judges the tokens that the authority has signed, by the revocations in this hub's roster. */
public final class ClusterTokens {
  /**
   * A hub cannot tell by itself that its disk is an old copy, so after a start it waits to hear
   * from the others. Only for so long, since one that is cut off must still serve its own readers.
   */
  static final Duration START_WAIT = Duration.ofSeconds(30);

  private final Supplier<@Nullable HubView> views;
  private final Supplier<Moment> clock;
  private final Moment started;

  /** Stands for the secret of a reader that has proved its key. It never leaves this process. */
  private final String proved = Hash.random(new SecureRandom()).hex();

  private final BoundedCache<Hash, TokenGrant> checked =
      new BoundedCache<>(ApiServer.MAX_CONNECTIONS);
  private final BoundedCache<Entry, String> digests = new BoundedCache<>(1);
  private volatile boolean waited;

  public ClusterTokens(Supplier<@Nullable HubView> views, Supplier<Moment> clock) {
    this.views = views;
    this.clock = clock;
    this.started = clock.get();
  }

  /** What a token with no secret amounts to, from a reader that has proved this key. */
  String completed(String shown, VerifyingKey key) {
    ClusterToken token = ClusterToken.parse(shown);
    return token != null && token.grant().key().equals(key) ? token.text() + "." + proved : "";
  }

  /** See {@link ClusterHubs#HEADER}. Only for a request whose token was good. */
  String hubsDigest() {
    Roster roster = Objects.requireNonNull(views.get()).roster();
    return digests.get(roster.entry(), () -> ClusterHubs.of(roster).digest());
  }

  /**
   * Null if the token is not by the authority's present key, or any of its branches has revoked it.
   *
   * @throws ApiException if this hub may have missed a revocation
   */
  @Nullable TokenGrant grantOf(String token) throws ApiException {
    HubView view = views.get();
    if (view == null) {
      throw unsure("is starting");
    }
    TokenGrant grant = signed(token, view.roster());
    if (grant == null
        || grant.isRevokedIn(view.roster())
        || view.holdings().rosterBranches().stream()
            .filter(branch -> branch.authority().equals(view.roster().authority()))
            .anyMatch(grant::isRevokedIn)) {
      return null;
    }
    requireInformed(view);
    return grant;
  }

  private @Nullable TokenGrant signed(String text, Roster roster) {
    Hash digest = Hash.of(new Encoder().raw(roster.authority().toArray()).text(text));
    TokenGrant known = checked.get(digest);
    if (known != null) {
      return known;
    }
    ClusterToken token = ClusterToken.parse(text);
    byte[] end = text.substring(text.lastIndexOf('.') + 1).getBytes(UTF_8);
    if (token == null
        || !(MessageDigest.isEqual(end, proved.getBytes(UTF_8)) || token.secretIn(text) != null)
        || !token.isSignedFor(roster)) {
      return null;
    }
    checked.put(digest, token.grant());
    return token.grant();
  }

  private void requireInformed(HubView view) throws ApiException {
    if (!view.enrolled() || !view.roster().quorum().contains(view.hub())) {
      throw unsure("is not in service");
    }
    if (view.standing().lost() || view.standing().damaged().contains(UnitId.ROSTER)) {
      throw unsure("has lost data");
    }
    if (!waited) {
      if (clock.get().millisSince(started) < START_WAIT.toMillis()
          && !Prover.currentSince(view, started)) {
        throw unsure("has only just started");
      }
      waited = true;
    }
  }

  private static ApiException unsure(String state) {
    return new ApiException(
        503,
        "This hub %s, so it may not know which cluster tokens are revoked. Try again, ask another hub, or use one of this hub's own tokens."
            .formatted(state));
  }
}
