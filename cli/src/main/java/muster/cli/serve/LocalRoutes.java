package muster.cli.serve;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.pouch.Homecoming;
import muster.api.print.ResultJson;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Durations;
import muster.cli.shell.Exit;
import muster.cli.write.Expectation;
import muster.cli.write.NearMisses;
import muster.cli.write.Sent;
import muster.cli.write.Spool;
import muster.cli.write.UnitHandle;
import muster.cli.write.UnitPaths;
import muster.client.attach.Attachments;
import muster.client.input.InputTooLargeException;
import muster.client.input.JsonLines;
import muster.client.input.RefusedException;
import muster.client.outbox.AppendInDoubtException;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.LogMovedException;
import muster.client.outbox.Outbox.Span;
import muster.client.outbox.RecordsLostException;
import muster.client.read.ReadOptions;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitRevokedException;
import muster.client.unit.UnitStatus;
import muster.depot.http.LocalConnection;
import muster.depot.http.LocalConnection.AppGoneException;
import muster.depot.http.UnitServer;
import muster.depot.mirror.Mirror;
import muster.hub.api.RequestTarget;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** What a unit's HTTP API answers. Every request needs the token, but for the desk's files. */
final class LocalRoutes implements UnitServer.Routes {
  private static final String OPENAPI = "/v1/openapi.json";

  /** By path. */
  static final Map<String, String> METHODS =
      Stream.concat(
              Stream.of(UnitPaths.POSTED, DispatchRoutes.PATHS, List.of(ImportRoute.PATH))
                  .flatMap(List::stream)
                  .map(path -> Map.entry(path, "POST")),
              Stream.of(UnitPaths.STATUS, UnitPaths.LOG, MirrorRoute.PATH, OPENAPI)
                  .map(path -> Map.entry(path, "GET")))
          .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

  /** How often a waiting request looks whether its app is still there. */
  private static final Duration TURN = Duration.ofMillis(250);

  private static final int CHUNK_CHARS = 64 << 10;
  static final String BYTES = "application/octet-stream";
  private static final String BEARER = "Bearer ";
  static final String JSON = "application/json";

  private final Path folder;
  private final UnitHandle.Local handle;
  private final DispatchRoutes dispatch;
  private final DeskReads desk;
  private final ImportRoute imports;
  private final NearMisses nearMisses;
  private final byte[] token;
  private final Consumer<String> log;

  LocalRoutes(
      UnitFolder unit,
      UnitHandle.Local handle,
      DispatchRoutes dispatch,
      Mirror mirror,
      String token,
      Consumer<String> log)
      throws IOException {
    this.folder = unit.path();
    this.nearMisses = NearMisses.after(unit);
    this.handle = handle;
    this.dispatch = dispatch;
    this.desk = new DeskReads(handle.unit(), dispatch.hub(), mirror);
    this.imports = new ImportRoute(handle.unit(), dispatch.hub());
    this.token = token.getBytes(UTF_8);
    this.log = log;
  }

  @Override
  public void answer(HttpRequest request, LocalConnection app) throws IOException {
    try {
      route(request, app);
    } catch (AppGoneException e) {
      throw e;
    } catch (RefusedException e) {
      refuse(app, HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
    } catch (IllegalArgumentException | TypeConversionException e) {
      refuse(app, HTTP_BAD_REQUEST, "Nothing was written: " + e.getMessage());
    } catch (CommandFailure e) {
      refuse(
          app,
          e.exitCode() == Exit.BAD_INPUT ? HTTP_BAD_REQUEST : HTTP_UNAVAILABLE,
          (e.getMessage() + " " + e.wayOut()).strip());
    } catch (IdInUseException e) {
      refuse(app, HTTP_CONFLICT, String.valueOf(e.getMessage()));
    } catch (UnitRevokedException e) {
      refuse(app, HTTP_FORBIDDEN, String.valueOf(e.getMessage()));
    } catch (LogMovedException | RecordsLostException e) {
      refuse(app, HTTP_PRECON_FAILED, String.valueOf(e.getMessage()));
    } catch (AppendInDoubtException e) {
      refuse(app, HTTP_INTERNAL_ERROR, String.valueOf(e.getMessage()));
    } catch (InputTooLargeException e) {
      refuse(app, HTTP_ENTITY_TOO_LARGE, String.valueOf(e.getMessage()));
    } catch (UncheckedIOException e) {
      fail(app, Objects.requireNonNull(e.getCause()));
    } catch (IOException | RuntimeException e) {
      fail(app, e);
    }
  }

  @Override
  public void fail(LocalConnection app, Exception cause) throws IOException {
    String text = cause instanceof IOException ? cause.getMessage() : null;
    text = Objects.requireNonNullElse(text, cause.toString());
    log.accept("A request failed: " + text);
    refuse(app, HTTP_UNAVAILABLE, text);
  }

  @Override
  public boolean hasToken(HttpRequest request) {
    String offered = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return offered.regionMatches(true, 0, BEARER, 0, BEARER.length())
        && MessageDigest.isEqual(token, offered.substring(BEARER.length()).strip().getBytes(UTF_8));
  }

  private void route(HttpRequest request, LocalConnection app) throws IOException {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    HttpResponse file = DeskPages.answer(request, path);
    if (DeskPages.isForeign(request, path)) {
      refuse(app, HTTP_FORBIDDEN, "A unit serves only its own pages, at 127.0.0.1 or localhost.");
    } else if (file != null) {
      app.send(file);
    } else if (!hasToken(request)) {
      HttpResponse refusal =
          refusal(
              HTTP_UNAUTHORIZED, "Send `Authorization: Bearer TOKEN`, from the unit's api.json.");
      refusal.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      app.send(refusal);
    } else if (request.method().equals(HttpMethod.GET)
        && DeskReads.RELAYED.matcher(path).matches()) {
      desk.relay(path, RequestTarget.decode(request.uri()).parameters(), app);
    } else if (request.method().equals(HttpMethod.GET) && path.equals(DeskReads.MIRROR)) {
      app.send(
          desk.mirror(parameters(RequestTarget.decode(request.uri()), MirrorRoute.PARAMETERS)));
    } else if (request.method().equals(HttpMethod.GET) && path.equals(DeskReads.UNSAVED)) {
      app.send(desk.unsaved());
    } else {
      routeApi(request, app);
    }
  }

  private void routeApi(HttpRequest request, LocalConnection app) throws IOException {
    QueryStringDecoder target = RequestTarget.decode(request.uri());
    String method = METHODS.get(target.path());
    if (method == null) {
      refuse(
          app,
          HTTP_NOT_FOUND,
          "A unit serves POST " + UnitPaths.APPEND + ", and what GET " + OPENAPI + " lists.");
    } else if (!request.method().name().equals(method)) {
      HttpResponse refusal = refusal(HTTP_BAD_METHOD, "Use " + method + ".");
      refusal.headers().set(HttpHeaderNames.ALLOW, method);
      app.send(refusal);
    } else {
      serve(request, target, app);
    }
  }

  private void serve(HttpRequest request, QueryStringDecoder target, LocalConnection app)
      throws IOException {
    switch (target.path()) {
      case UnitPaths.APPEND -> {
        InputTooLargeException.check(HttpUtil.getContentLength(request, 0L), 0);
        append(app, parameters(target, "wait", "expect"));
      }
      case ImportRoute.PATH -> {
        InputTooLargeException.check(HttpUtil.getContentLength(request, 0L), 0);
        importFile(app, target.parameters());
      }
      case UnitPaths.ATTACHMENTS -> {
        InputTooLargeException.checkAttachment(HttpUtil.getContentLength(request, 0L));
        String type = request.headers().get(HttpHeaderNames.CONTENT_TYPE);
        String kind = parameters(target, "kind").get("kind");
        Attachment added = handle.unit().attachments().add(app.body(), type, kind);
        app.send(json(HTTP_OK, ResultJson.fieldsOf(added)));
      }
      case UnitPaths.STATUS -> status(app, parameters(target, "size", "wait"));
      case MirrorRoute.PATH -> app.send(desk.mirror(parameters(target, MirrorRoute.PARAMETERS)));
      case OPENAPI ->
          app.send(
              whole(HTTP_OK, JSON, IOUtils.resourceToByteArray("/muster/cli/serve/openapi.json")));
      case UnitPaths.SETTLE ->
          app.send(
              json(HTTP_OK, handle.settle(waitOf(parameters(target, "wait"), "30s"), app::gone)));
      case UnitPaths.ROOM -> {
        handle.unit().makeRoom();
        app.send(bytes(new byte[0]));
      }
      case UnitPaths.GIVE_OUT -> giveOut(app, entryOf(target, "end"));
      case UnitPaths.TAKE -> {
        handle.take(Decoder.whole(app.body().readNBytes(Homecoming.MAX_BYTES), Homecoming::read));
        app.send(bytes(new byte[0]));
      }
      case UnitPaths.LOG -> ownLog(app, entryOf(target, "place"));
      case UnitPaths.RECORDS -> takeRecords(app, entryOf(target, "after"));
      default -> dispatch(app, target.path(), parameters(target, "fresh", "wait"));
    }
  }

  private void append(LocalConnection app, Map<String, String> parameters) throws IOException {
    Duration wait = waitOf(parameters, "30s");
    String expected = parameters.get("expect");
    Expectation expect = expected == null ? null : Expectation.parse(expected);
    Span span;
    Map<Long, String> warnings;
    try (Spool spool = new Spool(folder)) {
      spool.addAll(new JsonLines(app.body())::next, _ -> {});
      warnings = nearMisses.in(spool);
      if (expect != null) {
        expect.check(handle);
      }
      span = handle.append(null, spool);
    }
    String next = expect == null ? null : expect.next(handle);
    Sent sent = sentWithAttachments(app, span.from(), span.to(), span.from(), wait);
    var code = HttpResponseStatus.valueOf(sent.httpStatus());
    HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, code);
    head.headers().set(HttpHeaderNames.CONTENT_TYPE, "application/x-ndjson");
    HttpUtil.setContentLength(
        head, sent.lines(warnings, next).mapToLong(line -> line.getBytes(UTF_8).length).sum());
    app.send(head);
    for (Iterator<String> lines = sent.lines(warnings, next).iterator(); lines.hasNext(); ) {
      StringBuilder chunk = new StringBuilder();
      while (lines.hasNext() && chunk.length() < CHUNK_CHARS) {
        chunk.append(lines.next());
      }
      app.send(new DefaultHttpContent(Unpooled.copiedBuffer(chunk, UTF_8)));
    }
    app.send(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  private void importFile(LocalConnection app, Map<String, List<String>> parameters)
      throws IOException {
    Duration wait =
        waitOf(Map.of("wait", parameters.getOrDefault("wait", List.of("30s")).getLast()), "");
    DispatchRoutes.JsonReply reply =
        imports.answer(app.body(), parameters, (from, to) -> sent(app, from, to, wait));
    app.send(json(reply.status(), reply.body()));
  }

  private void dispatch(LocalConnection app, String path, Map<String, String> parameters)
      throws IOException {
    Duration wait = waitOf(parameters, "30s");
    Duration fresh = Durations.parse(parameters.getOrDefault("fresh", "5s"));
    MalformedException.require(
        fresh.compareTo(ReadOptions.MAX_FRESH) <= 0, "fresh may be at most 60s");
    DispatchRoutes.Saving saving =
        // A carry also takes over the files of the records that it need not copy.
        (from, to) ->
            sentWithAttachments(app, from, to, path.equals(DispatchRoutes.CARRY) ? 0 : from, wait);
    DispatchRoutes.Saving whileCutOff =
        parameters.containsKey("wait")
            ? saving
            : (from, to) -> Sent.onceAccepted(time -> sent(app, from, to, time), wait);
    DispatchRoutes.JsonReply reply = dispatch.answer(path, app.body(), fresh, saving, whileCutOff);
    app.send(json(reply.status(), reply.body()));
  }

  private Sent sent(LocalConnection app, long from, long to, Duration wait) {
    try {
      return new Sent(folder, from, to, awaitSaved(app, to, wait));
    } catch (IOException stopping) {
      // The records are queued, and an error would invite the app to send them again.
      return new Sent(folder, from, to, handle.unit().status(to));
    }
  }

  private Sent sentWithAttachments(
      LocalConnection app, long from, long to, long attachedFrom, Duration wait)
      throws IOException {
    long deadlineNanos = System.nanoTime() + wait.toNanos();
    Sent sent = sent(app, from, to, wait);
    Attachments attachments = handle.unit().attachments();
    long left = attachments.unsaved(attachedFrom, to);
    while (left > 0
        && sent.saved()
        && System.nanoTime() < deadlineNanos
        && attachments.isOpen()
        && !app.gone()) {
      left = attachments.awaitSaved(attachedFrom, to, TURN);
    }
    return new Sent(folder, from, to, sent.status(), left);
  }

  private void takeRecords(LocalConnection app, @Nullable Entry after) throws IOException {
    Encoder before = new Encoder();
    try (Spool spool = new Spool(folder)) {
      spool.addAll(Spool.source(app.body()), _ -> {});
      if (app.gone()) {
        // The command was killed, and the next one may have looked for these records already.
        throw new AppGoneException();
      }
      handle.append(after, spool).before().write(before);
    }
    app.send(bytes(before.toByteArray()));
  }

  /** With no end, it only makes the queue ready to leave. */
  private void giveOut(LocalConnection app, @Nullable Entry end) throws IOException {
    if (end != null) {
      handle.giveOut(end);
    }
    long size = end == null ? handle.protectQueue() : end.size();
    app.send(bytes(new Encoder().varint(size).toByteArray()));
  }

  private void ownLog(LocalConnection app, @Nullable Entry asked) throws IOException {
    app.send(
        asked == null
            ? bytes(Encoder.bytesOf(handle.end()::write))
            : json(HTTP_OK, handle.place(asked)));
  }

  /** An entry as a parameter. */
  private static @Nullable Entry entryOf(QueryStringDecoder target, String name) {
    String text = parameters(target, name).get(name);
    return text == null ? null : Decoder.whole(HexFormat.of().parseHex(text), Entry::read);
  }

  static HttpResponse bytes(byte[] body) {
    return whole(HTTP_OK, BYTES, body);
  }

  static HttpResponse json(int status, Object value) throws IOException {
    return whole(status, JSON, ApiJson.MAPPER.writeValueAsBytes(value));
  }

  private void status(LocalConnection app, Map<String, String> parameters) throws IOException {
    String size = parameters.get("size");
    UnitStatus status =
        size == null
            ? handle.unit().status()
            : awaitSaved(app, Long.parseLong(size), waitOf(parameters, "0"));
    app.send(json(HTTP_OK, status));
  }

  /** It polls, to see whether the app has gone. */
  private UnitStatus awaitSaved(LocalConnection app, long size, Duration wait) throws IOException {
    long deadlineNanos = System.nanoTime() + wait.toNanos();
    while (true) {
      long leftNanos = deadlineNanos - System.nanoTime();
      UnitStatus status =
          handle.awaitSaved(size, Duration.ofNanos(Math.min(leftNanos, TURN.toNanos())));
      if (status.saved() >= size || leftNanos <= TURN.toNanos() || app.gone()) {
        return status;
      }
    }
  }

  private static Duration waitOf(Map<String, String> parameters, String otherwise) {
    Duration wait = Durations.parse(parameters.getOrDefault("wait", otherwise));
    MalformedException.require(wait.compareTo(UnitPaths.MAX_WAIT) <= 0, "wait may be at most 1h");
    return wait;
  }

  private static Map<String, String> parameters(QueryStringDecoder target, String... known) {
    Map<String, String> parameters = new HashMap<>();
    target
        .parameters()
        .forEach((name, values) -> {
          MalformedException.require(List.of(known).contains(name), name + " is not a parameter");
          parameters.put(name, values.getLast());
        });
    return parameters;
  }

  @Override
  public void refuse(LocalConnection app, int status, String text) throws IOException {
    app.send(refusal(status, text));
  }

  static HttpResponse refusal(int status, String text) throws IOException {
    return json(status, Map.of("error", text));
  }

  static HttpResponse whole(int status, String type, byte[] body) {
    HttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, type);
    HttpUtil.setContentLength(response, body.length);
    return DeskPages.guarded(response);
  }
}
