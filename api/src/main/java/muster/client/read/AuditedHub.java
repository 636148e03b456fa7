package muster.client.read;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.audit.AuditSource;
import muster.proof.check.RecordProof;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeySlot;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * A hub under audit, over HTTP. Each log comes as one stream, which stays open from one batch to
 * the next, so call {@link #records} from one thread, and close this.
 */
public final class AuditedHub implements AuditSource, Closeable {
  private static final int BATCH_BYTES = 1 << 20;

  private record Range(Entry entry, long from, long to) {}

  private final ReadConnection connection;
  private final HubClient client;
  private InputStream stream = InputStream.nullInputStream();

  /** What {@link #stream} has still to bring. */
  private @Nullable Range rest;

  AuditedHub(ReadConnection connection, HubClient client) {
    this.client = client;
    this.connection = connection;
  }

  @Override
  public @Nullable RecordProof sample(Entry entry, long position) throws IOException {
    InputStream reply = open("sample", entry, Map.of("position", position));
    return reply == null ? null : Decoder.whole(HubReplies.whole(reply), RecordProof::read);
  }

  @Override
  public @Nullable Peaks peaks(Entry entry, long size) throws IOException {
    InputStream reply = open("peaks", entry, Map.of("size", size));
    return reply == null ? null : Decoder.whole(HubReplies.whole(reply), Peaks::read);
  }

  @Override
  public List<FieldRecord> records(Entry entry, long from, long to) throws IOException {
    if (!new Range(entry, from, to).equals(rest)) {
      close();
      InputStream reply = open("records", entry, Map.of("from", from, "to", to));
      if (reply == null) {
        return List.of();
      }
      stream = new BufferedInputStream(reply, 1 << 16);
    }
    rest = null;
    List<FieldRecord> batch = readBatch(to - from);
    if (batch.isEmpty() || batch.size() == to - from) {
      // Reading to the end lets the connection be used again.
      stream.read();
      close();
    } else {
      rest = new Range(entry, from + batch.size(), to);
    }
    return batch;
  }

  @Override
  public List<Roster> rosters() throws IOException {
    return client.rosterBranches();
  }

  private List<FieldRecord> readBatch(long most) throws IOException {
    List<FieldRecord> batch = new ArrayList<>();
    for (long bytes = 0; bytes < BATCH_BYTES && batch.size() < most; ) {
      byte[] prefix = stream.readNBytes(Integer.BYTES);
      if (prefix.length < Integer.BYTES) {
        break;
      }
      int length = ByteBuffer.wrap(prefix).getInt();
      MalformedException.require(
          length >= 0 && length <= FieldRecord.MAX_BYTES + KeySlot.BYTES,
          "the hub sent an oversized record");
      byte[] record = stream.readNBytes(length);
      batch.add(FieldRecord.inPlaceWithKey(record, 0, record.length));
      bytes += length;
    }
    return batch;
  }

  /** Null if the hub says that it lacks the records. */
  private @Nullable InputStream open(String what, Entry entry, Map<String, Long> numbers)
      throws IOException {
    Map<String, @Nullable Object> parameters = new HashMap<>(numbers);
    parameters.put(
        "entry", Long.toHexString(entry.unit()) + "-" + entry.size() + "-" + entry.root().hex());
    try {
      return connection.openAlike(hub -> openAt(hub, "/v1/audit/" + what, parameters));
    } catch (ApiException e) {
      if (e.httpStatus() == HttpURLConnection.HTTP_NOT_FOUND) {
        return null;
      }
      throw e;
    }
  }

  /** With a cluster token, the hub that answers need not be the one that signed for the records. */
  private InputStream openAt(
      HubConnection hub, String path, Map<String, @Nullable Object> parameters) throws IOException {
    try {
      return hub.open(path, parameters, null, Duration.ZERO);
    } catch (ApiException e) {
      throw (e.httpStatus() == HttpURLConnection.HTTP_NOT_FOUND
              && connection instanceof ClusterConnection)
          ? new ApiException(HttpURLConnection.HTTP_UNAVAILABLE, String.valueOf(e.getMessage()))
          : e;
    }
  }

  @Override
  public void close() throws IOException {
    rest = null;
    stream.close();
  }
}
