package muster.proof.merge;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.scratch.ScratchTable;

/** Groups a sum's standing adds into deliveries, each with all its versions under any name. */
final class Deliveries {
  private final SeriesRecords sum;
  private final FrontierRecords records;

  /** A union-find forest: the address of an add that is nearer the root of each one's delivery. */
  private final ScratchTable parents;

  /** The adds of 0 whose unit has given the amount another name in this sum. */
  private final ScratchTable forwarding;

  Deliveries(SeriesRecords sum) {
    this.sum = sum;
    records = sum.frontier();
    parents = records.newTable();
    forwarding = records.newTable();
    sum.with(Report.Status.VOID).filter(one -> one.record().op() == Op.ADD).forEach(this::join);
  }

  boolean areOne(PlacedRecord add, PlacedRecord other) {
    return nodeOf(rootOf(add)).equals(nodeOf(rootOf(other)));
  }

  /** A test of whether some unit still tells of a counted add's delivery, but not by its name. */
  Predicate<PlacedRecord> disputed() {
    if (parents.isEmpty()) {
      return _ -> false;
    }
    ScratchTable ends = records.newTable();
    sum.standing()
        .filter(one -> isNamedAdd(one) && one.amount().signum() != 0)
        .forEach(one -> {
          Hash teller = tellerOf(one, "");
          ends.put(teller, Math.max(ends.get(teller), one.identity().position()));
        });
    ScratchTable told = records.newTable();
    ScratchTable tellers = records.newTable();
    sum.live()
        .filter(one -> isNamedAdd(one) && !forwarding.has(LookupKey.of(one.id())))
        .filter(one ->
            one.amount().signum() != 0 || one.identity().position() >= ends.get(tellerOf(one, "")))
        .forEach(one -> {
          for (String name : List.of("", one.details().name())) {
            String subject = subjectOf(one, name);
            if (told.add(tellerOf(one, name))) {
              tellers.put(LookupKey.of(subject), tellers.get(LookupKey.of(subject)) + 1);
            }
          }
        });
    return add ->
        isNamedAdd(add)
            && add.amount().signum() != 0
            && tellers.get(LookupKey.of(subjectOf(add, add.details().name())))
                < tellers.get(LookupKey.of(subjectOf(add, "")));
  }

  private Hash tellerOf(PlacedRecord add, String name) {
    return LookupKey.of(add.identity().unit(), subjectOf(add, name));
  }

  private String subjectOf(PlacedRecord add, String name) {
    return nodeOf(rootOf(add)).hex() + name;
  }

  private void join(PlacedRecord add) {
    Set<Long> renamers = new HashSet<>();
    successorsOf(add)
        .forEach(by -> {
          PlacedRecord root = rootOf(by);
          if (!areOne(add, root)) {
            parents.put(nodeOf(root), rootOf(add).address());
          }
          if (by.amount().signum() != 0 && Withdrawals.isRenamedBy(add.record(), by.record())) {
            renamers.add(by.identity().unit());
          }
        });
    successorsOf(add)
        .filter(by -> by.amount().signum() == 0 && renamers.contains(by.identity().unit()))
        .forEach(by -> forwarding.add(LookupKey.of(by.id())));
  }

  private Stream<PlacedRecord> successorsOf(PlacedRecord add) {
    return records.superseding(add).filter(by -> sum.removes(by) && isNamedAdd(by));
  }

  /** Halves the path on its way. */
  private PlacedRecord rootOf(PlacedRecord add) {
    PlacedRecord at = add;
    for (long parent; (parent = parents.get(nodeOf(at))) != 0; ) {
      long grandparent = parents.get(nodeOf(records.at(parent)));
      if (grandparent != 0) {
        parents.put(nodeOf(at), grandparent);
      }
      at = records.at(grandparent == 0 ? parent : grandparent);
    }
    return at;
  }

  private static Hash nodeOf(PlacedRecord add) {
    return isNamedAdd(add) && add.amount().signum() != 0
        ? LookupKey.ofLoad(add)
        : LookupKey.of(add.id());
  }

  private static boolean isNamedAdd(PlacedRecord record) {
    return record.record().op() == Op.ADD && !record.details().name().isEmpty();
  }
}
