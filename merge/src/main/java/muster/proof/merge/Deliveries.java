package muster.proof.merge;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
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

  /** The adds of 0 whose writer has given the amount another name in this sum. */
  private final ScratchTable forwarding;

  Deliveries(SeriesRecords sum) {
    this.sum = sum;
    records = sum.frontier();
    parents = records.newTable();
    forwarding = records.newTable();
    sum.with(Report.Status.VOID)
        .filter(one -> one.record().op() == Op.ADD)
        .forEach(this::joinSuccessors);
    joinReadings();
  }

  boolean areOne(PlacedRecord add, PlacedRecord other) {
    return nodeOf(rootOf(add)).equals(nodeOf(rootOf(other)));
  }

  /** A test of whether some writer still tells of a counted add's delivery, but not by its name. */
  Predicate<PlacedRecord> disputed() {
    if (parents.isEmpty()) {
      return _ -> false;
    }
    ScratchTable ends = records.newTable();
    sum.standing()
        .filter(Deliveries::isAmount)
        .forEach(one -> {
          Hash teller = tellerOf(one, "");
          ends.put(teller, Math.max(ends.get(teller), one.identity().position()));
        });
    ScratchTable entered = records.newTable();
    sum.live()
        .filter(one -> isAmount(one) && one.record().supersedes().isEmpty())
        .filter(one -> !FormLine.isReading(one.record()))
        .forEach(one -> entered.add(nodeOf(one)));
    Predicate<PlacedRecord> byAmounts = disputedBy(Deliveries::isAmount);
    Predicate<PlacedRecord> byAny =
        disputedBy(one ->
            isAmount(one)
                || (isNamedAdd(one)
                    && !forwarding.has(LookupKey.of(one.id()))
                    && one.identity().position() >= ends.get(tellerOf(one, ""))));
    return add -> isAmount(add) && (entered.has(nodeOf(add)) ? byAmounts : byAny).test(add);
  }

  private Predicate<PlacedRecord> disputedBy(Predicate<PlacedRecord> tells) {
    ScratchTable told = records.newTable();
    ScratchTable tellers = records.newTable();
    sum.live()
        .filter(tells)
        .forEach(one -> {
          for (String name : List.of("", one.details().name())) {
            Hash subject = subjectOf(one, name);
            if (told.add(tellerOf(one, name))) {
              tellers.put(subject, tellers.get(subject) + 1);
            }
          }
        });
    return add ->
        tellers.get(subjectOf(add, add.details().name())) < tellers.get(subjectOf(add, ""));
  }

  private Hash tellerOf(PlacedRecord add, String name) {
    return LookupKey.of(subjectOf(add, name).hex() + writerOf(add));
  }

  private Hash subjectOf(PlacedRecord add, String name) {
    return LookupKey.of(nodeOf(rootOf(add)).hex() + name);
  }

  private void joinSuccessors(PlacedRecord add) {
    Set<String> renamers = new HashSet<>();
    successorsOf(add)
        .forEach(by -> {
          join(add, by);
          if (isAmount(by) && Withdrawals.isRenamedBy(add.record(), by.record())) {
            renamers.add(writerOf(by));
          }
        });
    successorsOf(add)
        .filter(by -> !isAmount(by) && renamers.contains(writerOf(by)))
        .forEach(by -> forwarding.add(LookupKey.of(by.id())));
  }

  /** Joins each reading to one of the other sort with its version. */
  private void joinReadings() {
    ScratchTable seen = records.newTable();
    forEachReading(
        (one, line) -> seen.put(LookupKey.of(line.old() ? 1 : 0, line.version()), one.address()));
    if (!seen.isEmpty()) {
      forEachReading((one, line) -> {
        long other = seen.get(LookupKey.of(line.old() ? 0 : 1, line.version()));
        if (other != 0) {
          join(records.at(other), one);
        }
      });
    }
  }

  private void forEachReading(BiConsumer<PlacedRecord, FormLine> action) {
    sum.standing()
        .forEach(one -> {
          FormLine line = FormLine.of(one.record());
          if (line != null && line.isReading()) {
            action.accept(one, line);
          }
        });
  }

  private void join(PlacedRecord add, PlacedRecord other) {
    if (!areOne(add, other)) {
      parents.put(nodeOf(rootOf(other)), rootOf(add).address());
    }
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
    return isAmount(add) ? LookupKey.ofLoad(add) : LookupKey.of(add.id());
  }

  private static String writerOf(PlacedRecord add) {
    return FormLine.writerOf(add.identity(), add.record());
  }

  private static boolean isAmount(PlacedRecord record) {
    return isNamedAdd(record) && record.amount().signum() != 0;
  }

  private static boolean isNamedAdd(PlacedRecord record) {
    return record.record().op() == Op.ADD && !record.details().name().isEmpty();
  }
}
