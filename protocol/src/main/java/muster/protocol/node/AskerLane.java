package muster.protocol.node;

import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.merge.Query;
import muster.protocol.wire.ConfirmMessage.Confirm;

/**
 * One hub's requests of one sort. A decision asks only about single keys and request ids, so it
 * never shares a lane with a query that may read a whole kind.
 *
 * @param scans whether they read ranges of keys or of a log
 */
public record AskerLane(int hub, boolean scans) {
  public static AskerLane of(int hub, Confirm asked) {
    try {
      return new AskerLane(hub, anyScans(asked.queries()));
    } catch (IllegalArgumentException _) {
      // It is declined when its turn comes.
      return new AskerLane(hub, true);
    }
  }

  /** Throws {@link IllegalArgumentException} if one does not parse. */
  public static boolean anyScans(List<Bytes> queries) {
    return queries.stream().anyMatch(query -> isScan(Query.decode(query.toArray())));
  }

  private static boolean isScan(Query query) {
    var keys = query.keys();
    return !(query instanceof Query.Requested) && (keys == null || !keys.exact());
  }
}
