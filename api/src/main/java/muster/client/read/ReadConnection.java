package muster.client.read;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** Where a {@link HubClient}'s requests go: to one hub, or to whichever of a cluster's serves. */
sealed interface ReadConnection permits HubConnection, ClusterConnection {
  /** A read at one hub. It may be made at several at once. */
  interface Read<T> {
    T at(HubConnection hub, ReadOptions options) throws IOException;
  }

  /** Any other request to one hub. */
  interface Call<T> {
    T at(HubConnection hub) throws IOException;
  }

  /** Sends a GET, or a POST if there is a body. The hub may hold the request for {@code wait}. */
  InputStream open(
      String path, Map<String, @Nullable Object> parameters, byte @Nullable [] body, Duration wait)
      throws IOException;

  /** What is read of a transfer file. */
  interface Part<T> {
    T read(TransferReader file) throws IOException;
  }

  /** Reads a transfer file with the hub's roster and its frontier. */
  default <T> T readRoster(Part<T> part) throws IOException {
    try (var file = new TransferReader(open("/v1/roster", Map.of(), null, Duration.ZERO))) {
      return part.read(file);
    } catch (MalformedException e) {
      throw HubReplies.willNotDo("reply", e);
    }
  }

  /** For a reply that has the same bytes at every hub. */
  InputStream openAlike(Call<InputStream> call) throws IOException;

  /** Asks another hub if the call fails at one. */
  <T> T atAny(Call<T> call) throws IOException;

  /** Asks some more hubs if the first has no good answer, and stays with one that has. */
  <T> T atBest(Predicate<T> good, Call<T> call) throws IOException;

  /** Asks the hub that made a proof. */
  <T> T atMakerOf(String proofHash, Call<T> call) throws IOException;

  /** {@code cursor} is that of the page before, if there was one. */
  Reading read(ReadOptions options, @Nullable String cursor, Read<Reading> read) throws IOException;

  Changes changes(ReadOptions options, Read<Changes> read) throws IOException;

  ChangeStream follow(ChangeFilter filter, @Nullable FeedCursor since, ReadOptions options)
      throws IOException;
}
