package muster.client.read;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;
import muster.proof.tree.Tiles;
import muster.proof.tree.TreeNodes;

/**
 * A record with the hashes before and after it in a log of {@code logSize}, which show on nobody's
 * word what its id names. A protected record travels without its key.
 */
public record ShownRecord(Peaks before, FieldRecord record, List<Hash> after, long logSize) {
  /** So many may be asked for at once. */
  public static final int MAX_ASKED = 256;

  /** An id, and its unit's entries in some frontier. */
  public record Sought(RecordId id, List<Entry> entries) {
    public static Sought read(Decoder in) {
      return new Sought(RecordId.read(in), in.list(Frontier.MAX_ENTRIES, Entry::read));
    }

    public void write(Encoder out) {
      id.write(out);
      out.list(entries, Entry::write);
    }
  }

  public static ShownRecord of(FieldRecord record, TreeNodes log, long position, long logSize) {
    return new ShownRecord(
        Peaks.of(log, position), record, Tiles.of(log, position + 1, logSize), logSize);
  }

  public static ShownRecord read(Decoder in) {
    return new ShownRecord(
        Peaks.read(in), FieldRecord.read(in), in.list(2 * Long.SIZE, Hash::read), in.varint());
  }

  public void write(Encoder out) {
    before.write(out);
    record.write(out);
    out.list(after, (hash, to) -> to.hash(hash)).varint(logSize);
  }

  /** Whether it has that id, and lies in one of those entries. */
  public boolean is(Sought sought) {
    RecordId id = sought.id;
    if (before.size() != id.position() || logSize <= id.position()) {
      return false;
    }
    Peaks with = before.append(record.leafHash());
    return with.root().equals(id.root())
        && after.size() == Tiles.count(with.size(), logSize)
        && sought.entries.contains(Entry.of(id.unit(), with.extend(logSize, after)));
  }
}
