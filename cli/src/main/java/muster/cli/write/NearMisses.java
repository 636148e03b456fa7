package muster.cli.write;

import java.io.IOException;
import java.text.Normalizer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import muster.cli.shell.Output;
import muster.client.input.TypedText;
import muster.client.outbox.KeptRecords;
import muster.client.read.KeyDoubt;
import muster.client.unit.UnitFolder;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/**
 * Tells a writer of a key that looks like another and is not the same. It knows only what the unit
 * wrote lately; readers are told of all, by the hubs.
 */
public final class NearMisses {
  private static final int REMEMBERED = 10_000;
  static final int MAX_WARNINGS = 10;
  private static final Pattern ODD_SPACE =
      Pattern.compile("^ | $|  |[\\p{Z}\\p{Cc}\\uFEFF\\u200B&&[^ ]]");

  private static final String STOPS = ".,;:";

  /** By folded kind and key, the spelling that came first. */
  private final Map<String, String> spellings = new LinkedHashMap<>();

  NearMisses() {}

  /** Starts from the last records of the unit's outbox. */
  public static NearMisses after(UnitFolder unit) throws IOException {
    NearMisses misses = new NearMisses();
    KeptRecords.visitLastFile(unit.disk(), (record, _) -> misses.check(record));
    return misses;
  }

  /** The first few warnings, by the index of their record. */
  public synchronized Map<Long, String> in(Iterable<FieldRecord> records) {
    Map<Long, String> warnings = new TreeMap<>();
    Iterator<FieldRecord> each = records.iterator();
    for (long index = 0; warnings.size() < MAX_WARNINGS && each.hasNext(); index++) {
      String warning = check(each.next());
      if (warning != null && !warnings.containsValue(warning)) {
        warnings.put(index, warning);
      }
    }
    return warnings;
  }

  /** Says them on standard error. */
  public void warn(Iterable<FieldRecord> records, Output output) {
    in(records).values().forEach(text -> output.progress("warning: " + text));
  }

  private @Nullable String check(FieldRecord record) {
    return record.op() == Op.SHEET ? null : check(record.kind(), record.key());
  }

  /** The warning for one key, or null. */
  @Nullable String check(String kind, String key) {
    String name = kind + ":" + key;
    String folded = Spelling.fold(kind) + " " + Spelling.fold(key);
    int end = folded.length();
    while (STOPS.indexOf(folded.charAt(end - 1)) >= 0) {
      end--;
    }
    String other = spellings.putIfAbsent(folded.substring(0, end), name);
    if (spellings.size() > REMEMBERED) {
      spellings.remove(spellings.keySet().iterator().next());
    }
    if (other != null) {
      return other.equals(name)
          ? null
          : "%s looks like %s, and is another key. Readers will %s."
              .formatted(
                  KeyDoubt.spelt(name),
                  KeyDoubt.spelt(other),
                  Spelling.fold(name).equals(Spelling.fold(other))
                      ? "have both in doubt"
                      : "not be told of that");
    }
    return (TypedText.isPrintableAscii(name) && key.indexOf(' ') < 0)
            || (Normalizer.isNormalized(name, Normalizer.Form.NFC)
                && !ODD_SPACE.matcher(key).find())
        ? null
        : KeyDoubt.spelt(name)
            + " has stray spacing or separate accents, so it is not the key that a person would type.";
  }
}
