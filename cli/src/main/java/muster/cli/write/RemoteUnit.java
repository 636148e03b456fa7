package muster.cli.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.function.BooleanSupplier;
import muster.api.ApiJson;
import muster.api.pouch.Homecoming;
import muster.client.count.Settled;
import muster.client.input.RefusedException;
import muster.client.outbox.AppendInDoubtException;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.Lineage;
import muster.client.outbox.LogMovedException;
import muster.client.outbox.Outbox.Span;
import muster.client.read.ApiException;
import muster.client.unit.UnitStatus;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** A unit that a running {@code muster unit} has open, reached through its local API. */
public record RemoteUnit(UnitAccess access) implements UnitHandle {
  private static final Duration ANSWER_WAIT = Duration.ofSeconds(20);
  private static final Duration APPEND_WAIT = Duration.ofMinutes(10);

  /** The running unit of a folder, or null if none answers. */
  static @Nullable RemoteUnit find(Path folder) {
    if (!Files.exists(folder.resolve(UnitAccess.FILE_NAME))) {
      return null;
    }
    try {
      RemoteUnit handle = new RemoteUnit(UnitAccess.read(folder));
      handle.status();
      return handle;
    } catch (IOException stopped) {
      return null;
    }
  }

  public UnitStatus status() throws IOException {
    return status("", Duration.ZERO);
  }

  @Override
  public void makeRoom() throws IOException {
    post(UnitPaths.ROOM, Duration.ZERO);
  }

  @Override
  public long protectQueue() throws IOException {
    return Decoder.whole(post(UnitPaths.GIVE_OUT, APPEND_WAIT), Decoder::varint);
  }

  @Override
  public void giveOut(Entry end) throws IOException {
    post(UnitPaths.GIVE_OUT + "?end=" + text(end), APPEND_WAIT);
  }

  @Override
  public void take(Homecoming brought) throws IOException {
    HttpURLConnection http = request(UnitPaths.TAKE, APPEND_WAIT);
    http.setDoOutput(true);
    try (OutputStream out = http.getOutputStream()) {
      out.write(brought.toBytes());
    }
    answer(http);
  }

  @Override
  public void attach(InputStream file, String kind) throws IOException {
    HttpURLConnection http =
        request(UnitPaths.ATTACHMENTS + "?kind=" + URLEncoder.encode(kind, UTF_8), APPEND_WAIT);
    http.setDoOutput(true);
    http.setChunkedStreamingMode(64 << 10);
    try (OutputStream out = http.getOutputStream()) {
      file.transferTo(out);
    }
    answer(http);
  }

  @Override
  public Entry end() throws IOException {
    return Decoder.whole(answer(request(UnitPaths.LOG, APPEND_WAIT)), Entry::read);
  }

  @Override
  public Lineage place(Entry entry) throws IOException {
    String target = UnitPaths.LOG + "?place=" + text(entry);
    return ApiJson.MAPPER.readValue(answer(request(target, APPEND_WAIT)), Lineage.class);
  }

  @Override
  public Span append(@Nullable Entry after, Spool records) throws IOException {
    String query = after == null ? "" : "?after=" + text(after);
    HttpURLConnection http = request(UnitPaths.RECORDS + query, APPEND_WAIT);
    http.setDoOutput(true);
    // Streaming also keeps the JDK from repeating the request when its answer is lost.
    http.setFixedLengthStreamingMode(records.bytes());
    try (OutputStream out = http.getOutputStream()) {
      records.copyTo(out);
    }
    try {
      Peaks before = Decoder.whole(answer(http), Peaks::read);
      return new Span(before, before.size() + records.count());
    } catch (ApiException refused) {
      if (refused.httpStatus() == HttpURLConnection.HTTP_BAD_REQUEST) {
        throw new RefusedException(String.valueOf(refused.getMessage()), "");
      }
      throw switch (refused.httpStatus()) {
        case HttpURLConnection.HTTP_CONFLICT ->
            new IdInUseException(String.valueOf(refused.getMessage()));
        case HttpURLConnection.HTTP_PRECON_FAILED -> new LogMovedException();
        case HttpURLConnection.HTTP_INTERNAL_ERROR ->
            new AppendInDoubtException("`muster unit` could not sync", refused);
        default -> refused;
      };
    } catch (IOException e) {
      throw new AppendInDoubtException("`muster unit` stopped while it took the records", e);
    }
  }

  @Override
  public UnitStatus awaitSaved(long size, Duration wait) throws IOException {
    return status("?size=" + size + "&wait=" + wait.toMillis() + "ms", wait);
  }

  @Override
  public Settled settle(Duration wait, BooleanSupplier wanted) throws IOException {
    long millis = Math.min(wait.toMillis(), UnitPaths.MAX_WAIT.toMillis());
    byte[] json = post(UnitPaths.SETTLE + "?wait=" + millis + "ms", Duration.ofMillis(millis));
    return ApiJson.MAPPER.readValue(json, Settled.class);
  }

  @Override
  public void close() {}

  private UnitStatus status(String query, Duration wait) throws IOException {
    byte[] json = answer(request(UnitPaths.STATUS + query, wait));
    return ApiJson.MAPPER.readValue(json, UnitStatus.class);
  }

  private byte[] post(String target, Duration wait) throws IOException {
    HttpURLConnection http = request(target, wait);
    http.setRequestMethod("POST");
    return answer(http);
  }

  private HttpURLConnection request(String target, Duration wait) throws IOException {
    var http =
        (HttpURLConnection)
            URI.create(access.url() + target).toURL().openConnection(Proxy.NO_PROXY);
    http.setInstanceFollowRedirects(false);
    http.setReadTimeout(Math.toIntExact(ANSWER_WAIT.plus(wait).toMillis()));
    http.setRequestProperty("Authorization", "Bearer " + access.token());
    return http;
  }

  private static byte[] answer(HttpURLConnection http) throws IOException {
    int status = http.getResponseCode();
    boolean fine = status == HttpURLConnection.HTTP_OK;
    try (InputStream in = fine ? http.getInputStream() : http.getErrorStream()) {
      byte[] body = in == null ? new byte[0] : in.readNBytes(64 << 10);
      if (!fine) {
        throw new ApiException(status, ApiJson.MAPPER.readTree(body).path("error").asText());
      }
      return body;
    }
  }

  private static String text(Entry entry) {
    return HexFormat.of().formatHex(Encoder.bytesOf(entry::write));
  }
}
