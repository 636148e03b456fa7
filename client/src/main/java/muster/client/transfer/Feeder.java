package muster.client.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import muster.client.read.HubClient;
import muster.client.read.Ingested;
import muster.proof.log.Run;
import muster.proof.log.UnitId;

/**
 * Gives runs to a hub in requests of a size that it takes, and adds up its answers. Any roster
 * among them must be fit to publish.
 */
public final class Feeder {
  /** {@link Run#byteSize} is an estimate. */
  private static final int BATCH_BYTES = Ingested.MAX_REQUEST_BYTES * 7 / 8;

  private final HubClient hub;
  private final List<Run> batch = new ArrayList<>();
  private final Map<String, Ingested.Refusal> refused = new LinkedHashMap<>();
  private long batchBytes;
  private long records;
  private long fresh;

  public Feeder(HubClient hub) {
    this.hub = hub;
  }

  public void add(Run run) throws IOException {
    // A hub knows a unit's key only once the roster that enrols it is on its disk.
    boolean rosterEnds =
        !batch.isEmpty() && batch.getLast().unit() == UnitId.ROSTER && run.unit() != UnitId.ROSTER;
    if (rosterEnds
        || batch.size() == Ingested.MAX_REQUEST_RUNS
        || batchBytes + run.byteSize() > BATCH_BYTES) {
      flush();
    }
    batch.add(run);
    batchBytes += run.byteSize();
    records += run.records().size();
  }

  /** How many it has been given. */
  public long records() {
    return records;
  }

  /** Sends what is left, and gives the totals, with one refusal at most for each log. */
  public Ingested finish() throws IOException {
    flush();
    return new Ingested(fresh, List.copyOf(refused.values()));
  }

  private void flush() throws IOException {
    if (batch.isEmpty()) {
      return;
    }
    Ingested answer = hub.ingestChecked(batch);
    fresh += answer.fresh();
    for (Ingested.Refusal refusal : answer.refused()) {
      refused.merge(
          refusal.unit(),
          refusal,
          (first, next) ->
              new Ingested.Refusal(first.unit(), first.records() + next.records(), first.reason()));
    }
    batch.clear();
    batchBytes = 0;
  }
}
