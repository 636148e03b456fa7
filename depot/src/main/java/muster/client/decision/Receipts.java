package muster.client.decision;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import muster.api.Finding;
import muster.client.outbox.KeptRecords;
import muster.client.read.Question;
import muster.proof.field.ValueFields;
import muster.proof.file.Label;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.merge.Comparison;
import muster.proof.merge.Filter;
import muster.proof.merge.Keys;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Refs;
import muster.proof.merge.Report;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Spelling;
import muster.proof.merge.Trucks;
import org.jspecify.annotations.Nullable;

/**
 * Finds the deliveries that bear a truck's ref, and so show that its goods have arrived.
 *
 * @param despite the keys whose receipts are of another truck
 */
record Receipts(String ref, List<Report> takes, List<Item> despite) {
  /**
   * The amounts, by their keys. Only a complete read, searched to its end, shows that there is
   * none.
   *
   * @param unread why there is no read, if there is none
   */
  Finding<Map<String, String>> find(OwnLog log, @Nullable CheckedRead read, String unread)
      throws IOException {
    List<Report> found = new ArrayList<>();
    List<Report> decisions = new ArrayList<>();
    Finding<Map<String, String>> otherwise =
        read == null
            ? new Finding.Unknown<>(unread)
            : Finding.of(() -> {
              search(read, found);
              for (String name : found.stream().map(Report::nameOrRequestId).distinct().toList()) {
                if (!Refs.areOne(name, ref)) {
                  decisions.addAll(Cancellation.takingDecisions(name, read));
                }
              }
              return read.proof().label() == Label.COMPLETE
                  ? new Finding.Absent<>()
                  : new Finding.Unknown<>("the hub's copy is provisional.");
            });
    boolean searched = otherwise instanceof Finding.Absent;
    found.addAll(
        inOutbox(log, read != null && searched ? read.proof().frontier() : null, decisions));
    Map<String, String> amounts = new TreeMap<>();
    for (Report receipt : found) {
      Item key = new Item(Keys.one(receipt.series().kind(), receipt.series().key()));
      if (!despite.contains(key) && decisions.stream().noneMatch(one -> isOf(one, receipt))) {
        amounts.put(key.text(), receipt.content().valueText());
      }
    }
    return amounts.isEmpty() ? otherwise : new Finding.Found<>(amounts);
  }

  /**
   * It needs no confirmation, since a hub that invents one only stops a cancellation. Below level
   * 0.5, hubs cannot search by name, and scan the kind.
   */
  private void search(CheckedRead read, List<Report> found) throws IOException {
    boolean searches = QueryVersion.latestAt(read.proof().roster()).isAtLeast(QueryVersion.V3);
    Filter since =
        Filter.NONE
            .and(ValueFields.WHOLE, Comparison.Operator.GREATER, "0")
            .between(fromMillis(), null);
    for (String kind : kinds()) {
      Stream<Question> questions =
          searches
              ? Stream.of(ref, SerialNumbers.numberOf(ref))
                  .filter(text -> !text.isEmpty())
                  .map(text -> Question.of(new Question.NamedOn(kind, null, text)))
              : Stream.of(Question.of(new Question.Keyed(kind, "", false, true)).where(since));
      for (Question question : questions.toList()) {
        found.addAll(read.reports(question, this::isReceipt));
      }
    }
  }

  /**
   * The unit's own, past what a hub has shown. A complete read has all that it has dropped.
   *
   * @param decisions gains the unit's own that may be of the ref
   */
  private List<Report> inOutbox(OwnLog log, @Nullable Frontier shown, List<Report> decisions)
      throws IOException {
    long from = log.sizeIn(shown);
    List<Report> found = new ArrayList<>();
    KeptRecords.walk(
        log.folder().disk(),
        log.end().unit(),
        log.end().size(),
        (record, id) -> {
          found.removeIf(one -> record.supersedes().contains(one.identity()));
          if (record.op() == Op.ADD && id.position() >= from) {
            Stream.of(Report.of(id, record, false, Report.Status.COUNTED, false))
                .filter(this::isReceipt)
                .forEach(found::add);
          } else if (record.kind().equals(Decision.KIND)
              && Refs.mayBeOne(ref, BigInteger.ONE, record.key(), BigInteger.ONE)) {
            decisions.add(Report.of(id, record, false, Report.Status.COUNTED, false));
          }
        });
    return found;
  }

  private boolean isReceipt(Report add) {
    return add.op() == Op.ADD
        && add.status() == Report.Status.COUNTED
        && takes.stream().anyMatch(take -> mayBear(add, take))
        && add.timeMillis() >= fromMillis()
        && !cameBeforeItLeft(add)
        && amountOf(add).signum() > 0;
  }

  private boolean mayBear(Report add, Report take) {
    return add.series().kind().equals(take.series().kind())
        && (Spelling.areAlike(add.nameOrRequestId(), ref)
            || Refs.mayBeOne(ref, amountOf(take), add.details().name(), amountOf(add)));
  }

  /** Whether it has the very ref of another truck. See {@link Trucks#isAnothers}. */
  private boolean isOf(Report other, Report add) {
    Decision made = Decision.parse(other.content().value().toArray());
    return Refs.areOne(other.series().key(), add.nameOrRequestId())
        && !Refs.areOne(other.series().key(), ref)
        && other.timeMillis() >= fromMillis()
        && Trucks.isNotLongBefore(add.timeMillis(), other.timeMillis())
        && made != null
        && made.tookStock()
        && made.take().stream()
            .anyMatch(text -> Take.parse(text).item().keys().kind().equals(add.series().kind()));
  }

  private static BigInteger amountOf(Report add) {
    return new BigInteger(add.content().valueText());
  }

  /** A depot may send goods on under the waybill with which they came. */
  private boolean cameBeforeItLeft(Report add) {
    return takes.stream()
        .anyMatch(
            take -> take.series().equals(add.series()) && add.timeMillis() < take.timeMillis());
  }

  private List<String> kinds() {
    return takes.stream().map(take -> take.series().kind()).distinct().toList();
  }

  private long fromMillis() {
    return takes.stream().mapToLong(Report::timeMillis).min().orElseThrow()
        - Trucks.EARLIEST.toMillis();
  }
}
