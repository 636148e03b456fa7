package muster.proof.roster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeySlot;

/** Gathers the slots that some orders erase, and those that are of no more use to anyone. */
public final class SlotsToWipe implements KeySlot.Visitor {
  private final Erasures orders;
  private final Consumer<FieldRecord> spared;
  private final List<Long> offsets = new ArrayList<>();

  public SlotsToWipe(Erasures orders, Consumer<FieldRecord> spared) {
    this.orders = orders;
    this.spared = spared;
  }

  @Override
  public void found(FieldRecord record, long offset) {
    if (orders.covers(record)) {
      offsets.add(offset);
    } else {
      spared.accept(record);
    }
  }

  @Override
  public void ownerless(long offset) {
    offsets.add(offset);
  }

  public List<Long> offsetsFrom(long origin) {
    return offsets.stream().map(offset -> offset - origin).toList();
  }
}
