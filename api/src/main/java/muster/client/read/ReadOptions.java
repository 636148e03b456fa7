package muster.client.read;

import java.time.Duration;
import java.util.Map;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import org.jspecify.annotations.Nullable;

/**
 * Which proof a read should rest on. Start from {@link #RECENT}.
 *
 * @param maxAge the oldest evidence to call complete; only tighter than the roster's
 * @param fresh how long to wait for a proof that is current as of the moment of asking
 * @param covers with {@code fresh}: also wait until the frontier holds this much of a log
 * @param challenge with {@code fresh}: a checker's nonce, which the witnesses must follow
 * @param at a frontier to read at, which makes the read historical
 * @param proof a recent proof of this hub to read from again, so that reads share a frontier
 * @param includeProof whether a query's answer carries the proof itself, and not only its hash
 * @param confirmable leave out the unsaved records that other hubs do not list yet, so that {@link
 *     HubClient#confirm} need not wait for a backlog
 */
public record ReadOptions(
    @Nullable Duration maxAge,
    @Nullable Duration fresh,
    @Nullable Covers covers,
    @Nullable Hash challenge,
    @Nullable Frontier at,
    @Nullable Hash proof,
    boolean includeProof,
    boolean confirmable) {

  /** An ordinary read, which shares the hub's recent proof. */
  public static final ReadOptions RECENT =
      new ReadOptions(null, null, null, null, null, null, false, false);

  /** The longest that a hub holds a request. */
  public static final Duration MAX_FRESH = Duration.ofSeconds(60);

  /** The first {@code size} records of the named unit's log. */
  public record Covers(String unit, long size) {}

  public ReadOptions withMaxAge(Duration age) {
    return new ReadOptions(age, fresh, covers, challenge, at, proof, includeProof, confirmable);
  }

  public ReadOptions withFresh(Duration wait) {
    return new ReadOptions(maxAge, wait, covers, challenge, at, proof, includeProof, confirmable);
  }

  public ReadOptions covering(String unit, long size) {
    return new ReadOptions(
        maxAge, fresh, new Covers(unit, size), challenge, at, proof, includeProof, confirmable);
  }

  public ReadOptions withChallenge(Hash nonce) {
    return new ReadOptions(maxAge, fresh, covers, nonce, at, proof, includeProof, confirmable);
  }

  public ReadOptions at(Frontier frontier) {
    return new ReadOptions(
        maxAge, fresh, covers, challenge, frontier, proof, includeProof, confirmable);
  }

  public ReadOptions citing(Hash recentProof) {
    return new ReadOptions(
        maxAge, fresh, covers, challenge, at, recentProof, includeProof, confirmable);
  }

  /** What the next page of changes must still meet. A hub's later proofs are no older. */
  public ReadOptions after(Reading page) {
    return page.complete()
        ? new ReadOptions(maxAge, null, null, null, null, null, false, false)
        : this;
  }

  public ReadOptions withProof() {
    return new ReadOptions(maxAge, fresh, covers, challenge, at, proof, true, confirmable);
  }

  public ReadOptions withConfirmable(boolean wanted) {
    return new ReadOptions(maxAge, fresh, covers, challenge, at, proof, includeProof, wanted);
  }

  /** The frontier is too long for a URL, and travels as the request's body. */
  void addTo(Map<String, @Nullable Object> parameters) {
    parameters.put("max_age_ms", maxAge == null ? null : maxAge.toMillis());
    parameters.put("fresh_ms", fresh == null ? null : fresh.toMillis());
    parameters.put("covers", covers == null ? null : covers.unit() + ":" + covers.size());
    parameters.put("nonce", challenge == null ? null : challenge.hex());
    parameters.put("proof", proof == null ? null : proof.hex());
    parameters.put("include_proof", includeProof ? "true" : null);
    parameters.put("confirmable", confirmable && at == null ? "true" : null);
  }
}
