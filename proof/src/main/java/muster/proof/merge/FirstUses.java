package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * The first record with each request id on one branch. That depends on no query and no frontier, so
 * all merges that read the branch share one of these. For doubts on a fork it also has the root
 * after each record.
 */
public final class FirstUses {
  record FirstUse(long position, Hash root, long digest) {
    RecordId idIn(long unit) {
      return new RecordId(unit, position, root);
    }
  }

  private final Map<String, FirstUse> byRequestId = new HashMap<>();
  private final List<Hash> roots = new ArrayList<>();

  /** Takes the branch's records in order, each with the log that it ends. */
  void note(FieldRecord record, Peaks after) {
    byRequestId.computeIfAbsent(
        record.requestId(),
        _ -> new FirstUse(after.size() - 1, after.root(), Retries.digest(record)));
  }

  /** Takes the log after each of the branch's records, in order and any number of times. */
  void noteRoot(Peaks after) {
    if (after.size() == roots.size() + 1) {
      roots.add(after.root());
    }
  }

  /** As far as they have been noted. */
  List<Hash> roots() {
    return roots;
  }

  /** Null unless one of the branch's first {@code size} records has that id. */
  @Nullable FirstUse of(String requestId, long size) {
    FirstUse first = byRequestId.get(requestId);
    return first != null && first.position() < size ? first : null;
  }
}
