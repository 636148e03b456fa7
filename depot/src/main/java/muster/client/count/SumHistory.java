package muster.client.count;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.client.decision.CheckedRead;
import muster.client.decision.Take;
import muster.client.input.RefusedException;
import muster.client.input.TypedText;
import muster.client.read.KeyDoubt;
import muster.client.read.Question;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;

/** Finds records of a sum that a read has, and that the person who counted cannot have known. */
record SumHistory(CheckedRead read, Series sum) {
  private static final int MAX_UNSEEN_OF_A_UNIT = 20;

  static SumHistory of(CheckedRead read, Stocktake found) {
    return new SumHistory(read, new Series(found.kind(), found.key(), Op.ADD));
  }

  /**
   * Whether a record that changes the sum is dated after the one time, and no later than the other.
   */
  boolean hasChangeBetween(long fromMillis, long toMillis) throws IOException {
    var newest = new Question.NewestOn(sum.kind(), sum.key(), toMillis, true);
    return read.firstPage(Question.of(newest)).results().stream()
        .anyMatch(row -> row instanceof Report last && last.timeMillis() > fromMillis);
  }

  /** What the additions that an earlier proof had come to today. */
  BigInteger totalWithin(CountBasis earlier) throws IOException {
    BigInteger[] total = {BigInteger.ZERO};
    visit(record -> {
      if (record.op() == Op.ADD
          && record.status() == Report.Status.COUNTED
          && earlier.reaches(record)) {
        total[0] = total[0].add(new BigInteger(record.content().valueText()));
      }
    });
    return total[0];
  }

  /**
   * The names that were on record before a count, and that have been entered again with a time
   * before its end. Such a second entry does not count, so nobody is asked about it. But it would
   * take the place of the first if that were excluded, and must not then pass for a later delivery.
   */
  List<String> enteredAgain(CountBasis before, long countedMillis, List<String> included)
      throws IOException {
    Set<String> since = new HashSet<>();
    Set<String> handles = new HashSet<>();
    visit(record -> {
      String name = record.details().name();
      if (!isSurelyIn(before, record)) {
        handles.add(name.isEmpty() ? record.requestId() : name);
        if (!name.isEmpty() && record.timeMillis() <= countedMillis) {
          since.add(name);
        }
      }
    });
    requireSpeltAlike(included, handles);
    Set<String> again = new TreeSet<>();
    if (!since.isEmpty()) {
      visit(record -> {
        if (isSurelyIn(before, record) && since.contains(record.details().name())) {
          again.add(record.details().name());
        }
      });
    }
    return List.copyOf(again);
  }

  /**
   * The record ids of the takes since an earlier proof whose refs are among these texts, and of the
   * named records whose request ids are. A ref never stands for a take that has yet to come, since
   * the text may be the name of a delivery.
   */
  List<String> recordsAmong(List<String> included, CountBasis before) throws IOException {
    if (included.isEmpty()) {
      return List.of();
    }
    List<Report> since = new ArrayList<>();
    Set<String> spellings = new HashSet<>(included);
    included.forEach(text -> spellings.add(TypedText.tidy(text)));
    Set<String> called = new HashSet<>();
    visit(record -> {
      if (spellings.contains(record.nameOrRequestId())) {
        included.stream().filter(text -> isCalled(record, text)).forEach(called::add);
      }
      if (!isSurelyIn(before, record)) {
        since.add(record);
      }
    });
    List<String> found = new ArrayList<>();
    for (String text : included) {
      Predicate<String> subtracts = Take.subtractsFor(text);
      List<String> ids =
          since.stream()
              .filter(record -> subtracts.test(record.nameOrRequestId()))
              .map(take -> take.id().text())
              .toList();
      if (!ids.isEmpty()
          && since.stream()
              .anyMatch(one ->
                  one.requestId().equals(text)
                      || one.details().name().equals(TypedText.tidy(text)))) {
        throw new RefusedException(
            "%s is the ref of a take, and also names another record."
                .formatted(KeyDoubt.spelt(text)),
            "Nothing was written. Give the record id, from `muster query --history`.");
      }
      found.addAll(ids);
      // The merge knows a record that has a name only by that.
      List<Report> named =
          since.stream()
              .filter(one -> one.requestId().equals(text) && !isCalled(one, text))
              .toList();
      long meanings = named.stream().map(Report::nameOrRequestId).distinct().count();
      if (meanings + (called.contains(text) ? 1 : 0) > 1) {
        throw new RefusedException(
            "%s is the id of one record, and also stands for another."
                .formatted(KeyDoubt.spelt(text)),
            "Nothing was written. Give the record id, from `muster query --history`.");
      }
      named.forEach(one -> found.add(one.id().text()));
    }
    return found;
  }

  private static boolean isCalled(Report record, String text) {
    return record.nameOrRequestId().equals(text)
        || record.details().name().equals(TypedText.tidy(text));
  }

  private boolean isSurelyIn(CountBasis earlier, Report record) {
    return earlier.reaches(record)
        && read.proof().frontier().entriesOf(record.id().unit()).size() == 1;
  }

  /** With the rest said to be later, a misspelt name would have its goods added with no doubt. */
  private static void requireSpeltAlike(List<String> included, Set<String> onRecord) {
    List<String> unmatched =
        included.stream()
            .filter(given -> !onRecord.contains(given) && !onRecord.contains(TypedText.tidy(given)))
            .toList();
    for (String name : onRecord) {
      String given =
          unmatched.stream()
              .filter(one -> Spelling.areAlike(one, name) || SerialNumbers.mayBeOne(one, name))
              .findFirst()
              .orElse(null);
      if (given != null && !name.isEmpty()) {
        throw new RefusedException(
            "No record has the name %s, but one has %s."
                .formatted(KeyDoubt.spelt(given), KeyDoubt.spelt(name)),
            "Nothing was written. Spell it as the record does.");
      }
    }
  }

  /**
   * The first few counted records of each unit that are not among those seen. One that was seen
   * vouches for its unit's earlier ones, unless the log has forked: an id does not show its branch.
   */
  List<RecordId> unseen(Set<RecordId> seen) throws IOException {
    Map<Long, List<RecordId>> byUnit = new LinkedHashMap<>();
    visit(record -> {
      RecordId id = record.id();
      List<RecordId> unseen = byUnit.computeIfAbsent(id.unit(), _ -> new ArrayList<>());
      if (seen.contains(id)) {
        if (read.proof().frontier().entriesOf(id.unit()).size() == 1) {
          unseen.clear();
        }
      } else if (record.status() == Report.Status.COUNTED && unseen.size() < MAX_UNSEEN_OF_A_UNIT) {
        unseen.add(id);
      }
    });
    return byUnit.values().stream().flatMap(List::stream).toList();
  }

  void visit(Consumer<Report> visitor) throws IOException {
    read.visit(
        Question.historyOf(sum.kind(), sum.key()),
        row -> {
          if (row instanceof Report record && record.series().equals(sum) && !record.isDenied()) {
            visitor.accept(record);
          }
        });
  }
}
