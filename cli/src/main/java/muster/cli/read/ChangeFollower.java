package muster.cli.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import muster.api.Words;
import muster.api.print.AnswerLabel;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.client.read.ApiException;
import muster.client.read.ChangeFilter;
import muster.client.read.ChangeStream;
import muster.client.read.Changes;
import muster.client.read.FeedCursor;
import muster.client.read.HubClient;
import muster.client.read.KeyDoubt;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.crypto.SigningKey;
import org.jspecify.annotations.Nullable;

/** Prints the records beyond a cursor: up to now, or for as long as the command runs. */
final class ChangeFollower {
  private static final Duration RETRY = Duration.ofSeconds(1);

  private final Path hub;
  private final @Nullable SigningKey reader;
  private final ChangeFilter filter;
  private final Predicate<JsonNode> shown;
  private final FollowOptions following;
  private final Output output;
  private @Nullable FeedCursor cursor;

  /** Empty while the hub is out of reach. */
  private String shownStatus = "";

  private boolean toldToReadAgain;
  private @Nullable List<KeyDoubt> shownDoubts;

  /** {@code from} is the first position to print of any log. */
  ChangeFollower(
      Path hub,
      @Nullable SigningKey reader,
      ChangeFilter filter,
      long from,
      FollowOptions following,
      Output output) {
    this.shown = record -> record.path("seq").asLong() >= from;
    this.hub = hub;
    this.reader = reader;
    this.filter = filter;
    this.following = following;
    this.output = output;
  }

  /** Starts now if {@code start} is null. Returns the exit code. */
  int run(@Nullable FeedCursor start, ReadOptions options)
      throws IOException, InterruptedException {
    cursor = start;
    Reading last = Hubs.use(hub, client -> catchUp(client.readAs(reader), options));
    while (following.endless() && !output.out().checkError()) {
      try {
        // The file was good at the start, so one that cannot be read now is no bad input.
        Hubs.use(HubClient.open(hub).readAs(reader), client -> stream(client, options));
      } catch (IOException e) {
        if (e instanceof ApiException refusal && refusal.httpStatus() < 500) {
          throw e;
        }
        if (!shownStatus.isEmpty()) {
          output.progress(
              "warning: No changes are coming; trying again each second. " + e.getMessage());
          shownStatus = "";
        }
        Thread.sleep(RETRY);
      }
    }
    return ReadingText.exitCode(last);
  }

  private Reading catchUp(HubClient client, ReadOptions options) throws IOException {
    Changes page = client.changes(filter, cursor, options);
    ReadOptions later = options;
    while (print(page) && page.more()) {
      later = later.after(page.reading());
      page = client.changes(filter, cursor, later);
    }
    return page.reading();
  }

  private Changes stream(HubClient client, ReadOptions options) throws IOException {
    try (ChangeStream events = client.follow(filter, cursor, options)) {
      Changes page;
      do {
        page = events.next();
      } while (print(page));
      return page;
    }
  }

  /** The cursor moves only once the page has been written. Returns false if it could not be. */
  private boolean print(Changes page) throws IOException {
    Reading reading = page.reading();
    List<JsonNode> records = reading.results().stream().filter(shown).toList();
    // A cursor that is stuck is told so on every page.
    boolean readAgain = page.rosterChanged() && !(toldToReadAgain && page.cursor().equals(cursor));
    toldToReadAgain = page.rosterChanged();
    boolean relabelled = !page.more() && !reading.status().equals(shownStatus);
    // A followed key has its doubts on every page.
    boolean newDoubts = reading.doubts() != null && !reading.doubts().equals(shownDoubts);
    shownDoubts = reading.doubts();
    if (!output.json()) {
      ResultText text = new ResultText(Instant.now());
      records.forEach(record -> text.lines(record).forEach(output::line));
      if (page.lacking() != null) {
        output.line(
            "Left out, since the filter cannot judge them: "
                + Words.count(page.lacking(), "record")
                + ".");
      }
      if (readAgain) {
        output.line(
            "The roster has changed, or records were withdrawn, replaced or counted. Some that were shown may no longer count.");
      }
      if (relabelled) {
        ReadingText.lines(reading).forEach(output::line);
      } else if (newDoubts || !records.isEmpty()) {
        AnswerLabel.doubts(reading).forEach(output::line);
      }
    } else if (relabelled
        || readAgain
        || newDoubts
        || !records.isEmpty()
        || page.lacking() != null) {
      ObjectNode line =
          AnswerLabel.json(reading)
              .put("more", page.more())
              .put("roster_changed", page.rosterChanged());
      if (page.lacking() != null) {
        line.put("lacking", page.lacking());
      }
      line.putArray("results").addAll(records);
      output.printJson(line);
    }
    shownStatus = relabelled ? reading.status() : shownStatus;
    if (output.out().checkError()) {
      return false;
    }
    cursor = page.cursor();
    following.keep(cursor);
    return true;
  }
}
