package muster.hub.index.format;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import muster.hub.index.format.Postings.Added;
import muster.hub.index.format.Postings.Assigned;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * Postings of one {@code set} or {@code add} series, reduced to one for each segment: its last,
 * with the sum of them all. Under {@code set} the one with the highest time is kept too. They may
 * come in any order. A fold is stored as postings, and so can be folded again.
 *
 * <p>Phones' reports are in no tally. A fold only notes which segments have any.
 */
public final class Fold {
  /** What the postings of one segment come to. A hot key has thousands, so none is copied. */
  public static final class Tally {
    private final int segment;
    private long position = -1;

    /** Those of the last {@code set} record, or of any in a sum. */
    private int traits;

    private long batch;
    private byte[] bytes = {};
    private int bodyStart;
    private int bodyEnd;

    /** The sum is this and {@link #carried}, which takes whatever might not fit here. */
    private long sum;

    private BigInteger carried = BigInteger.ZERO;
    private long count;

    private long newestMillis = Long.MIN_VALUE;
    private long newestPosition = Long.MAX_VALUE;
    private int newestTraits;
    private long newestBatch;

    /** Its body, once it is no longer the last. */
    private byte[] newestBody = {};

    private Tally(int segment) {
      this.segment = segment;
    }

    public int segment() {
      return segment;
    }

    public Group group() {
      return new Group(segment, traits, batch);
    }

    public long position() {
      return position;
    }

    /** The highest time of a {@code set} record. */
    public long newestMillis() {
      return newestMillis;
    }

    public Assigned assigned() {
      return Assigned.read(body());
    }

    public Added added() {
      return new Added(body().i64(), carried.add(BigInteger.valueOf(sum)), count);
    }

    private Decoder body() {
      return new Decoder(bytes, bodyStart, bodyEnd - bodyStart);
    }

    private void takeAsLast(Postings posting) {
      position = posting.position();
      bytes = posting.bytes();
      bodyStart = posting.bodyStart();
      bodyEnd = posting.bodyEnd();
    }

    /** Must come before {@link #takeAsLast}. */
    private void compareTime(Postings posting) {
      long millis = posting.body().i64();
      boolean last = posting.position() > position;
      if (millis > newestMillis
          || (millis == newestMillis && posting.position() < newestPosition)) {
        newestMillis = millis;
        newestPosition = posting.position();
        newestTraits = posting.traits();
        newestBatch = posting.batch();
        if (!last) {
          newestBody = Arrays.copyOfRange(posting.bytes(), posting.bodyStart(), posting.bodyEnd());
        }
      } else if (last && newestPosition == position) {
        newestBody = Arrays.copyOfRange(bytes, bodyStart, bodyEnd);
      }
    }

    /** Adds the body of an {@link Added}. */
    private void addUp(Postings posting) {
      byte[] source = posting.bytes();
      Decoder in = posting.body();
      in.skip(Long.BYTES);
      int length = in.count(in.remaining());
      int at = in.skip(length);
      if (length == 0 || length >= Long.BYTES || Math.abs(sum) >= MAX_PLAIN_SUM) {
        carried = carried.add(new BigInteger(source, at, length));
      } else {
        long amount = source[at];
        for (int i = 1; i < length; i++) {
          amount = amount << Byte.SIZE | (source[at + i] & 0xff);
        }
        sum += amount;
      }
      count += in.varint();
      traits |= posting.traits();
      batch = Math.max(batch, posting.batch());
    }
  }

  private record DeviceReport(Group group, long position) {}

  private static final long MAX_PLAIN_SUM = 1L << 62;

  private final boolean sums;
  private final IntObjectMap<Tally> bySegment = new IntObjectHashMap<>();

  /** The last report of a phone on each segment. */
  private final Map<Integer, DeviceReport> lastOfDevices = new HashMap<>();

  private int traitsOfSum;
  private boolean hasBatches;

  public Fold(Op op) {
    sums = op == Op.ADD;
  }

  public static boolean serves(Op op) {
    return op == Op.SET || op == Op.ADD;
  }

  public void add(Postings posting) {
    if (posting.repeat()) {
      return;
    }
    if (Trait.OF_DEVICE.in(posting.traits())) {
      lastOfDevices.merge(
          posting.segment(),
          new DeviceReport(posting.group(), posting.position()),
          (one, other) -> one.position > other.position ? one : other);
      return;
    }
    Tally tally = bySegment.get(posting.segment());
    if (tally == null) {
      tally = new Tally(posting.segment());
      bySegment.put(posting.segment(), tally);
    }
    if (sums) {
      tally.addUp(posting);
      traitsOfSum |= posting.traits();
      hasBatches |= posting.batch() != Group.NO_BATCH;
    } else {
      tally.compareTime(posting);
    }
    if (posting.position() > tally.position) {
      tally.takeAsLast(posting);
      if (!sums) {
        tally.traits = posting.traits();
        tally.batch = posting.batch();
      }
    }
  }

  /** Whether any record of a sum has that trait. */
  public boolean has(Trait trait) {
    return trait.in(traitsOfSum);
  }

  /** Whether any record of a sum is in a batch. */
  public boolean hasBatches() {
    return hasBatches;
  }

  /** In no order. */
  public Collection<Tally> tallies() {
    return bySegment.values();
  }

  public Set<Integer> segmentsWithDevices() {
    return lastOfDevices.keySet();
  }

  public IntObjectMap<Tally> bySegment() {
    return bySegment;
  }

  @Nullable Tally of(int segment) {
    return bySegment.get(segment);
  }

  public byte[] encode() {
    Encoder out = new Encoder();
    for (Tally tally : tallies()) {
      byte[] body =
          sums
              ? tally.added().write(new Encoder(32)).take()
              : Arrays.copyOfRange(tally.bytes, tally.bodyStart, tally.bodyEnd);
      Postings.write(out, tally.group(), tally.position, body);
      if (!sums && tally.newestPosition != tally.position) {
        Group group = new Group(tally.segment, tally.newestTraits, tally.newestBatch);
        Postings.write(out, group, tally.newestPosition, tally.newestBody);
      }
    }
    lastOfDevices
        .values()
        .forEach(last -> Postings.write(out, last.group, last.position, Postings.NO_BODY));
    return out.toByteArray();
  }
}
