package muster.hub.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.io.disk.SlotWiper;
import muster.proof.crypto.Hash;
import muster.proof.roster.Erasures;
import org.jspecify.annotations.Nullable;

/**
 * Carries out orders to erase, a segment at a step. Nothing on the disk says that an order is done:
 * each start goes through all of them, so a disk from any backup ends up wiped.
 */
final class KeyWipe {
  /** No write after the mark has a key that the orders cover. */
  private record Task(Erasures orders, long mark) {}

  private final Parts parts;
  private final Durable durable;
  private volatile Task wanted = new Task(Erasures.NONE, 0);
  private volatile Task done = wanted;
  private @Nullable Task running;
  private long address;

  KeyWipe(Parts parts, Durable durable) {
    this.parts = parts;
    this.durable = durable;
  }

  void want(Erasures orders, long mark) {
    wanted = new Task(orders, mark);
  }

  Erasures done() {
    return done.orders;
  }

  /** Says whether there was a step to take. One that throws is taken again. */
  synchronized boolean step() throws IOException {
    Durable.Point synced = durable.point();
    Task task = running == null ? wanted : running;
    if (task.equals(done) || synced.mark() < task.mark) {
      return false;
    }
    running = task;
    long end = Math.min(synced.address(), parts.segments.nextStart(address, synced.address()));
    if (parts.segments.bytesWithin(address, end) > 0) {
      wipeSegment(task.orders, address, end);
    }
    if (end == synced.address()) {
      SlotWiper.finish(parts.disk);
      done = task;
      running = null;
    }
    address = running == null ? 0 : end;
    return true;
  }

  private void wipeSegment(Erasures orders, long start, long end) throws IOException {
    String name = SegmentFiles.nameOf(start);
    KeySummary known = KeySummary.load(parts.disk, name, parts.disk.stampOf(name));
    if (known != null && !known.mayHaveAnyOf(orders)) {
      return;
    }
    KeySummary left = KeySummary.empty();
    List<Long> offsets = new ArrayList<>();
    KeyFinder finder =
        new KeyFinder(
            parts,
            (record, slot) -> {
              if (orders.covers(record)) {
                offsets.add(slot - start);
              } else {
                left.add(record);
              }
            });
    boolean sound = finder.search(start, end);
    SlotWiper.wipe(parts.disk, name, offsets);
    Hash stamp = parts.disk.stampOf(name);
    // Good copies of damaged records, or a batch since, would bring keys that the summary lacks.
    if (sound && parts.segments.bytesWithin(start, Long.MAX_VALUE) <= end - start) {
      left.save(parts.disk, name, stamp);
    }
  }
}
