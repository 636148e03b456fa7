package muster.client.decision;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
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
import muster.proof.merge.Report;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/**
 * Finds the deliveries that bear a truck's ref, and so show that its goods have arrived.
 *
 * @param despite the keys whose receipts are of another truck
 */
record Receipts(String ref, List<Report> takes, List<Item> despite) {
  /** A receipt that has only a date may start that long before its truck left. */
  private static final Duration EARLIEST = Duration.ofDays(2);

  /**
   * The amounts, by their keys. Only a complete read, searched to its end, shows that there is
   * none.
   *
   * @param unread why there is no read, if there is none
   */
  Finding<Map<String, String>> find(OwnLog log, @Nullable CheckedRead read, String unread)
      throws IOException {
    List<Report> found = new ArrayList<>();
    Finding<Map<String, String>> otherwise =
        read == null
            ? new Finding.Unknown<>(unread)
            : Finding.of(() -> {
              search(read, found);
              return read.proof().label() == Label.COMPLETE
                  ? new Finding.Absent<>()
                  : new Finding.Unknown<>("the hub's copy is provisional.");
            });
    boolean searched = otherwise instanceof Finding.Absent;
    found.addAll(inOutbox(log, read != null && searched ? read.proof().frontier() : null));
    Map<String, String> amounts = new TreeMap<>();
    for (Report receipt : found) {
      Item key = new Item(Keys.one(receipt.series().kind(), receipt.series().key()));
      if (!despite.contains(key)) {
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
      read.visit(
          searches
              ? Question.of(new Question.NamedOn(kind, null, ref))
              : Question.of(new Question.Keyed(kind, "", false, true)).where(since),
          row -> {
            if (row instanceof Report add && isReceipt(add)) {
              found.add(add);
            }
          });
    }
  }

  /** The unit's own, past what a hub has shown. A complete read has all that it has dropped. */
  private List<Report> inOutbox(OwnLog log, @Nullable Frontier shown) throws IOException {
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
          }
        });
    return found;
  }

  private boolean isReceipt(Report add) {
    return add.op() == Op.ADD
        && add.status() == Report.Status.COUNTED
        && (Spelling.areAlike(add.nameOrRequestId(), ref)
            || SerialNumbers.shareStem(add.details().name(), ref))
        && kinds().contains(add.series().kind())
        && add.timeMillis() >= fromMillis()
        && !cameBeforeItLeft(add)
        && new BigInteger(add.content().valueText()).signum() > 0;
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
    return takes.stream().mapToLong(Report::timeMillis).min().orElseThrow() - EARLIEST.toMillis();
  }
}
