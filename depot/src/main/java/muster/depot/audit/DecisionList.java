package muster.depot.audit;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import muster.client.decision.Decision;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.proof.check.Checker;
import muster.proof.check.Trust;
import muster.proof.codec.MalformedException;
import muster.proof.merge.Answer;
import muster.proof.merge.Filter;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.HeldRecords;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report;
import muster.proof.merge.Series;
import muster.proof.scratch.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Every record of the kind {@code decision} in a period, by ref and then by id. It takes no one
 * hub's word for that: either other hubs confirm the list, or it is made from the logs themselves.
 */
final class DecisionList {
  private static final Keys ALL = Keys.all(Decision.KIND);

  private final AuditedCopy copy;
  private final Filter period;
  private final Scratch scratch;
  private final LongConsumer progress;
  private final Consumer<List<Report>> pages;

  DecisionList(
      AuditedCopy copy,
      Filter period,
      Scratch scratch,
      LongConsumer progress,
      Consumer<List<Report>> pages) {
    this.copy = copy;
    this.period = period;
    this.scratch = scratch;
    this.progress = progress;
    this.pages = pages;
  }

  /**
   * From the hub's index, for as long as other hubs confirm it, and the rest from its logs.
   *
   * @throws MalformedException if the hub has signed a false list
   */
  void fromAnswers(HubReads hub, Trust trust, Checker checker, Runnable turnsToLogs)
      throws IOException {
    Question.Keyed all = new Question.Keyed(Decision.KIND, "", false, true);
    boolean whole = period.equals(Filter.NONE);
    Question.Selected some = new Question.Selected(all, period, null);
    var listed =
        new ConfirmedPages(
            hub,
            trust,
            checker,
            copy.frontier(),
            Question.of(whole ? all : some),
            whole ? new Query.History(ALL, Page.FIRST) : some.query(Page.FIRST));
    ConfirmedPages.Signed page;
    do {
      page = listed.next();
      if (!page.confirmed()) {
        turnsToLogs.run();
        FrontierRecords records = read();
        boolean isTrue = Merge.answer(page.query(), records).hash().equals(page.answer().hash());
        list(records, page.query().page().after());
        MalformedException.require(
            isTrue, "the hub signed a list of decisions that its own records contradict");
        return;
      }
      give(page.answer());
    } while (page.answer().next() != null);
  }

  void fromLogs() throws IOException {
    list(read(), null);
  }

  private FrontierRecords read() throws IOException {
    HeldRecords held =
        copy.read(List.of(new Query.History(ALL, Page.FIRST)), scratch, progress, (_, _) -> {});
    return new FrontierRecords(held, copy.frontier(), copy.roster());
  }

  /** A key at a time, since each page of a whole kind would sort all its keys again. */
  private void list(FrontierRecords records, @Nullable Place after) {
    Page first = new Page(Page.MAX_LIMIT, true, false, after, QueryVersion.latestAt(copy.roster()));
    Iterator<String> refs =
        records.seriesFor(new Query.History(ALL, first)).map(Series::key).distinct().iterator();
    while (refs.hasNext()) {
      Keys ref = Keys.one(Decision.KIND, refs.next());
      for (Page page = first; page != null; ) {
        Answer answer = Merge.answer(new Query.History(ref, page), records);
        give(answer);
        page = answer.next() == null ? null : page.startingAfter(answer.next());
      }
    }
  }

  private void give(Answer answer) {
    pages.accept(
        answer.results().stream()
            .filter(Report.class::isInstance)
            .map(Report.class::cast)
            .filter(row -> period.hasTime(row.timeMillis()))
            .toList());
  }
}
