package muster.proof.log;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/**
 * One record, backed by its encoded bytes: a header, then a body of value and blob. Immutable.
 *
 * <p>The value of an {@code add} or a {@code count} is a checked integer. Any other value is JSON
 * text as its author wrote it, which a reader must parse before trusting its shape.
 *
 * <p>A protected record may have its {@link RecordKey} beside it. That is no part of its encoding
 * or its equality, and only the methods that say so write it.
 */
public final class FieldRecord {
  private static final int MEBIBYTE = 1 << 20;

  /** A record may have 1 MiB, and a little more for the fields that a copy of it adds. */
  public static final int MAX_BYTES = MEBIBYTE + 64;

  public static final int MAX_KIND_BYTES = 128;
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_REQUEST_ID_BYTES = 256;
  public static final int MAX_SUPERSEDES = 4096;
  public static final int MAX_ADD_DIGITS = 100;

  /** What version 2 adds to a take or to a plain record. */
  private static final int ROLE_AND_END_BYTES = 3;

  private static final int KIND_START = 2;

  /** The record is the bytes {@code [start, end)} of it. */
  private final byte[] encoded;

  private final int start;
  private final int end;
  private final Op op;
  private final int keyStart;
  private final long timeMillis;
  private final int requestIdStart;
  private final List<RecordId> listedIds;
  private final Details details;
  private final int bodyStart;
  private final int blobStart;
  private final @Nullable RecordKey recordKey;
  private volatile @Nullable Hash leafHash;

  private FieldRecord(FieldRecord same, @Nullable RecordKey recordKey) {
    encoded = same.encoded;
    start = same.start;
    end = same.end;
    op = same.op;
    keyStart = same.keyStart;
    timeMillis = same.timeMillis;
    requestIdStart = same.requestIdStart;
    listedIds = same.listedIds;
    details = same.details;
    bodyStart = same.bodyStart;
    blobStart = same.blobStart;
    leafHash = same.leafHash;
    this.recordKey = recordKey;
  }

  private FieldRecord(byte[] encoded) {
    this(encoded, 0, encoded.length, false);
  }

  private FieldRecord(byte[] encoded, int start, int length, boolean withKey) {
    this.encoded = encoded;
    this.start = start;

    Decoder in = new Decoder(encoded, start, length);
    in.version(length > 0 && encoded[start] == 1 ? 1 : 2, "a record");
    op = Op.read(in);
    // Most records are only passed on and stored, so texts are made when they are asked for.
    in.skipText(MAX_KIND_BYTES);
    keyStart = in.position();
    in.skipText(MAX_KEY_BYTES);
    timeMillis = in.i64();
    requestIdStart = in.position();
    in.skipText(MAX_REQUEST_ID_BYTES);
    listedIds = in.list(MAX_SUPERSEDES, RecordId::read);
    details = version() == 1 ? Details.NONE : Details.read(in);
    details.requireFits(op, !listedIds.isEmpty());
    int slotBytes = withKey && details.protection() != null ? KeySlot.BYTES : 0;
    end = start + length - slotBytes;
    int limit = version() == 1 ? MEBIBYTE : MEBIBYTE + ROLE_AND_END_BYTES;
    MalformedException.require(
        end - start <= (details.origin() == null ? limit : MAX_BYTES),
        "a record may be at most 1 MiB");
    bodyStart = in.position();
    int valueStart = in.skip(in.count(MAX_BYTES));
    MalformedException.require(
        op.series() != Op.ADD || isInteger(encoded, valueStart, in.position()),
        "the value of an add must be a whole number of at most " + MAX_ADD_DIGITS + " digits");
    blobStart = in.skip(in.count(MAX_BYTES));
    recordKey = slotBytes == 0 ? null : requireOwn(KeySlot.read(in));
    in.end();
  }

  /**
   * Makes a version 1 record. An empty {@code requestId} or {@code blob} means none.
   *
   * @throws MalformedException naming the field that is past its limit
   */
  public static FieldRecord of(
      String kind,
      String key,
      Op op,
      long timeMillis,
      String requestId,
      List<RecordId> supersedes,
      byte[] value,
      byte[] blob) {
    return of(kind, key, op, timeMillis, requestId, supersedes, value, blob, null);
  }

  /** The same in version 2, unless {@code details} is null. */
  public static FieldRecord of(
      String kind,
      String key,
      Op op,
      long timeMillis,
      String requestId,
      List<RecordId> supersedes,
      byte[] value,
      byte[] blob,
      @Nullable Details details) {
    MalformedException.require(
        supersedes.size() <= MAX_SUPERSEDES,
        "a record may supersede at most " + MAX_SUPERSEDES + " others");
    Encoder out = new Encoder(128 + value.length + blob.length);
    out.u8(details == null ? 1 : 2).u8(op.code());
    out.bytes(utf8("kind", kind, MAX_KIND_BYTES)).bytes(utf8("key", key, MAX_KEY_BYTES));
    out.i64(timeMillis).bytes(utf8("id", requestId, MAX_REQUEST_ID_BYTES));
    out.list(supersedes, RecordId::write);
    if (details != null) {
      details.write(out);
    }
    return new FieldRecord(out.bytes(value).bytes(blob).toByteArray());
  }

  /** Parses what {@link #toArray} gives. */
  public static FieldRecord fromBytes(byte[] encoded) {
    return fromBytes(encoded, 0, encoded.length);
  }

  public static FieldRecord fromBytes(byte[] bytes, int offset, int length) {
    return new FieldRecord(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  /** Parses what {@link #copyWithKeyTo} gives. */
  public static FieldRecord fromBytesWithKey(byte[] bytes, int offset, int length) {
    return inPlaceWithKey(Arrays.copyOfRange(bytes, offset, offset + length), 0, length);
  }

  public static FieldRecord read(Decoder in) {
    return new FieldRecord(in.bytes(MAX_BYTES));
  }

  /**
   * The same with no copy. The record keeps all of the decoder's array in memory, so one that is to
   * live long must be {@link #detached}.
   */
  public static FieldRecord readInPlace(Decoder in) {
    int length = in.count(MAX_BYTES);
    return inPlace(in.source(), in.skip(length), length);
  }

  /** As {@link #fromBytes} with no copy. The bytes must not change while the record is in use. */
  public static FieldRecord inPlace(byte[] bytes, int offset, int length) {
    return new FieldRecord(bytes, offset, length, false);
  }

  /** The same for what {@link #copyWithKeyTo} gives. */
  public static FieldRecord inPlaceWithKey(byte[] bytes, int offset, int length) {
    return new FieldRecord(bytes, offset, length, true);
  }

  /** The same record in an array of its own. */
  public FieldRecord detached() {
    return encodedSize() == encoded.length
        ? this
        : new FieldRecord(toArray()).withRecordKey(recordKey);
  }

  /** Reads what {@link #writeWithKey} writes. */
  public static FieldRecord readWithKey(Decoder in) {
    return read(in).withKeyFrom(in);
  }

  /** This record with the key in the {@link KeySlot} that comes next, if it is protected. */
  public FieldRecord withKeyFrom(Decoder in) {
    return isProtected() ? withRecordKey(KeySlot.read(in)) : this;
  }

  /**
   * As {@link #write}, and then a {@link KeySlot} if it is protected. Whoever stores that must wipe
   * it on an order.
   */
  public void writeWithKey(Encoder out) {
    write(out);
    if (isProtected()) {
      out.raw(KeySlot.of(recordKey));
    }
  }

  /** Its {@link #encodedSize}, and that of its {@link KeySlot} if it is protected. */
  public int sizeWithKey() {
    return encodedSize() + (isProtected() ? KeySlot.BYTES : 0);
  }

  public boolean isProtected() {
    return details.protection() != null;
  }

  /** Null if it is plain or erased, or has come from where no keys are kept. */
  public @Nullable RecordKey recordKey() {
    return recordKey;
  }

  /**
   * The same record with its key beside it, or with none.
   *
   * @throws MalformedException if it is not the key that the header names
   */
  public FieldRecord withRecordKey(@Nullable RecordKey key) {
    return Objects.equals(key, recordKey) ? this : new FieldRecord(this, requireOwn(key));
  }

  private @Nullable RecordKey requireOwn(@Nullable RecordKey key) {
    RecordProtection protection = details.protection();
    MalformedException.require(
        key == null || (protection != null && protection.keyHash().equals(key.hash())),
        "a record has come with a key that is not its own");
    return key;
  }

  /** Writes {@link #encodedSize} as a varint, then the record. */
  public void write(Encoder out) {
    out.varint(encodedSize()).raw(encoded, start, encodedSize());
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(encoded, start, end);
  }

  /** What {@link #copyWithKeyTo} gives. */
  public byte[] toArrayWithKey() {
    byte[] bytes = new byte[sizeWithKey()];
    copyWithKeyTo(bytes, 0);
    return bytes;
  }

  /** Copies what {@link #toArray} gives, without allocating. */
  public void copyTo(byte[] target, int offset) {
    System.arraycopy(encoded, start, target, offset, encodedSize());
  }

  /** The same, and then a {@link KeySlot} if it is protected: {@link #sizeWithKey} bytes in all. */
  public void copyWithKeyTo(byte[] target, int offset) {
    copyTo(target, offset);
    if (isProtected()) {
      System.arraycopy(KeySlot.of(recordKey), 0, target, offset + encodedSize(), KeySlot.BYTES);
    }
  }

  public int encodedSize() {
    return end - start;
  }

  public int version() {
    return encoded[start];
  }

  /** {@link Details#NONE} in version 1. */
  public Details details() {
    return details;
  }

  /** Whether its request id can show that an import, a correction or a take wrote it. */
  public boolean hasSpelledId() {
    return version() == 1 || details.role() == RecordRole.FIRST_VERSION;
  }

  /** The same record in version 2, with other details. */
  public FieldRecord with(Details other) {
    return rewritten(supersedes(), other);
  }

  /**
   * The same record in version 1 or 2. In version 1 only its request id can show a take.
   *
   * @throws MalformedException if it needs version 2
   */
  public FieldRecord withVersion(int version) {
    if (version == version()) {
      return this;
    }
    if (version == 2) {
      return with(Details.NONE);
    }
    MalformedException.require(version == 1 && fitsVersion1(), "this record needs version 2");
    return rewritten(listedIds, null);
  }

  public boolean fitsVersion1() {
    return details.equals(Details.NONE) || details.equals(Details.NONE.withRole(RecordRole.TAKE));
  }

  /** A copy of this record, which has the id {@code original}. It counts only in its place. */
  public FieldRecord copyOf(RecordId original) {
    if (details.origin() != null) {
      return this;
    }
    Details copied = details.withOrigin(original);
    return with(version() == 1 ? copied.withRole(RecordRole.FIRST_VERSION) : copied);
  }

  public String kind() {
    return from(start + KIND_START).text(MAX_KIND_BYTES);
  }

  public String key() {
    return from(keyStart).text(MAX_KEY_BYTES);
  }

  /** Writes the bytes of its kind and then of its key, with {@code ending} after each. */
  public void writeNames(Encoder out, int ending) {
    Decoder in = from(start + KIND_START);
    for (int names = 0; names < 2; names++) {
      int length = in.count(MAX_KEY_BYTES);
      out.raw(encoded, in.skip(length), length).u8(ending);
    }
  }

  public Op op() {
    return op;
  }

  public long timeMillis() {
    return timeMillis;
  }

  /** Empty if the record has none. */
  public String requestId() {
    return encoded[requestIdStart] == 0 ? "" : from(requestIdStart).text(MAX_REQUEST_ID_BYTES);
  }

  /** The text by which a count includes it. Empty if it has neither. */
  public String nameOrRequestId() {
    return details().name().isEmpty() ? requestId() : details().name();
  }

  public List<RecordId> supersedes() {
    return RecordId.withoutTags(listedIds);
  }

  /** The encoded field: what it supersedes, and any {@linkplain RecordId#tag tags}. */
  public List<RecordId> listedIds() {
    return listedIds;
  }

  /** The same record with other {@link #listedIds}. */
  public FieldRecord listing(List<RecordId> ids) {
    return ids.equals(listedIds) ? this : rewritten(ids, version() == 1 ? null : details);
  }

  /**
   * The same record in version 2, with another value. That of a protected one is its clear part.
   */
  public FieldRecord withValue(byte[] other) {
    return of(kind(), key(), op, timeMillis, requestId(), listedIds, other, blob(), details)
        .withRecordKey(recordKey);
  }

  /** The same record in version 2, with another blob. */
  public FieldRecord withBlob(byte[] other) {
    return of(kind(), key(), op, timeMillis, requestId(), listedIds, value(), other, details)
        .withRecordKey(recordKey);
  }

  public byte[] value() {
    return from(bodyStart).bytes(MAX_BYTES);
  }

  public String valueText() {
    Decoder in = from(bodyStart);
    int length = in.count(MAX_BYTES);
    return new String(encoded, in.position(), length, StandardCharsets.UTF_8);
  }

  public byte[] blob() {
    return Arrays.copyOfRange(encoded, blobStart, end);
  }

  public int blobLength() {
    return end - blobStart;
  }

  public Hash blobHash() {
    return Hash.of(encoded, blobStart, blobLength());
  }

  /** The RFC 6962 leaf hash of the header followed by the hash of the body. */
  public Hash leafHash() {
    Hash leaf = leafHash;
    if (leaf == null) {
      Hash body = Hash.of(encoded, bodyStart, end - bodyStart);
      leaf = Sha256.begin().u8(0).add(encoded, start, bodyStart - start).add(body).finish();
      leafHash = leaf;
    }
    return leaf;
  }

  public static List<Hash> leafHashes(List<FieldRecord> records) {
    List<Hash> leaves = new ArrayList<>(records.size());
    for (FieldRecord record : records) {
      leaves.add(record.leafHash());
    }
    return leaves;
  }

  private FieldRecord rewritten(List<RecordId> ids, @Nullable Details other) {
    return of(kind(), key(), op, timeMillis, requestId(), ids, value(), blob(), other)
        .withRecordKey(other == null || other.protection() == null ? null : recordKey);
  }

  private Decoder from(int offset) {
    return new Decoder(encoded, offset, end - offset);
  }

  static byte[] utf8(String name, String text, int maxBytes) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (bytes.length > maxBytes) {
      throw new MalformedException(name + " may be at most " + maxBytes + " bytes");
    }
    // Encoding would turn half a surrogate pair into '?', and so merge two different keys.
    if (!new String(bytes, StandardCharsets.UTF_8).equals(text)) {
      throw new MalformedException(name + " is not valid Unicode text");
    }
    return bytes;
  }

  /** Whether the range is {@code 0} or matches {@code -?[1-9][0-9]*}, within the digit limit. */
  private static boolean isInteger(byte[] text, int from, int to) {
    int first = from < to && text[from] == '-' ? from + 1 : from;
    if (first == to || to - first > MAX_ADD_DIGITS || (text[first] == '0' && to - from > 1)) {
      return false;
    }
    for (int i = first; i < to; i++) {
      if (text[i] < '0' || text[i] > '9') {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FieldRecord that
        && Arrays.equals(encoded, start, end, that.encoded, that.start, that.end);
  }

  @Override
  public int hashCode() {
    return leafHash().hashCode();
  }

  @Override
  public String toString() {
    return "FieldRecord["
        + op.text()
        + " "
        + kind()
        + ":"
        + key()
        + ", "
        + encodedSize()
        + " bytes]";
  }
}
