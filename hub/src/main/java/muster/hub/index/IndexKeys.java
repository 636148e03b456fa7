package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.BatchName;
import muster.proof.merge.Keys;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the index. A <i>spot</i> is a record's {@link Strand} and position. Epochs and
 * positions are inverted, so that the newest sorts first.
 *
 * <pre>
 * a fold series         the series is a spelling of that kind and key; left out if it is plain ASCII
 * b series spot         a {@link NotedStart}
 * c series epoch        a {@link PostingChunk}: the postings of the series that were indexed in that epoch
 * d series spot strand  that strand has a different record with the same request id, and holds its
 *                       position; or, with no strand, the batch that starts here may come to a doubt
 * e series batch spot   a later record of an import or undo than its start; holds its row
 * f series epoch        a {@link Fold} of all chunks of the series up to and with that epoch
 * g series spot         a {@link NotedSubtraction} whose unit has another there under its ref
 * l series strand last  part of a {@link SortedPostings}; here the position is not inverted
 * o unit id-prefix spot a take of Muster 0.2, whose request id would start with that
 * p                     {@link IndexProgress}
 * r unit request-id     the spot and digest of its first use on each branch
 * r roster batch series the first unit to add such a batch; one key for its content, one for its name
 * r roster ref series   a unit's first subtraction there under a ref
 * r roster carry unit   a branch of the unit starts with a carry
 * s record-id spot      the record at the spot supersedes that id; holds its series
 * s record-id own-spot  the record restates another; holds the start of that one's keys
 * t series              the series is a {@code set}; with these, a scan passes over all others
 * x series spot strand  that strand has the same request id at a lower id; holds a {@link Rival}
 * </pre>
 */
final class IndexKeys {
  private static final byte SPELLING = 'a';
  private static final byte BATCH_START = 'b';
  private static final byte CHUNK = 'c';
  private static final byte DOUBT = 'd';
  private static final byte LATER_ROW = 'e';
  private static final byte FOLD = 'f';
  private static final byte RETAKE = 'g';
  private static final byte LISTING = 'l';
  private static final byte OLD_TAKE = 'o';
  private static final byte PROGRESS = 'p';
  private static final byte REQUEST = 'r';
  private static final byte SUPERSEDED = 's';
  private static final byte SET = 't';
  private static final byte RIVAL = 'x';

  private IndexKeys() {}

  /** What the chunk keys of a series start with. These sort as the series do. */
  static byte[] series(Series series) {
    Encoder out = new Encoder(64).u8(CHUNK);
    text(text(out, series.kind()).u8(0), series.key()).u8(0);
    return out.u8(series.op().code()).toByteArray();
  }

  /** What the chunk keys of all keys of a kind with a prefix start with. */
  static byte[] prefix(Keys keys) {
    return text(text(new Encoder().u8(CHUNK), keys.kind()).u8(0), keys.text()).toByteArray();
  }

  /** What every chunk key starts with. */
  static byte[] allSeries() {
    return new byte[] {CHUNK};
  }

  /** Sorts after the chunks of the kind that this key starts with, and before any of the next. */
  static byte[] pastKind(byte[] key) {
    return pastSeries(Arrays.copyOf(key, kindEnd(key) + 1));
  }

  static String kindBefore(byte[] pastKind) {
    return text(pastKind, 1, pastKind.length - 1);
  }

  /** The key that marks a series as a {@code set}. These sort as the series do. */
  static byte[] setMark(byte[] series) {
    return retagged(series, SET);
  }

  /** Null if the key is no mark. */
  static byte @Nullable [] seriesOfSetMark(byte @Nullable [] key) {
    return key != null && key[0] == SET ? retagged(key, CHUNK) : null;
  }

  static byte[] seriesOfChunk(byte[] chunkKey) {
    return Arrays.copyOf(chunkKey, chunkKey.length - Long.BYTES);
  }

  static Series parse(byte[] series) {
    int kindEnd = kindEnd(series);
    return new Series(
        text(series, 1, kindEnd), text(series, kindEnd + 1, series.length - 2), opOf(series));
  }

  /** Sorts after every chunk of a series, and before any of the next. */
  static byte[] pastSeries(byte[] series) {
    byte[] past = series.clone();
    past[past.length - 1]++;
    return past;
  }

  static Op opOf(byte[] series) {
    return Op.fromCode(series[series.length - 1]);
  }

  /** What the fold keys of a series start with. */
  static byte[] folds(byte[] series) {
    return retagged(series, FOLD);
  }

  /** The key of the part of a listing that ends at this position of a strand. */
  static byte[] listing(byte[] series, int strand, long last) {
    return spot(retagged(series, LISTING), strand, ~last);
  }

  /** The last position in the listing with this key, or -1 if that is not of the same strand. */
  static long lastListed(byte @Nullable [] key, byte[] listing) {
    int end = listing.length - Long.BYTES;
    return key != null
            && key.length == listing.length
            && Arrays.equals(key, 0, end, listing, 0, end)
        ? ByteBuffer.wrap(key).getLong(end)
        : -1;
  }

  static byte[] epoch(byte[] prefix, long epoch) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(~epoch).array();
  }

  static long epochOf(byte[] key) {
    return ~ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  static byte[] spot(byte[] prefix, int strand, long position) {
    return ByteBuffer.allocate(prefix.length + Integer.BYTES + Long.BYTES)
        .put(prefix)
        .putInt(strand)
        .putLong(~position)
        .array();
  }

  static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  static int strandAfter(byte[] prefix, byte[] key) {
    return ByteBuffer.wrap(key).getInt(prefix.length);
  }

  static long positionAfter(byte[] prefix, byte[] key) {
    return ~ByteBuffer.wrap(key).getLong(prefix.length + Integer.BYTES);
  }

  static byte[] progress() {
    return new byte[] {PROGRESS};
  }

  static byte[] request(long unit, String requestId) {
    return new Encoder(64).u8(REQUEST).i64(unit).raw(requestId.getBytes(UTF_8)).toByteArray();
  }

  static byte[] oldTakes(long unit, String idPrefix) {
    return new Encoder(96).u8(OLD_TAKE).i64(unit).text(idPrefix).toByteArray();
  }

  /** What the keys of the starts of batches in a series start with. */
  static byte[] batchStarts(byte[] series) {
    return retagged(series, BATCH_START);
  }

  /** What the keys of the subtractions that share a ref in a series start with. */
  static byte[] retakes(byte[] series) {
    return retagged(series, RETAKE);
  }

  /** What the keys of the rows of a batch in a series start with, but for each strand's first. */
  static byte[] laterRows(byte[] series, BatchName batch) {
    Encoder out = new Encoder(96).raw(retagged(series, LATER_ROW));
    return out.bool(batch.role() == BatchName.Role.UNDO).text(batch.name()).toByteArray();
  }

  static byte[] batch(String name, byte[] series) {
    return new Encoder(96).raw(request(UnitId.ROSTER, name)).u8(0).raw(series).toByteArray();
  }

  /** What the keys of all spellings of a folded kind and key start with. */
  static byte[] spellings(String kind, String key) {
    return text(text(new Encoder(64).u8(SPELLING), kind).u8(0), key).u8(0).toByteArray();
  }

  static byte[] spelling(byte[] spellings, byte[] series) {
    return new Encoder(spellings.length + series.length).raw(spellings).raw(series).toByteArray();
  }

  static boolean isSpellings(byte[] key) {
    return key[0] == SPELLING;
  }

  /** What the doubt keys of a series, or of a {@link #prefix}, start with. */
  static byte[] doubts(byte[] series) {
    return retagged(series, DOUBT);
  }

  static byte[] seriesOfDoubt(byte[] doubtKey) {
    int length = doubtKey.length - Integer.BYTES - Long.BYTES - Integer.BYTES;
    return retagged(Arrays.copyOf(doubtKey, length), CHUNK);
  }

  static boolean isRequest(byte[] key) {
    return key[0] == REQUEST;
  }

  /** What the keys of the records that supersede this one start with. These sort as the ids do. */
  static byte[] superseded(RecordId id) {
    Encoder out = new Encoder(49).u8(SUPERSEDED);
    return out.i64(id.unit()).i64(id.position()).hash(id.root()).toByteArray();
  }

  /** The id that {@link #superseded} was given. */
  static RecordId supersededId(byte[] prefix) {
    Decoder in = new Decoder(prefix, 1, prefix.length - 1);
    return new RecordId(in.i64(), in.i64(), Hash.read(in));
  }

  static boolean isSuperseded(byte[] key) {
    return key[0] == SUPERSEDED;
  }

  /** What the rival keys of a series start with. */
  static byte[] rivals(byte[] series) {
    return retagged(series, RIVAL);
  }

  static byte[] rival(byte[] spot, int winnerStrand) {
    return ByteBuffer.allocate(spot.length + Integer.BYTES).put(spot).putInt(winnerStrand).array();
  }

  static int winnerStrandOf(byte[] rivalKey) {
    return ByteBuffer.wrap(rivalKey).getInt(rivalKey.length - Integer.BYTES);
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
