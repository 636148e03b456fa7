package muster.client.read;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Sha256;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;

/**
 * Which records a follower of changes has been past. It names prefixes of logs and nothing of one
 * hub's own, so it holds at every hub and after any restart.
 *
 * @param cluster the first eight bytes of the cluster id, with a salt XORed into the last four. The
 *     salt keeps a unit from making two branches with one tag
 * @param nextOrdinal the log to look at first, so that each gets its turn when pages are full
 * @param logs by ordinal, a prefix for each branch that has been followed
 * @param unchecked whether it has moved at a hub that lacked some of what it had passed, and so
 *     could not tell how the new records bear on the counts in that
 */
public record FeedCursor(
    long cluster, int nextOrdinal, List<List<Prefix>> logs, boolean unchecked) {
  private static final int VERSION = 1;
  private static final SecureRandom SALTS = new SecureRandom();

  /**
   * The first {@code size} records of a branch. A tag of four bytes tells branches apart, and keeps
   * the cursor of a thousand units within a URL.
   */
  public record Prefix(long size, int tag) {}

  /** How this cursor names the first {@code size} records of a branch. */
  public Prefix prefix(Hash clusterId, long size, Hash root) {
    long salt = cluster ^ clusterId.w0();
    Hash salted = salt == 0 ? root : Sha256.begin().i64(salt).add(root).finish();
    return new Prefix(size, (int) (salted.w0() >>> Integer.SIZE));
  }

  /** Before every record. */
  public static FeedCursor start(Hash cluster) {
    return new FeedCursor(cluster.w0(), 1, List.of(), false);
  }

  /** Past exactly the records of a frontier. */
  public static FeedCursor at(Hash cluster, Frontier frontier) {
    return at(start(cluster), cluster, frontier);
  }

  /** This cursor, which is at that frontier, with a salt. A reader makes its first with none. */
  public FeedCursor salted(Hash clusterId, Frontier frontier) {
    if (cluster != clusterId.w0()) {
      return this;
    }
    return at(clusterId, frontier, newSalt());
  }

  /** Past exactly the records of a frontier, with a salt from {@link #newSalt}. */
  public static FeedCursor at(Hash cluster, Frontier frontier, long salt) {
    return at(new FeedCursor(cluster.w0() ^ salt, 1, List.of(), false), cluster, frontier);
  }

  public static long newSalt() {
    return SALTS.nextLong(1, 1L << Integer.SIZE);
  }

  private static FeedCursor at(FeedCursor start, Hash cluster, Frontier frontier) {
    List<List<Prefix>> logs = new ArrayList<>(frontier.entries().size());
    for (Entry entry : frontier.entries()) {
      int ordinal = UnitId.ordinal(entry.unit());
      MalformedException.require(
          ordinal >= 0 && ordinal <= Roster.MAX_UNITS, "a unit's id is out of range");
      while (logs.size() <= ordinal) {
        logs.add(List.of());
      }
      if (entry.size() > 0) {
        Prefix prefix = start.prefix(cluster, entry.size(), entry.root());
        List<Prefix> others = logs.get(ordinal);
        logs.set(
            ordinal,
            others.isEmpty()
                ? List.of(prefix)
                : Stream.concat(others.stream(), Stream.of(prefix)).toList());
      }
    }
    return new FeedCursor(start.cluster, 1, logs, false);
  }

  /** Throws {@link MalformedException} unless {@link #text} wrote it. */
  public static FeedCursor parse(String text) {
    try {
      return Decoder.whole(Base64.getUrlDecoder().decode(text.strip()), FeedCursor::read);
    } catch (IllegalArgumentException e) {
      throw new MalformedException("it is no cursor of changes, or has been cut short");
    }
  }

  public boolean belongsTo(Hash clusterId) {
    return (cluster ^ clusterId.w0()) >>> Integer.SIZE == 0;
  }

  public String text() {
    Encoder out = new Encoder(32 + 8 * logs.size());
    out.u8(VERSION).i64(cluster).varint(nextOrdinal).varint(logs.size());
    ByteBuffer tag = ByteBuffer.allocate(Integer.BYTES);
    for (List<Prefix> log : logs) {
      // Twice the size, plus one if another prefix follows; a lone zero for an empty log.
      for (int i = 0; i < log.size(); i++) {
        out.varint(2 * log.get(i).size() + (i + 1 < log.size() ? 1 : 0))
            .raw(tag.putInt(0, log.get(i).tag()).array());
      }
      if (log.isEmpty()) {
        out.varint(0);
      }
    }
    if (unchecked) {
      out.bool(true);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toByteArray());
  }

  private static FeedCursor read(Decoder in) {
    in.version(VERSION, "a cursor");
    return new FeedCursor(
        in.i64(),
        in.count(Roster.MAX_UNITS + 1),
        in.list(Roster.MAX_UNITS + 1, FeedCursor::readLog),
        in.remaining() > 0 && in.bool());
  }

  private static List<Prefix> readLog(Decoder in) {
    List<Prefix> log = new ArrayList<>(1);
    for (long number = in.varint(); number != 0; number = number % 2 == 0 ? 0 : in.varint()) {
      MalformedException.require(number > 1 && log.size() < Frontier.MAX_ENTRIES, "a bad prefix");
      log.add(new Prefix(number / 2, ByteBuffer.wrap(in.raw(Integer.BYTES)).getInt()));
    }
    return log;
  }
}
