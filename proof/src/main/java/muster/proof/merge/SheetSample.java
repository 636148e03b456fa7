package muster.proof.merge;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * Marks of the rows of an imported sheet that have the lowest hashes (a bottom-k MinHash). An edit
 * leaves most of them, so each row has the sample as its blob, and any one sum shows that two
 * sheets are alike.
 *
 * @param plain whether it has nothing but keys and round amounts, which often agree by chance
 */
public record SheetSample(Set<Integer> marks, boolean plain) {
  private static final byte DETAILED = 1;
  private static final byte PLAIN = 2;
  private static final int MAX_MARKS = 16;

  /** Takes a sheet's rows in any order. */
  public static final class Builder {
    private final TreeSet<Long> lowest = new TreeSet<>();
    private boolean plain = true;

    public void add(Hash row, boolean isPlain) {
      plain &= isPlain;
      lowest.add(row.w0());
      if (lowest.size() > MAX_MARKS) {
        lowest.removeLast();
      }
    }

    public SheetSample build() {
      return new SheetSample(Set.copyOf(lowest.stream().map(Long::intValue).toList()), plain);
    }
  }

  /** Null unless the record is an import's row that has one. Those of Muster 0.2 have none. */
  static @Nullable SheetSample of(FieldRecord record) {
    BatchName batch = BatchName.of(record.op(), record.requestId());
    return batch != null && batch.role() == BatchName.Role.IMPORT ? decode(record.blob()) : null;
  }

  /** Null if the blob is no sample. */
  public static @Nullable SheetSample decode(byte[] blob) {
    if (blob.length % Integer.BYTES != 1
        || blob.length / Integer.BYTES > MAX_MARKS
        || (blob[0] != DETAILED && blob[0] != PLAIN)) {
      return null;
    }
    Set<Integer> marks = new HashSet<>();
    for (ByteBuffer in = ByteBuffer.wrap(blob).position(1); in.hasRemaining(); ) {
      marks.add(in.getInt());
    }
    return new SheetSample(Set.copyOf(marks), blob[0] == PLAIN);
  }

  public byte[] encode() {
    ByteBuffer out =
        ByteBuffer.allocate(1 + Integer.BYTES * marks.size()).put(plain ? PLAIN : DETAILED);
    marks.stream().sorted().forEach(out::putInt);
    return out.array();
  }

  /** For the content of each of these imports, those of the sheets that are like it. */
  static Map<String, Set<String>> alikeAmong(Collection<BatchStart> imports) {
    record Sheet(String content, SheetSample sample) {}
    Set<Sheet> sheets = new HashSet<>();
    Map<Integer, List<Sheet>> byMark = new HashMap<>();
    Map<String, Set<String>> alike = new HashMap<>();
    for (BatchStart rows : imports) {
      SheetSample sample = rows.sample();
      Sheet sheet = sample == null ? null : new Sheet(rows.batch().content(), sample);
      if (sheet == null || !sheets.add(sheet)) {
        continue;
      }
      for (int mark : sheet.sample.marks) {
        List<Sheet> sharing = byMark.computeIfAbsent(mark, _ -> new ArrayList<>());
        for (Sheet other : sharing) {
          if (sheet.sample.isLike(other.sample)) {
            alike.computeIfAbsent(sheet.content, _ -> new HashSet<>()).add(other.content);
            alike.computeIfAbsent(other.content, _ -> new HashSet<>()).add(sheet.content);
          }
        }
        sharing.add(sheet);
      }
    }
    return alike;
  }

  /** Whether at least half of the marks of each are in the other, and more if both are plain. */
  private boolean isLike(SheetSample other) {
    long shared = marks.stream().filter(other.marks::contains).count();
    return 2 * shared
        >= Math.max(marks.size(), other.marks.size()) + (plain && other.plain ? 1 : 0);
  }
}
