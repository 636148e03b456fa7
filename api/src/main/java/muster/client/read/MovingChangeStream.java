package muster.client.read;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A stream that goes on at another hub from the cursor of the last page that it gave out. Of pages
 * that several hubs send from one cursor, it gives out only one, so it neither skips nor repeats.
 */
final class MovingChangeStream implements ChangeStream {
  /** A hub sends at least an empty page every five seconds. */
  private static final Duration QUIET = Duration.ofSeconds(6);

  private record Sent(HubConnection hub, ChangeStream stream, Changes page) implements Closeable {
    static Sent next(HubConnection hub, ChangeStream stream) throws IOException {
      try {
        return new Sent(hub, stream, stream.next());
      } catch (IOException | RuntimeException e) {
        stream.close();
        throw e;
      }
    }

    @Override
    public void close() throws IOException {
      stream.close();
    }
  }

  private final ClusterConnection cluster;
  private final ChangeFilter filter;
  private ReadOptions options;
  private Sent last;
  private boolean givenOut;

  /** While it is being read, and after that has failed, the stream is its reader's to close. */
  private volatile boolean lent;

  MovingChangeStream(
      ClusterConnection cluster,
      ChangeFilter filter,
      @Nullable FeedCursor since,
      ReadOptions options)
      throws IOException {
    this.cluster = cluster;
    this.filter = filter;
    this.options = options;
    this.last =
        cluster
            .<Sent>current(
                null,
                ClusterConnection.QUIET,
                options,
                (hub, asked) -> Sent.next(hub, hub.follow(filter, since, asked)),
                sent -> sent.page.reading())
            .answer();
  }

  @Override
  public Changes next() throws IOException {
    if (lent) {
      throw new IOException("The stream has ended. Follow again from the last cursor.");
    }
    if (givenOut) {
      Sent before = last;
      options = options.after(before.page.reading());
      lent = true;
      last =
          cluster
              .<Sent>current(
                  before.hub,
                  QUIET,
                  options,
                  (hub, asked) ->
                      Sent.next(
                          hub,
                          hub.equals(before.hub)
                              ? before.stream
                              : hub.follow(filter, before.page.cursor(), asked)),
                  sent -> sent.page.reading())
              .answer();
      lent = false;
    }
    givenOut = true;
    return cluster.noteShown(last.page);
  }

  @Override
  public void close() throws IOException {
    if (!lent) {
      lent = true;
      last.close();
    }
  }
}
