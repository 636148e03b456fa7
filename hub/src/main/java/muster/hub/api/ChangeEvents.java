package muster.hub.api;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import muster.client.read.Changes;
import muster.client.read.FeedCursor;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.hub.read.Caller;
import muster.hub.read.Overview.Start;
import org.jspecify.annotations.Nullable;

/** One follower's server-sent events: each is a page of changes, with its cursor as the id. */
final class ChangeEvents implements Reply.EventSource {
  private static final Duration POLL = Duration.ofMillis(500);

  /** With nothing new, an empty page this often renews the label and shows that the hub lives. */
  private static final int POLLS_A_HEARTBEAT = 20;

  interface Pages {
    Changes from(Start start, ReadOptions options) throws IOException, InterruptedException;
  }

  private final Pages pages;
  private final ReadOptions options;
  private @Nullable Changes first;
  private String cursor = "";
  private String sentStatus = "";
  private boolean more;

  /** Reads the first page at once, so that a bad request is refused with its HTTP status. */
  ChangeEvents(Pages pages, Start start, ReadOptions firstOptions)
      throws IOException, InterruptedException {
    this.pages = pages;
    this.first = pages.from(start, firstOptions);
    this.options =
        firstOptions.maxAge() == null
            ? ReadOptions.RECENT
            : ReadOptions.RECENT.withMaxAge(firstOptions.maxAge());
  }

  @Override
  public ByteBuf next() throws IOException, InterruptedException {
    boolean wasBehind = more;
    for (int polls = 1; ; polls++) {
      Changes page = poll();
      Reading reading = page.reading();
      cursor = Objects.requireNonNull(reading.cursor());
      more = page.more();
      if (!reading.results().isEmpty()
          || page.rosterChanged()
          || (wasBehind && !more)
          || !reading.status().equals(sentStatus)
          || polls == POLLS_A_HEARTBEAT) {
        sentStatus = reading.status();
        return Responses.event("id: " + cursor, page.withCursor(null));
      }
    }
  }

  private Changes poll() throws IOException, InterruptedException {
    Changes page = first;
    first = null;
    if (page != null) {
      return page;
    }
    Caller.await(() -> {
      Thread.sleep(more ? Duration.ZERO : POLL);
      return true;
    });
    return pages.from(new Start.AtCursor(FeedCursor.parse(cursor)), options);
  }
}
