package muster.client.decision;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import muster.client.decision.SinceSighting.Unplaced;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.codec.MalformedException;
import muster.proof.file.ProofFile;
import muster.proof.merge.Page;
import muster.proof.merge.Report;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * The records behind a sum, with their names, which only a hub has. They can stop an override and
 * never allow one, so they need no proof.
 *
 * @param hub null if none has answered
 * @param options cite the sum's proof. By a later one, a record of that sum may count no more.
 */
record HubHistory(@Nullable HubReads hub, ReadOptions options) {
  /** Each is a round trip, where a history takes one for thousands of records. */
  private static final int MOST_NAMES = 16;

  static HubHistory behind(@Nullable Grounds shown, @Nullable HubReads hub) {
    return shown != null && shown.file() instanceof ProofFile file
        ? new HubHistory(hub, ReadOptions.RECENT.citing(file.proof().hash()))
        : new HubHistory(shown == null ? null : hub, ReadOptions.RECENT);
  }

  /** The records that give a sheet's rows, and their rivals. */
  List<Report> candidatesOf(Series sheet) throws Unplaced {
    List<Report> found = new ArrayList<>();
    visit(Question.ofSheets(sheet.kind(), sheet.key()), sheet, found::add);
    return found;
  }

  /** Gives each add with one of these names once, and perhaps others. */
  void visitNamed(Series sum, Set<String> names, Consumer<Report> visitor) throws Unplaced {
    if (names.size() > MOST_NAMES) {
      visit(sum, visitor);
      return;
    }
    for (String name : names) {
      visit(
          Question.of(new Question.NamedOn(sum.kind(), sum.key(), name)),
          sum,
          one -> {
            if (one.details().name().equals(name)) {
              visitor.accept(one);
            }
          });
    }
  }

  void visit(Series series, Consumer<Report> visitor) throws Unplaced {
    visit(Question.historyOf(series.kind(), series.key()), series, visitor);
  }

  private void visit(Question asked, Series series, Consumer<Report> visitor) throws Unplaced {
    Question first = asked.withLimit(Page.MAX_LIMIT).canonicalOnly();
    try {
      for (Question next = first; hub != null && next != null; ) {
        Reading page = hub.query(next, next.cursor() == null ? options : ReadOptions.RECENT);
        if (page.evidence() == null) {
          throw new IOException();
        }
        page.evidence()
            .decoded()
            .reports()
            .filter(one -> one.series().equals(series))
            .forEach(visitor);
        next = page.cursor() == null ? null : first.withCursor(page.cursor());
      }
    } catch (IOException | MalformedException _) {
      throw new Unplaced("the hub has not shown what other units have entered");
    }
  }
}
