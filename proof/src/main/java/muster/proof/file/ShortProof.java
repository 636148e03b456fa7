package muster.proof.file;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Answers for which {@code b + 1} hubs sign, each having checked that their frontier is current. It
 * has version 2 if its claim has {@link ShortFacts}, and otherwise version 1.
 *
 * @param hubs null if it was made for a reader that has the whole roster
 * @param frontier for an audit. It is the only part that grows with the units.
 * @param signatures in order of hub
 */
public record ShortProof(
    @Nullable HubRoster hubs,
    ShortWitnesses witnesses,
    ShortClaim claim,
    @Nullable SizedFrontier frontier,
    ShortReads reads,
    List<Confirmation> signatures)
    implements ProvedAnswers {
  public static final int MAX_BYTES = 64 << 20;
  public static final int MAGIC_BYTES = 8;
  private static final byte[] MAGIC = "MUSTERSP".getBytes(StandardCharsets.US_ASCII);

  /** Whether a file that starts so is meant to be one. */
  public static boolean startsWith(byte[] bytes) {
    return Arrays.equals(Arrays.copyOf(bytes, MAGIC_BYTES), MAGIC);
  }

  public static ShortProof fromBytes(byte[] bytes) {
    MalformedException.require(bytes.length <= MAX_BYTES, "a short proof may be at most 64 MiB");
    return Decoder.whole(bytes, ShortProof::read);
  }

  public static ShortProof read(Decoder in) {
    MalformedException.require(startsWith(in.raw(MAGIC_BYTES)), "this is not a short proof");
    int version = in.u8();
    MalformedException.require(
        version == 1 || version == 2,
        "the short proof has format version " + version + ", and this program reads 1 and 2");
    return version == 1
        ? new ShortProof(
            HubRoster.read(in),
            ShortWitnesses.readFirstVersion(in),
            ShortClaim.read(in, false),
            null,
            ShortReads.of(
                Answers.readQueries(in),
                in.list(ProofFile.MAX_READS, _ -> Bytes.read(in, MAX_BYTES))),
            in.list(Roster.MAX_HUBS, Confirmation::read))
        : new ShortProof(
            in.optional(HubRoster::read),
            ShortWitnesses.read(in),
            ShortClaim.read(in, true),
            in.optional(SizedFrontier::read),
            ShortReads.read(in),
            in.list(Roster.MAX_HUBS, Confirmation::read));
  }

  @Override
  public void write(Encoder out) {
    if (claim.facts() == null) {
      Objects.requireNonNull(hubs).write(out.raw(MAGIC).u8(1));
      witnesses.writeFirstVersion(out);
      claim.write(out);
      out.list(queries(), Bytes::write).list(answers(), Bytes::write);
    } else {
      witnesses.write(out.raw(MAGIC).u8(2).optional(hubs, HubRoster::write));
      claim.write(out);
      reads.write(out.optional(frontier, SizedFrontier::write));
    }
    out.list(signatures, Confirmation::write);
  }

  public byte[] toBytes() {
    Encoder out = new Encoder();
    write(out);
    return out.toByteArray();
  }

  @Override
  public Hash stateRoot() {
    return claim.stateRoot();
  }

  @Override
  public List<Bytes> queries() {
    return reads.queries();
  }

  @Override
  public List<Bytes> answers() {
    return reads.answers();
  }

  /** What its signers signed. {@code hubsRoot} is {@link HubRoster#rootOf} their roster. */
  public Hash digest(Hash hubsRoot) {
    return claim.facts() == null
        ? claim.digest(hubsRoot, Answers.hashing(queries(), answers()))
        : claim.digest(reads.count(), reads.root());
  }

  /** Throws {@link MalformedException} for version 1. */
  public ShortFacts facts() {
    ShortFacts facts = claim.facts();
    if (facts == null) {
      throw new MalformedException("a short proof of version 1 does not name its roster");
    }
    return facts;
  }

  /** The roster that it names, if one of these branches starts with that. */
  public @Nullable Roster rosterAmong(List<Roster> branches) {
    Entry named = facts().roster();
    return branches.stream()
        .filter(branch -> branch.hasPrefix(named))
        .findFirst()
        .map(branch -> branch.at(named.size()))
        .orElse(null);
  }

  /** The cluster that it says it is of. */
  public Hash cluster() {
    if (hubs == null || hubs.records().isEmpty()) {
      throw new MalformedException("it does not name its cluster");
    }
    return hubs.records().getFirst().record().leafHash();
  }

  /** All but its answers, and so no longer valid. */
  public ShortProof withoutAnswers() {
    return new ShortProof(
        hubs, witnesses, claim, frontier, ShortReads.of(List.of(), List.of()), signatures);
  }

  /** A proof of only some answers, under the same signatures. It must have version 2. */
  public ShortProof only(Predicate<Bytes> wantedQueries) {
    return new ShortProof(hubs, witnesses, claim, frontier, reads.only(wantedQueries), signatures);
  }
}
