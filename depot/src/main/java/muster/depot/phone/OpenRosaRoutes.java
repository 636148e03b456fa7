package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.Words;
import muster.client.input.RefusedException;
import muster.client.outbox.IdInUseException;
import muster.client.unit.UnitRevokedException;
import muster.depot.http.LocalConnection;
import muster.depot.http.UnitServer;
import muster.proof.codec.MalformedException;
import muster.proof.log.Attachment;
import org.w3c.dom.Element;

/** OpenRosa's requests: the list of forms, a form, its manifest and media, and a submission. */
record OpenRosaRoutes(
    Devices devices,
    PhoneConnections connections,
    CurrentForms forms,
    CarriedLists lists,
    Submissions submissions,
    Duration saveWait,
    Consumer<String> log)
    implements UnitServer.Routes {
  private static final String XML = "text/xml; charset=utf-8";
  private static final int CHUNK_BYTES = 16 << 10;
  private static final int MAX_MESSAGE_CHARS = 500;

  @Override
  public boolean hasToken(HttpRequest request) {
    return devices.senderOf(request) != null;
  }

  @Override
  public void answer(HttpRequest request, LocalConnection app) throws IOException {
    Devices.Login phone = devices.senderOf(request);
    if (phone == null) {
      tell(app, 401, Devices.NOT_ADMITTED);
      return;
    }
    connections.use(phone, app);
    try {
      submissions.admit(phone);
      route(phone, request, app);
    } catch (LocalConnection.AppGoneException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      log.accept("warning: Phone " + phone.name() + ": " + brief(outcomeOf(e).message()));
      fail(app, e);
    }
  }

  @Override
  public void refuse(LocalConnection app, int status, String reason) throws IOException {
    tell(app, status, reason);
  }

  @Override
  public void fail(LocalConnection app, Exception problem) throws IOException {
    Submissions.Outcome outcome = outcomeOf(problem);
    tell(app, outcome.status(), outcome.message());
  }

  private static Submissions.Outcome outcomeOf(Exception problem) {
    String cause = String.valueOf(problem.getMessage());
    return switch (problem) {
      case PhoneRefusal refusal ->
          new Submissions.Outcome(refusal.status(), cause + " Nothing was written.");
      case MalformedException _ ->
          new Submissions.Outcome(400, "Refused: " + cause + ". Nothing was written.");
      case IdInUseException _ ->
          new Submissions.Outcome(409, "Another submission has this id. Nothing was written.");
      case RefusedException _ -> new Submissions.Outcome(403, cause);
      case UnitRevokedException _ ->
          new Submissions.Outcome(403, "This unit has been revoked. Send the form to another.");
      default ->
          new Submissions.Outcome(503, "The unit cannot do this now, so try again later. " + cause);
    };
  }

  private void route(Devices.Login phone, HttpRequest request, LocalConnection app)
      throws IOException {
    QueryStringDecoder uri = new QueryStringDecoder(request.uri());
    UnaryOperator<String> parameter =
        name -> uri.parameters().getOrDefault(name, List.of("")).getFirst();
    String id = parameter.apply("formID");
    // A unit may have several addresses, and this one is known to work for the phone.
    String base = "https://" + request.headers().get(HttpHeaderNames.HOST, "");
    switch (request.method() + " " + uri.path()) {
      case "GET /formList", "HEAD /formList" -> send(app, 200, formList(base, id));
      case "GET /form.xml" -> send(app, 200, XML, forms.get().find(id, null).xml().content());
      case "GET /manifest" -> send(app, 200, manifest(base, forms.get().find(id, null)));
      case "GET /media" ->
          send(
              app,
              200,
              Attachment.UNKNOWN_TYPE,
              media(forms.get().find(id, null), parameter.apply("name")).content());
      case "HEAD /submission", "GET /submission" ->
          send(app, 204, XML, InputStream::nullInputStream);
      case "POST /submission" -> {
        Submissions.Outcome outcome = submissions.take(phone, request, app.body(), saveWait);
        if (outcome.status() == 403) {
          log.accept("warning: Phone " + phone.name() + ": " + outcome.message());
        }
        tell(app, outcome.status(), outcome.message());
      }
      default ->
          throw new PhoneRefusal(
              404, "This unit serves ODK Collect and KoboCollect, at /formList and /submission.");
    }
  }

  private Element formList(String base, String onlyId) {
    Element list = Xml.root("http://openrosa.org/xforms/xformsList", "xforms");
    for (FormFolder.Form form : forms.get().offered()) {
      if (onlyId.isEmpty() || onlyId.equals(form.blank().id())) {
        Element entry = Xml.add(list, "xform");
        Xml.add(entry, "formID", form.blank().id());
        Xml.add(entry, "name", form.blank().title());
        Xml.add(entry, "version", form.blank().version());
        Xml.add(entry, "hash", form.xml().hash());
        Xml.add(entry, "downloadUrl", base + "/form.xml" + query(form));
        if (!mediaNames(form).isEmpty()) {
          Xml.add(entry, "manifestUrl", base + "/manifest" + query(form));
        }
      }
    }
    return list;
  }

  private Element manifest(String base, FormFolder.Form form) throws IOException {
    Element manifest = Xml.root("http://openrosa.org/xforms/xformsManifest", "manifest");
    for (String name : mediaNames(form)) {
      Element entry = Xml.add(manifest, "mediaFile");
      Xml.add(entry, "filename", name);
      Xml.add(entry, "hash", media(form, name).hash());
      Xml.add(
          entry,
          "downloadUrl",
          base + "/media" + query(form) + "&name=" + URLEncoder.encode(name, UTF_8));
    }
    return manifest;
  }

  private static List<String> mediaNames(FormFolder.Form form) {
    return Stream.concat(
            form.media().keySet().stream(), form.rules().kindsByFile().keySet().stream())
        .distinct()
        .toList();
  }

  private ServedFile media(FormFolder.Form form, String name) throws IOException {
    String kind = form.rules().kindsByFile().get(name);
    ServedFile file = kind == null ? form.media().get(name) : lists.latest(kind);
    if (file == null) {
      throw new PhoneRefusal(404, "The form has no such file.");
    }
    return file;
  }

  private static String query(FormFolder.Form form) {
    return "?formID=" + URLEncoder.encode(form.blank().id(), UTF_8);
  }

  /** A message may quote what the phone sent. */
  private static String brief(String message) {
    return Words.plain(
        message
            .codePoints()
            .limit(MAX_MESSAGE_CHARS)
            .mapToObj(Character::toString)
            .collect(Collectors.joining()));
  }

  private static void tell(LocalConnection app, int status, String message) throws IOException {
    Element response = Xml.root("http://openrosa.org/http/response", "OpenRosaResponse");
    Xml.add(response, "message", brief(message));
    send(app, status, response);
  }

  private static void send(LocalConnection app, int status, Element xml) throws IOException {
    send(app, status, XML, () -> new ByteArrayInputStream(Xml.bytes(xml)));
  }

  private static void send(LocalConnection app, int status, String type, ServedFile.Content content)
      throws IOException {
    HttpResponse head =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
    head.headers()
        .set("Content-Type", type)
        .set("Cache-Control", "no-store")
        .set(
            "Date",
            DateTimeFormatter.RFC_1123_DATE_TIME.format(Instant.now().atOffset(ZoneOffset.UTC)))
        .set("X-OpenRosa-Version", "1.0")
        .set("X-OpenRosa-Accept-Content-Length", PostedForm.ADVISED_BYTES);
    if (status == 401) {
      head.headers().set("WWW-Authenticate", "Basic realm=\"Muster\"");
    }
    HttpUtil.setTransferEncodingChunked(head, status != 204);
    try (InputStream in = content.open()) {
      app.send(head);
      for (byte[] chunk = in.readNBytes(CHUNK_BYTES);
          chunk.length > 0;
          chunk = in.readNBytes(CHUNK_BYTES)) {
        app.send(new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)));
      }
      app.send(LastHttpContent.EMPTY_LAST_CONTENT);
    }
  }
}
