package muster.hub.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import muster.client.read.ApiException;
import muster.client.read.RecordKeys;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.roster.Erasures;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * Reads records' keys from where the records lie. No index or cache is asked, so none can outlive
 * an order.
 */
public final class KeyReader {
  private final Holdings held;
  private final Erasures orders;

  public KeyReader(Holdings held) {
    this.held = held;
    this.orders = Erasures.onAny(held.rosterBranches());
  }

  /** Refuses all if one record is lacking, or is of a kind that is not allowed. */
  public List<RecordKeys.Said> keysOf(List<RecordId> ids, Predicate<String> allowedKind)
      throws ApiException {
    List<RecordKeys.Said> keys = new ArrayList<>();
    for (RecordId id : ids) {
      FieldRecord record = read(id);
      if (record == null || orders.isWithheld(record)) {
        throw new ApiException(
            503, "Record " + id + " cannot be read here just now. Try again, or ask another hub.");
      }
      if (!allowedKind.test(record.kind())) {
        throw new ApiException(
            403, "Record " + id + " is of a kind that this token does not read.");
      }
      keys.add(RecordKeys.Said.of(id, orders.covers(record) ? record.withRecordKey(null) : record));
    }
    return keys;
  }

  private @Nullable FieldRecord read(RecordId id) {
    try {
      return held.branches(id.unit()).stream()
          .filter(branch -> branch.holds(id.position() + 1, id.root()))
          .findFirst()
          .map(branch -> branch.read(id.position(), id.position() + 1, 1).getFirst())
          .orElse(null);
    } catch (DamagedException _) {
      return null;
    }
  }
}
