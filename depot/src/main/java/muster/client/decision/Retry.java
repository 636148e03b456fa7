package muster.client.decision;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import muster.client.input.RefusedException;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Refs;
import muster.proof.merge.Series;
import muster.proof.merge.Trucks;

/** Stops a dispatcher who has lost a reply, and types the ref a little otherwise. */
final class Retry {
  /** Each take reads these again. One that is further back puts the sum in doubt instead. */
  private static final int LAST_RECORDS = 1_000;

  /** A take that the terms may repeat, with the position of its decision. */
  private record Earlier(String ref, long position, Item item) {}

  private final Terms terms;
  private final List<Earlier> earlier = new ArrayList<>();
  private String lastRef = "";
  private long lastPosition;

  private Retry(Terms terms) {
    this.terms = terms;
  }

  /** Throws if the unit has lately taken from one of those keys, under what may be that ref. */
  static void refuse(Terms terms, OwnKnowledge known, Dispatcher.HubOpener hub, Duration fresh)
      throws IOException {
    if (terms.takes().isEmpty()) {
      return;
    }
    Retry retry = new Retry(terms);
    known.visitLast(LAST_RECORDS, retry::note);
    for (Earlier one : retry.earlier.reversed()) {
      if (new Cancellation(known.log(), one.ref).hasEnded(one.position, hub, fresh)) {
        continue;
      }
      throw new RefusedException(
          "%s may be %s, which has already taken from %s at this unit."
              .formatted(terms.ref(), one.ref, one.item.text()),
          "Nothing was written. If that is this truck, go by that decision. Give another truck a"
              + " ref with another number or other letters.");
    }
  }

  /** A decision's takes follow it. */
  private void note(FieldRecord record, long position) {
    if (record.kind().equals(Decision.KIND)) {
      lastRef = record.key();
      // The parts of its proof have that kind and key too.
      lastPosition = Take.everyIdOf(lastRef).contains(record.requestId()) ? position : lastPosition;
    } else if (record.kind().equals(Cancellation.KIND)) {
      earlier.removeIf(one -> one.ref.equals(record.key()));
    } else if (Trucks.isTake(record) && Take.subtractsFor(lastRef).test(record.requestId())) {
      terms.takes().stream()
          .filter(take -> take.item().sum().equals(Series.of(record)))
          .filter(take ->
              Refs.mayBeOne(
                  terms.ref(), take.amount(), lastRef, new BigInteger(record.valueText())))
          .forEach(take -> earlier.add(new Earlier(lastRef, lastPosition, take.item())));
    }
  }
}
