package muster.cli.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;

/**
 * Sorts a unit's records into its branches, which a hub lists as one by position. A record's id has
 * the root just after it, so hashing shows which record it follows.
 */
final class Branches {
  /** The log up to a record, and whether a later record has taken its branch further. */
  private static final class Prefix {
    private final Peaks log;
    private final UnitBranch branch;
    private boolean extended;

    Prefix(Peaks log, UnitBranch branch) {
      this.log = log;
      this.branch = branch;
    }
  }

  private final NavigableMap<Long, List<Prefix>> bySize = new TreeMap<>();
  private final List<UnitBranch> all = new ArrayList<>();
  private UnitBranch ofLast = new UnitBranch(null, 0);
  private UnitBranch own = ofLast;

  Branches() {
    all.add(own);
    bySize.put(0L, List.of(new Prefix(Peaks.EMPTY, own)));
  }

  /** Takes a record after the one that it follows. Then {@link #ofLast} is its branch. */
  void add(FieldRecord record, RecordId id) throws IOException {
    for (Prefix before : bySize.getOrDefault(id.position(), List.of())) {
      Peaks after = before.log.append(record.leafHash());
      if (after.root().equals(id.root())) {
        ofLast = before.extended ? new UnitBranch(before.branch, id.position()) : before.branch;
        if (before.extended) {
          all.add(ofLast);
        }
        before.extended = true;
        bySize.computeIfAbsent(after.size(), _ -> new ArrayList<>()).add(new Prefix(after, ofLast));
        return;
      }
    }
    throw new IOException(
        "The hub lacks what comes before record %d of this unit. Nothing was written; ask another hub."
            .formatted(id.position()));
  }

  /** Frees the positions {@code [from, to)}, at which no more records will come. */
  void forget(long from, long to) {
    if (from < to) {
      bySize.subMap(from, to).clear();
    }
  }

  /** Says where this folder's log ends. */
  void endOwnAt(long size, Hash root) {
    bySize.getOrDefault(size, List.of()).stream()
        .filter(prefix -> prefix.log.root().equals(root))
        .forEach(prefix -> own = prefix.branch);
  }

  UnitBranch ofLast() {
    return ofLast;
  }

  /** The one that this folder writes to. */
  UnitBranch own() {
    return own;
  }

  List<UnitBranch> all() {
    return all;
  }
}
