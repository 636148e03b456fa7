package muster.hub.read;

import java.util.Objects;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofLayout;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.prove.Claim;
import org.jspecify.annotations.Nullable;

/**
 * A proof that many answers may cite. It has no label: each answer works out its own.
 *
 * @param era the {@link Published#era} that it was built in
 */
public record SharedProof(Claim claim, long era, Moment builtAt, Choice choice)
    implements ReadPoint {
  /** Why the proof is of this frontier. */
  public enum Choice {
    /** It was the hub's newest. */
    NEWEST,
    /** The same, but it carries one reader's nonce, so other readers do not share it. */
    CHALLENGED,
    /** It has little that other hubs do not list, so that they can confirm one reader's answers. */
    LEAN,
    /** A caller named it. */
    NAMED,
    /** It is as far as the index has got, which is well short of the newest. */
    INDEXED
  }

  /** The hash alone will not do: with no witnesses, a current proof and a past one are alike. */
  record Name(Hash hash, boolean historical) {}

  boolean isNewerThan(SharedProof other) {
    long laterNanos = builtAt.monotonicNanos() - other.builtAt.monotonicNanos();
    return era == other.era ? laterNanos > 0 : era > other.era;
  }

  Name name() {
    return new Name(hash(), choice == Choice.NAMED);
  }

  /**
   * About how much more memory it keeps alive than another. Its entries take half of what its bytes
   * do.
   */
  long bytesBeside(@Nullable SharedProof other) {
    ProofLayout layout = Objects.requireNonNull(claim.proof().layout());
    long bytes = layout.bytesBeside(other == null ? null : other.claim.proof().layout());
    return 4096 + bytes * 3 / 2 + 28L * claim.reasons().silent().size();
  }

  Hash hash() {
    return claim.proof().hash();
  }

  @Override
  public Roster roster() {
    return claim.roster();
  }

  @Override
  public Frontier frontier() {
    return claim.proof().frontier();
  }
}
