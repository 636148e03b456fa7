package muster.cli.write;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import muster.cli.CommandFailure;
import muster.cli.read.Hubs;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.unit.UnitFolder;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.Page;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** Reads all that is saved of a unit's log, for a command that its outbox tells too little. */
public final class LogAtHub {
  private final Path hub;
  private final UnitFolder unit;
  private final UnitInfo writer;
  private @Nullable String name;
  private ReadOptions options = ReadOptions.RECENT.withFresh(Duration.ofSeconds(30));

  /** Takes the records of every branch, counted or not, in the order of their ids. */
  public interface Visitor {
    void visit(Report report) throws IOException;
  }

  public LogAtHub(Path hub, UnitFolder unit) {
    this(hub, unit, unit.self());
  }

  /** The log of another unit of that folder's cluster. */
  public LogAtHub(Path hub, UnitFolder unit, UnitInfo writer) {
    this.writer = writer;
    this.hub = hub;
    this.unit = unit;
  }

  public void visit(Visitor visitor) throws IOException {
    options = Hubs.use(hub, client -> visit(client, visitor));
  }

  /** The unit may not have heard that it was renamed. */
  private String nameAt(HubClient client) throws IOException {
    if (name == null) {
      name =
          client.roster().stream()
              .map(signed -> signed.roster().unit(writer.id()))
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(writer)
              .name();
    }
    return name;
  }

  /** Returns what a later read must meet. */
  private ReadOptions visit(HubClient client, Visitor visitor) throws IOException {
    if (!client.status().cluster().equals(unit.roster().cluster().hex())) {
      throw CommandFailure.badInput("That hub belongs to another cluster.", "Nothing was written.");
    }
    Question question =
        Question.ofUnit(nameAt(client) + "@" + UnitId.ordinal(writer.id()), 0)
            .withLimit(Page.MAX_LIMIT)
            .withBlobs()
            .canonicalOnly();
    Reading page = client.query(question, options);
    if (!page.complete()) {
      throw CommandFailure.failed(
          "The read at " + page.hub() + " was PROVISIONAL, so it may lack some of this unit's log.",
          "Nothing was written. Try again, or ask another hub.");
    }
    ReadOptions later = options.after(page);
    while (true) {
      Evidence evidence = page.evidence();
      if (evidence == null) {
        throw new IOException(String.join(" ", page.reasons()) + " Nothing was written.");
      }
      for (Result result : Answer.decode(evidence.attested().answer().toArray()).results()) {
        if (result instanceof Report report) {
          visitor.visit(report);
        }
      }
      String cursor = page.cursor();
      if (cursor == null) {
        return later;
      }
      page = client.query(question.withCursor(cursor), ReadOptions.RECENT);
    }
  }
}
