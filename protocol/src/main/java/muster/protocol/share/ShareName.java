package muster.protocol.share;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.HexFormat;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;

/**
 * Names one coding of a file. Each kind has its own, so that to name a hash in a record of one kind
 * opens no file of another.
 *
 * @param kind the first eight bytes of the kind's hash, or for a protected record, of a hash of all
 *     that an order knows it by
 * @param epoch the one whose hubs fixed the shape of the coding
 * @param lineage tells that epoch from one of the same number on another branch of the roster
 */
public record ShareName(Hash hash, long kind, int epoch, long lineage)
    implements Comparable<ShareName> {
  public static final ShareName LEAST = before(Hash.ZERO);

  private static final Comparator<ShareName> ORDER =
      Comparator.comparing(ShareName::hash)
          .thenComparing(ShareName::kind, Long::compareUnsigned)
          .thenComparingInt(ShareName::epoch)
          .thenComparing(ShareName::lineage, Long::compareUnsigned);

  /** Sorts ahead of the names of that file. */
  public static ShareName before(Hash hash) {
    return new ShareName(hash, 0, 0, 0);
  }

  public static long tagOf(String kind) {
    return Hash.of(kind.getBytes(UTF_8)).w0();
  }

  /** A digest of the hubs and budgets of all epochs up to that one. */
  public static long lineageOf(Roster roster, int epoch) {
    Encoder out = new Encoder();
    for (int each = 0; each <= epoch; each++) {
      Quorum quorum = roster.quorum(each);
      out.varint(quorum.crashes())
          .varint(quorum.liars())
          .list(quorum.hubs(), (hub, to) -> roster.hubs().get(hub).key().write(to));
    }
    return Hash.of(out).w0();
  }

  /** Parses what {@link #text} gives. */
  public static ShareName parse(String text) {
    return new ShareName(
        Hash.fromHex(text.substring(0, 64)),
        HexFormat.fromHexDigitsToLong(text, 65, 81),
        HexFormat.fromHexDigits(text, 82, 90),
        HexFormat.fromHexDigitsToLong(text, 91, 107));
  }

  public static ShareName read(Decoder in) {
    return new ShareName(Hash.read(in), in.i64(), in.count(Integer.MAX_VALUE), in.i64());
  }

  public void write(Encoder out) {
    out.hash(hash).i64(kind).varint(epoch).i64(lineage);
  }

  /** Whether the roster has the very hubs that it was coded for, and so says who keeps it. */
  public boolean isOn(Roster roster) {
    return epoch <= roster.quorum().epoch() && lineage == lineageOf(roster, epoch);
  }

  /** Whether both name codings of one file for one kind. */
  public boolean hasFileOf(ShareName other) {
    return hash.equals(other.hash) && kind == other.kind;
  }

  /** Texts sort as names do. */
  public String text() {
    return "%s-%016x-%08x-%016x".formatted(hash.hex(), kind, epoch, lineage);
  }

  @Override
  public int compareTo(ShareName other) {
    return ORDER.compare(this, other);
  }
}
