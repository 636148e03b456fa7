package muster.client.outbox;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import muster.io.disk.Disk;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.RecordId;
import muster.proof.log.SheetVersion;
import muster.proof.log.UnitId;

/**
 * The ids and sheets' versions that confirm a guess of a protected value, each with what its copy
 * states instead, such as a {@link MaskedOrigin}. Apps and notes still hold them, so each record
 * that the unit writes is first passed through this table. Not thread-safe.
 */
public final class ReplacedIds {
  static final String FILE_NAME = "replaced-ids";

  /** A word of the old root, and the new id's unit, position and root. */
  private static final int ENTRY_WORDS = 7;

  private long[] words;
  private int size;

  private ReplacedIds(long[] words) {
    this.words = words;
    size = words.length / ENTRY_WORDS;
  }

  /** An outbox that has replaced nothing has an empty one. */
  public static ReplacedIds read(Disk disk) throws IOException {
    byte[] stored = disk.list().contains(FILE_NAME) ? disk.readAll(FILE_NAME) : new byte[0];
    long[] words = new long[stored.length / Long.BYTES];
    ByteBuffer.wrap(stored).asLongBuffer().get(words);
    return new ReplacedIds(words);
  }

  /** It only grows, so whoever keeps notes of the log can tell by this that they are stale. */
  public int size() {
    return size;
  }

  public void add(RecordId old, RecordId now) {
    if (words.length < (size + 1) * ENTRY_WORDS) {
      words = Arrays.copyOf(words, (size + size / 2 + 1) * ENTRY_WORDS);
    }
    Hash root = now.root();
    LongBuffer.wrap(words, size++ * ENTRY_WORDS, ENTRY_WORDS)
        .put(new long[] {old.root().w0(), now.unit(), now.position()})
        .put(new long[] {root.w0(), root.w1(), root.w2(), root.w3()});
  }

  public void add(Hash oldVersion, Hash now) {
    add(asId(oldVersion), asId(now));
  }

  /** What has replaced that id, or else the id itself. */
  public RecordId current(RecordId id) {
    for (int at = (size - 1) * ENTRY_WORDS; at >= 0; at -= ENTRY_WORDS) {
      if (words[at] == id.root().w0()) {
        Hash root = new Hash(words[at + 3], words[at + 4], words[at + 5], words[at + 6]);
        return new RecordId(words[at + 1], words[at + 2], root);
      }
    }
    return id;
  }

  /** Whether {@link #applyTo} could change it. */
  public static boolean namesOthers(FieldRecord record) {
    Details details = record.details();
    return !record.listedIds().isEmpty() || details.sheet() != null || details.count() != null;
  }

  /** The record with the current form of each id and version that it names. */
  public FieldRecord applyTo(FieldRecord record) {
    Details details = record.details();
    Count count = details.count();
    if (count != null) {
      details =
          details.withCount(
              new Count(count.covers(), count.names(), current(count.records()), count.checked()));
    }
    SheetVersion sheet = details.sheet();
    if (sheet != null) {
      List<Hash> follows = sheet.follows().stream().map(old -> current(asId(old)).root()).toList();
      details = details.withSheet(sheet.as(sheet.version(), follows));
    }
    return (details.equals(record.details()) ? record : record.with(details))
        .listing(current(record.listedIds()));
  }

  public void write(Disk disk) throws IOException {
    write(disk, FILE_NAME);
  }

  void write(Disk disk, String name) throws IOException {
    if (size > 0) {
      ByteBuffer bytes = ByteBuffer.allocate(size * ENTRY_WORDS * Long.BYTES);
      bytes.asLongBuffer().put(words, 0, size * ENTRY_WORDS);
      disk.replace(name, bytes.array());
    }
  }

  private List<RecordId> current(List<RecordId> ids) {
    return ids.stream().map(this::current).toList();
  }

  private static RecordId asId(Hash version) {
    return new RecordId(UnitId.ROSTER, 0, version);
  }
}
