package muster.client.decision;

import java.io.IOException;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import muster.client.input.RefusedException;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Refs;
import muster.proof.merge.Series;
import muster.proof.merge.Trucks;

/** Stops a dispatcher who has lost a reply, and types the ref a little otherwise. */
final class Retry {
  /** Each take reads these again. One that is further back puts the sum in doubt instead. */
  private static final int LAST_RECORDS = 1_000;

  private final Terms terms;

  /** By their refs, the takes that the terms may repeat. */
  private final SequencedMap<String, Take> earlier = new LinkedHashMap<>();

  private String lastRef = "";

  private Retry(Terms terms) {
    this.terms = terms;
  }

  /** Throws if the unit has lately taken from one of those keys, under what may be that ref. */
  static void refuse(Terms terms, OwnKnowledge known) throws IOException {
    if (terms.takes().isEmpty()) {
      return;
    }
    Retry retry = new Retry(terms);
    known.visitLast(LAST_RECORDS, retry::note);
    Map.Entry<String, Take> one = retry.earlier.lastEntry();
    if (one != null) {
      throw new RefusedException(
          "%s may be %s, which has already taken from %s at this unit."
              .formatted(terms.ref(), one.getKey(), one.getValue().item().text()),
          "Nothing was written. If that is this truck, go by that decision. Give another truck a"
              + " ref with another number or other letters.");
    }
  }

  /** A decision's takes follow it. */
  private void note(FieldRecord record) {
    if (record.kind().equals(Decision.KIND)) {
      lastRef = record.key();
    } else if (record.kind().equals(Cancellation.KIND)) {
      earlier.remove(record.key());
    } else if (Trucks.isTake(record) && Take.subtractsFor(lastRef).test(record.requestId())) {
      terms.takes().stream()
          .filter(take -> take.item().sum().equals(Series.of(record)))
          .filter(take ->
              Refs.mayBeOne(
                  terms.ref(), take.amount(), lastRef, new BigInteger(record.valueText())))
          .forEach(take -> earlier.put(lastRef, take));
    }
  }
}
