package muster.proof.log;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import org.jspecify.annotations.Nullable;

/**
 * The chain of rotations from the authority's first key. Each head of the roster carries it, so
 * that any part of the roster can be checked by itself. spec/authority.md has the rule.
 */
public record KeyChain(List<Rotation> rotations) {
  public static final KeyChain NONE = new KeyChain(List.of());
  public static final int MAX_ROTATIONS = 64;

  /** Stands in a head's place for its time, which then follows the chain. */
  private static final long MARK = Long.MIN_VALUE;

  public KeyChain {
    rotations = List.copyOf(rotations);
  }

  /** Reads what comes before the time in a head of that log. */
  public static KeyChain read(Decoder in, long unit) {
    if (unit != UnitId.ROSTER
        || new Decoder(in.source(), in.position(), in.remaining()).i64() != MARK) {
      return NONE;
    }
    in.skip(Long.BYTES);
    List<Rotation> rotations = in.list(MAX_ROTATIONS, Rotation::read);
    MalformedException.require(!rotations.isEmpty(), "a head has an empty chain of keys");
    return new KeyChain(rotations);
  }

  public Encoder write(Encoder out) {
    return isEmpty() ? out : out.i64(MARK).list(rotations, Rotation::write);
  }

  public boolean isEmpty() {
    return rotations.isEmpty();
  }

  public VerifyingKey authority(VerifyingKey first) {
    return isEmpty() ? first : rotations.getLast().authority();
  }

  /** The keys that the authority has had before its present one. */
  public List<VerifyingKey> replaced(VerifyingKey first) {
    return Stream.concat(Stream.of(first), rotations.stream().map(Rotation::authority))
        .filter(key -> !key.equals(authority(first)))
        .toList();
  }

  /** Those of the replaced keys that the authority had before its last recovery. */
  public List<VerifyingKey> recovered(VerifyingKey first) {
    int count = rotations.size();
    while (count > 0 && !rotations.get(count - 1).byRecovery()) {
      count--;
    }
    return upTo(count).replaced(first);
  }

  public @Nullable VerifyingKey recovery() {
    return isEmpty() ? null : rotations.getLast().recovery();
  }

  public KeyChain with(Rotation next) {
    return new KeyChain(Stream.concat(rotations.stream(), Stream.of(next)).toList());
  }

  /** The rotation to these keys that would come next. */
  public Rotation sign(
      Hash cluster, SigningKey signer, VerifyingKey authority, @Nullable VerifyingKey recovery) {
    boolean byRecovery = signer.verifyingKey().equals(recovery());
    return new Rotation(
        authority,
        recovery,
        byRecovery,
        signer.sign(message(cluster, authority, recovery, byRecovery)));
  }

  /** Whether each rotation was signed by a key that had the right to. */
  public boolean holds(Hash cluster, VerifyingKey first) {
    for (int at = 0; at < rotations.size(); at++) {
      if (!upTo(at).allows(rotations.get(at), cluster, first)) {
        return false;
      }
    }
    return true;
  }

  public boolean startsWith(KeyChain other) {
    return sharedWith(other) == other.rotations.size();
  }

  /** Whether someone who knows this chain takes a head that has that one. */
  public boolean admits(KeyChain other) {
    return equals(other) || other.outranks(this);
  }

  public boolean outranks(KeyChain other) {
    int shared = sharedWith(other);
    return shared == other.rotations.size()
        ? rotations.size() > shared
        : recoveriesFrom(shared) > other.recoveriesFrom(shared);
  }

  /** Whether it outranks the other, and a recovery key has signed since they parted. */
  public boolean recoversFrom(KeyChain other) {
    return outranks(other)
        && rotations.stream().skip(sharedWith(other)).anyMatch(Rotation::byRecovery);
  }

  /** Only the recovery key of that time counts, since a thief may have named one of his own. */
  private long recoveriesFrom(int shared) {
    VerifyingKey trusted = upTo(shared).recovery();
    if (trusted == null) {
      return 0;
    }
    return rotations.stream().skip(shared).allMatch(one -> trusted.equals(one.recovery()))
        ? rotations.stream().skip(shared).filter(Rotation::byRecovery).count()
        : Long.MAX_VALUE;
  }

  private boolean allows(Rotation next, Hash cluster, VerifyingKey first) {
    VerifyingKey signer = next.byRecovery() ? recovery() : authority(first);
    boolean keepsRecovery = recovery() == null || Objects.equals(recovery(), next.recovery());
    return signer != null
        && (keepsRecovery || (next.byRecovery() && next.recovery() != null))
        && signer.verifies(
            message(cluster, next.authority(), next.recovery(), next.byRecovery()),
            next.signature());
  }

  private byte[] message(
      Hash cluster, VerifyingKey authority, @Nullable VerifyingKey recovery, boolean byRecovery) {
    Encoder out = Domain.ROTATION.begin(cluster).list(rotations, Rotation::write);
    authority.write(out);
    return out.optional(recovery, VerifyingKey::write).bool(byRecovery).toByteArray();
  }

  private KeyChain upTo(int count) {
    return new KeyChain(rotations.subList(0, count));
  }

  private int sharedWith(KeyChain other) {
    int shared = 0;
    while (shared < Math.min(rotations.size(), other.rotations.size())
        && rotations.get(shared).equals(other.rotations.get(shared))) {
      shared++;
    }
    return shared;
  }
}
