package muster.api;

import java.util.Base64;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * A grant with the authority's signature, so that a hub needs no word of it in advance. Its text is
 * {@code NAME.GRANT}. The holder's copy ends in {@code .SECRET}, the seed of the grant's key.
 */
public record ClusterToken(TokenGrant grant, Signature signature) {
  /** Half of what a hub takes as a request's headers. */
  public static final int MAX_LENGTH = 8_000;

  private static final Base64.Encoder TEXT = Base64.getUrlEncoder().withoutPadding();

  public static ClusterToken sign(TokenGrant grant, Hash cluster, SigningKey authority) {
    return new ClusterToken(grant, authority.sign(grant.signedBytes(cluster)));
  }

  /** Reads a token with or without its secret. Null if it is no cluster token. */
  public static @Nullable ClusterToken parse(String token) {
    String[] parts = token.split("\\.", 3);
    try {
      return parts.length < 2
          ? null
          : Decoder.whole(
              Base64.getUrlDecoder().decode(parts[1]),
              in -> new ClusterToken(TokenGrant.read(parts[0], in), Signature.read(in)));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /** The secret at the end of the holder's copy; null unless it is that of this grant's key. */
  public @Nullable SigningKey secretIn(String token) {
    try {
      byte[] seed = Base64.getUrlDecoder().decode(token.substring(token.lastIndexOf('.') + 1));
      SigningKey secret = SigningKey.fromSeed(seed);
      return secret.verifyingKey().equals(grant.key()) && textWith(secret).equals(token)
          ? secret
          : null;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  public boolean isSignedFor(Roster roster) {
    return roster.authority().verifies(grant.signedBytes(roster.cluster()), signature);
  }

  /** False for a key that the roster does not know, since that may be a later one. */
  public boolean isOfReplacedKey(Roster roster) {
    return isSignedByAny(roster.replacedAuthorities(), roster);
  }

  /** Whether a recovery key has signed since this token's key was in use, as after a theft. */
  public boolean isOfRecoveredKey(Roster roster) {
    List<VerifyingKey> replaced = roster.replacedAuthorities();
    return !replaced.isEmpty()
        && isSignedByAny(roster.keyChain().recovered(replaced.getFirst()), roster);
  }

  /** With no secret, so that it lets nobody in by itself. */
  public String text() {
    Encoder out = grant.write(new Encoder());
    signature.write(out);
    return grant.name() + "." + TEXT.encodeToString(out.toByteArray());
  }

  /** The holder's copy. */
  public String textWith(SigningKey secret) {
    return text() + "." + TEXT.encodeToString(secret.seed());
  }

  private boolean isSignedByAny(List<VerifyingKey> keys, Roster roster) {
    return keys.stream()
        .anyMatch(key -> key.verifies(grant.signedBytes(roster.cluster()), signature));
  }
}
