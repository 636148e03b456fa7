package muster.hub.index.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import muster.proof.codec.Encoder;
import muster.proof.log.FieldRecord;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import muster.proof.merge.Series;
import muster.proof.merge.Trucks;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the index. Epochs are inverted, so that the newest sorts first. A <i>link</i> is the
 * segment and position of another record, and its value is a {@link RecordLink}.
 *
 * <pre>
 * a fold stem series    the series is a spelling of that kind and key; left out if it is just those
 * c series epoch        a {@link PostingChunk}: the postings of the series that were indexed in that epoch
 * d series              it has a take, a count or a batch, so it may be in doubt with no flag
 * e series cause        two records with one label could be in doubt for that cause
 * f series epoch          a {@link Fold} of all chunks of the series up to and with that epoch
 * h series              it is likely to have many flags; see {@code HeavySeries}
 * l series segment last  part of a {@code SortedPostings}
 * m series slot         a flag: others may bear on a record there, so readers must judge it
 * n label bool link       a record with a {@link FactLabel} that many have, a copy, or a count that includes it
 * o unit id-prefix link a take of Muster 0.2, whose request id would start with that
 * p                     {@code IndexProgress}
 * r unit request-id     the address and digest of its first use on each branch
 * r roster 0 label      its {@link LabelHolders}
 * r roster 1 segment b   the number of a {@link ImportBatch}
 * r roster 2 segment n   the batch with that number
 * r roster 3            {@code ExposedRecords}
 * r roster 4 kind mark  the first unit with a take under that {@link Trucks} mark
 * r roster 5 fold       the stamp of one of the {@code SavedTables}
 * s record-id link      a record that supersedes that id
 * t series              the series is a {@code set}; with these, a scan passes over all others
 * u series level index  a node of its {@code SubtotalTree}
 * v kind import link    a sheet record that replaces an import of version 1
 * w kind unit size link a count that covers an entry of that size; see {@code CoveredEntries}
 * x address link           a record of another branch with the same request id and a lower id
 * y kind mark bool link a take, or else a delivery, with that mark
 * z kind               two units have takes with one mark
 * </pre>
 */
public final class IndexKeys {
  private static final byte SPELLING = 'a';

  private static final byte CHUNK = 'c';

  private static final byte DOUBTFUL = 'd';
  private static final byte POSSIBLE = 'e';
  private static final byte FOLD = 'f';

  private static final byte HEAVY = 'h';
  private static final byte LISTING = 'l';
  private static final byte FLAG = 'm';
  private static final byte LABELLED = 'n';
  private static final byte OLD_TAKE = 'o';
  private static final byte PROGRESS = 'p';
  private static final byte REQUEST = 'r';
  private static final byte SUPERSEDED = 's';
  private static final byte SET = 't';
  private static final byte NODE = 'u';
  private static final byte REPLACED = 'v';
  private static final byte COVERED = 'w';
  private static final byte RIVAL = 'x';
  private static final byte TRUCK = 'y';
  private static final byte SHARED_REF = 'z';

  private IndexKeys() {}

  /** What the chunk keys of a series start with. These sort as the series do. */
  public static byte[] series(Series series) {
    Encoder out = new Encoder(64).u8(CHUNK);
    text(text(out, series.kind()).u8(0), series.key()).u8(0);
    return out.u8(series.op().code()).toByteArray();
  }

  /** The same for a record's series, with no text made. */
  public static byte[] series(FieldRecord record, Encoder scratch) {
    record.writeNames(scratch.clear().u8(CHUNK), 0xff);
    byte[] key = scratch.u8(record.op().series().code()).take();
    for (int i = 1; i < key.length - 1; i++) {
      key[i]++;
    }
    return key;
  }

  /** What the chunk keys of all keys of a kind with a prefix start with. */
  public static byte[] prefix(Keys keys) {
    return text(text(new Encoder().u8(CHUNK), keys.kind()).u8(0), keys.text()).toByteArray();
  }

  /** What every chunk key starts with. */
  public static byte[] allSeries() {
    return new byte[] {CHUNK};
  }

  /** Sorts after the chunks of the kind that this key starts with, and before any of the next. */
  public static byte[] pastKind(byte[] key) {
    return pastSeries(Arrays.copyOf(key, kindEnd(key) + 1));
  }

  public static String kindBefore(byte[] pastKind) {
    return text(pastKind, 1, pastKind.length - 1);
  }

  /** The key that lists a series as a {@code set}. These sort as the series do. */
  public static byte[] setKey(byte[] series) {
    return retagged(series, SET);
  }

  /** Null if the key is none of those. */
  public static byte @Nullable [] seriesOfSetKey(byte @Nullable [] key) {
    return key != null && key[0] == SET ? retagged(key, CHUNK) : null;
  }

  public static byte[] seriesOfChunk(byte[] chunkKey) {
    return Arrays.copyOf(chunkKey, chunkKey.length - Long.BYTES);
  }

  public static Series parse(byte[] series) {
    int kindEnd = kindEnd(series);
    return new Series(
        text(series, 1, kindEnd), text(series, kindEnd + 1, series.length - 2), opOf(series));
  }

  /** Sorts after every chunk of a series, and before any of the next. */
  public static byte[] pastSeries(byte[] series) {
    byte[] past = series.clone();
    past[past.length - 1]++;
    return past;
  }

  public static String kindOf(byte[] series) {
    return text(series, 1, kindEnd(series));
  }

  public static Op opOf(byte[] series) {
    return Op.fromCode(series[series.length - 1]);
  }

  /** What the fold keys of a series start with. */
  public static byte[] folds(byte[] series) {
    return retagged(series, FOLD);
  }

  /** The key of the part of a listing that ends at this position of a segment. */
  public static byte[] listing(byte[] series, int segment, long last) {
    return link(retagged(series, LISTING), segment, last);
  }

  /** The last position in the listing with this key, or -1 if that is not of the same segment. */
  public static long lastListed(byte @Nullable [] key, byte[] listing) {
    int end = listing.length - Long.BYTES;
    return key != null
            && key.length == listing.length
            && Arrays.equals(key, 0, end, listing, 0, end)
        ? ByteBuffer.wrap(key).getLong(end)
        : -1;
  }

  public static byte[] epoch(byte[] prefix, long epoch) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(~epoch).array();
  }

  public static long epochOf(byte[] key) {
    return ~ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  public static byte[] link(byte[] prefix, int segment, long position) {
    return ByteBuffer.allocate(prefix.length + Integer.BYTES + Long.BYTES)
        .put(prefix)
        .putInt(segment)
        .putLong(position)
        .array();
  }

  public static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  public static byte[] exposed() {
    return lookedUp(3).toByteArray();
  }

  public static byte[] tableStamp(String fold) {
    return lookedUp(5).text(fold).toByteArray();
  }

  public static byte[] progress() {
    return new byte[] {PROGRESS};
  }

  public static byte[] request(long unit, String requestId) {
    return new Encoder(64).u8(REQUEST).i64(unit).raw(requestId.getBytes(UTF_8)).toByteArray();
  }

  public static byte[] oldTakes(long unit, String idPrefix) {
    return new Encoder(96).u8(OLD_TAKE).i64(unit).text(idPrefix).toByteArray();
  }

  public static byte[] node(byte[] series, int level, long index) {
    return link(retagged(series, NODE), level, index);
  }

  /** Takes the flags of records that were superseded before the hub had them. */
  public static byte[] unknownSeries() {
    return new byte[] {CHUNK, 0, 0, (byte) 0xff};
  }

  /** What the flags of a series start with. These sort as the ids do. */
  public static byte[] flags(byte[] series) {
    return retagged(series, FLAG);
  }

  public static byte[] flag(byte[] series, Slot slot) {
    return new Encoder(series.length + 16)
        .raw(flags(series))
        .i64(slot.unit())
        .i64(slot.position())
        .toByteArray();
  }

  public static byte[] labelled(FactLabel label) {
    return new Encoder(96).u8(LABELLED).raw(label.bytes().toArray()).toByteArray();
  }

  public static byte[] labelled(FactLabel label, boolean includers) {
    return new Encoder(96).raw(labelled(label)).bool(includers).toByteArray();
  }

  /** Above every key of that label. */
  public static byte[] pastLabelled(FactLabel label) {
    return new Encoder(96).raw(labelled(label)).u8(2).toByteArray();
  }

  public static byte[] heavy(byte[] series) {
    return retagged(series, HEAVY);
  }

  /** Null if the key is no such note. */
  public static byte @Nullable [] seriesOfHeavy(byte @Nullable [] key) {
    return key != null && key[0] == HEAVY ? retagged(key, CHUNK) : null;
  }

  public static byte[] possible(byte[] series, Cause cause) {
    return new Encoder().raw(retagged(series, POSSIBLE)).text(cause.text()).toByteArray();
  }

  /** In place of a sum, for a second flag on each record of it that is superseded. */
  public static byte[] supersededIn(byte[] sum) {
    Series series = parse(sum);
    // No series has this op, since a count is in its key's sum.
    return series(new Series(series.kind(), series.key(), Op.COUNT));
  }

  public static byte[] doubtful(byte[] series) {
    return retagged(series, DOUBTFUL);
  }

  public static byte[] holders(FactLabel label) {
    return lookedUp(0).raw(label.bytes().toArray()).toByteArray();
  }

  public static byte[] numberOf(int segment, ImportBatch batch) {
    return lookedUp(1).varint(segment).raw(batch.encode()).toByteArray();
  }

  public static byte[] batch(int segment, long number) {
    return lookedUp(2).varint(segment).varint(number).toByteArray();
  }

  public static byte[] replacers(String kind, OldImport old) {
    return new Encoder().u8(REPLACED).text(kind).i64(old.unit()).text(old.name()).toByteArray();
  }

  public static byte[] truck(String kind, String mark, boolean takes) {
    return new Encoder(64).u8(TRUCK).text(kind).text(mark).bool(takes).toByteArray();
  }

  public static byte[] firstDispatcher(String kind, String mark) {
    return lookedUp(4).text(kind).text(mark).toByteArray();
  }

  public static byte[] sharedRef(String kind) {
    return new Encoder().u8(SHARED_REF).text(kind).toByteArray();
  }

  public static byte[] allCovered() {
    return new byte[] {COVERED};
  }

  /** What those keys start with for the kind that this key starts with. */
  public static byte[] coveredOfKind(byte[] key) {
    return retagged(Arrays.copyOf(key, kindEnd(key) + 1), COVERED);
  }

  public static byte[] covered(byte[] ofKind, long unit, long size) {
    return new Encoder(ofKind.length + 16).raw(ofKind).i64(unit).i64(size).toByteArray();
  }

  /** What the keys of all spellings of a kind's fold and a key's stem start with. */
  public static byte[] spellings(String kind, String key) {
    return text(text(new Encoder(64).u8(SPELLING), kind).u8(0), key).u8(0).toByteArray();
  }

  public static byte[] spelling(byte[] spellings, byte[] series) {
    return new Encoder(spellings.length + series.length).raw(spellings).raw(series).toByteArray();
  }

  public static boolean isSpellings(byte[] key) {
    return key[0] == SPELLING;
  }

  /** Whether the key is only ever looked up, and has one value. */
  public static boolean isRequest(byte[] key) {
    return key[0] == REQUEST;
  }

  /** What the keys of the records that supersede this one start with. These sort as the ids do. */
  public static byte[] superseded(RecordId id) {
    Encoder out = new Encoder(49).u8(SUPERSEDED);
    return out.i64(id.unit()).i64(id.position()).hash(id.root()).toByteArray();
  }

  /** What those keys start with for all ids at a slot. */
  public static byte[] superseded(Slot slot) {
    return new Encoder(17).u8(SUPERSEDED).i64(slot.unit()).i64(slot.position()).toByteArray();
  }

  public static byte[] rivals(RecordAddress loser) {
    return link(new byte[] {RIVAL}, loser.segment(), loser.position());
  }

  /** The roster has no request ids, so its place serves for other values. */
  private static Encoder lookedUp(int type) {
    return new Encoder(96).u8(REQUEST).i64(UnitId.ROSTER).u8(type);
  }

  private static int kindEnd(byte[] series) {
    int end = 1;
    while (series[end] != 0) {
      end++;
    }
    return end;
  }

  private static byte[] retagged(byte[] series, byte tag) {
    byte[] prefix = series.clone();
    prefix[0] = tag;
    return prefix;
  }

  /** UTF-8 has no byte 255, so adding one to each keeps the order and frees 0 to end the text. */
  private static Encoder text(Encoder out, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    for (int i = 0; i < bytes.length; i++) {
      bytes[i]++;
    }
    return out.raw(bytes);
  }

  private static String text(byte[] key, int from, int to) {
    byte[] bytes = Arrays.copyOfRange(key, from, to);
    for (int i = 0; i < bytes.length; i++) {
      bytes[i]--;
    }
    return new String(bytes, UTF_8);
  }
}
