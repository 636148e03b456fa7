package muster.hub.api;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import muster.client.read.ApiException;
import muster.client.read.Changes;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.hub.read.Overview.Feed;
import muster.hub.read.Overview.Start;
import org.jspecify.annotations.Nullable;

/** One follower's server-sent events: each is a page of changes, with its cursor as the id. */
final class ChangeEvents implements Reply.EventSource {

  /**
   * After this long, even an empty page is sent. It renews the label and shows that the hub lives.
   */
  private static final Duration HEARTBEAT = Duration.ofSeconds(5);

  /** For a fresh proof. A follower connects again after 30 s of silence. */
  private static final Duration FIRST_WAIT = Duration.ofSeconds(20);

  private static final Duration LATER_WAIT = Duration.ofSeconds(3);

  /** Refuses once the follower may read no more. */
  interface TokenCheck {
    void run() throws ApiException;
  }

  private final Feed feed;
  private final TokenCheck token;
  private ReadOptions options;
  private @Nullable Changes first;
  private String sentStatus = "";
  private boolean more;

  /** Reads the first page at once, so that a bad request is refused with its HTTP status. */
  ChangeEvents(Feed feed, Start start, ReadOptions firstOptions, TokenCheck token)
      throws IOException, InterruptedException {
    this.feed = feed;
    this.token = token;
    this.first = feed.page(start, waitingAtMost(FIRST_WAIT, firstOptions));
    this.options = waitingAtMost(LATER_WAIT, firstOptions);
  }

  /** A wait to be fresh must not silence the stream. Pages are provisional until one is fresh. */
  private static ReadOptions waitingAtMost(Duration longest, ReadOptions options) {
    Duration fresh = options.fresh();
    return fresh != null && fresh.compareTo(longest) > 0 ? options.withFresh(longest) : options;
  }

  @Override
  public ByteBuf next() throws IOException, InterruptedException {
    boolean wasBehind = more;
    long startNanos = System.nanoTime();
    while (true) {
      Changes page = first != null ? first : feed.next(options);
      first = null;
      token.run();
      Reading reading = page.reading();
      more = page.more();
      options = options.after(reading);
      if (!reading.results().isEmpty()
          || page.rosterChanged()
          || (wasBehind && !more)
          || !reading.status().equals(sentStatus)
          || System.nanoTime() - startNanos >= HEARTBEAT.toNanos()) {
        sentStatus = reading.status();
        return Responses.event("id: " + reading.cursor(), page.withCursor(null));
      }
    }
  }
}
