package muster.cli.serve;

import static java.net.HttpURLConnection.HTTP_BAD_GATEWAY;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import muster.api.ApiJson;
import muster.api.print.ResultJson;
import muster.client.decision.Cancellation;
import muster.client.decision.Decision;
import muster.client.outbox.KeptLog;
import muster.client.read.ApiException;
import muster.client.read.Names;
import muster.client.unit.Unit;
import muster.depot.http.LocalConnection;
import muster.depot.http.LocalConnection.AppGoneException;
import muster.depot.mirror.Mirror;
import muster.proof.codec.MalformedException;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;

/** The desk's routes that show records: no more of them than its {@link DeskHub} allows. */
final class DeskReads {
  /** As {@link MirrorRoute#PATH}. */
  static final String MIRROR = DeskPages.ROOT + "/v1/mirror";

  static final String UNSAVED = DeskPages.ROOT + "/v1/unsaved";

  /** The hub's routes that the console reads. Its token may well be good for others. */
  static final Pattern RELAYED =
      Pattern.compile(
          DeskPages.ROOT
              + "/v1/(status|query|checks|kinds|prove|sample|map(/tile|/outlines)?|attachments(/status)?/[0-9a-f]+)");

  private static final int CHUNK_BYTES = 64 << 10;

  private final Unit unit;
  private final DeskHub hub;
  private final MirrorRoute fromMirror;

  DeskReads(Unit unit, DeskHub hub, Mirror mirror) {
    this.unit = unit;
    this.hub = hub;
    this.fromMirror = new MirrorRoute(unit, mirror);
  }

  /** Passes on the hub's reply as it comes. The page never sees the hub's token. */
  void relay(String path, Map<String, List<String>> parameters, LocalConnection app)
      throws IOException {
    MalformedException.require(
        parameters.keySet().stream().allMatch(name -> name.matches("[a-z_]+")),
        "that is not a parameter");
    InputStream reply;
    try {
      reply = hub.relay(path.substring(DeskPages.ROOT.length()), parameters);
    } catch (IOException e) {
      int status = e instanceof ApiException refusal ? refusal.httpStatus() : HTTP_BAD_GATEWAY;
      // A 401 would tell the page that the unit's own token is wrong.
      app.send(
          status == HTTP_UNAUTHORIZED
              ? LocalRoutes.refusal(HTTP_FORBIDDEN, DeskHub.REFUSED)
              : LocalRoutes.refusal(status, String.valueOf(e.getMessage())));
      return;
    }
    try (reply) {
      HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
      head.headers().set(HttpHeaderNames.CONTENT_TYPE, LocalRoutes.BYTES);
      HttpUtil.setTransferEncodingChunked(head, true);
      app.send(DeskPages.guarded(head));
      byte[] chunk = reply.readNBytes(CHUNK_BYTES);
      while (chunk.length > 0) {
        app.send(new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)));
        chunk = reply.readNBytes(CHUNK_BYTES);
      }
    } catch (IOException _) {
      // To end the connection here tells the page that the reply is not whole.
      throw new AppGoneException();
    }
    app.send(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  /** The only way in which the unit's server answers from its mirror. */
  HttpResponse mirror(Map<String, String> parameters) throws IOException {
    String why = hub.forbiddingMirror();
    return why == null ? fromMirror.answer(parameters) : LocalRoutes.refusal(HTTP_FORBIDDEN, why);
  }

  /** The unit's decisions that hubs may lack, and the ids of those that it has cancelled since. */
  HttpResponse unsaved() throws IOException {
    long self = unit.folder().self().id();
    ResultJson json = new ResultJson(new Names(unit.roster()), false);
    ObjectNode found = ApiJson.MAPPER.createObjectNode();
    ArrayNode decisions = found.putArray("decisions");
    ArrayNode cancelled = found.putArray("cancelled");
    KeptLog.Visitor visitor =
        (before, record, after) -> {
          if (record.kind().equals(Decision.KIND)) {
            RecordId id = new RecordId(self, before.size(), after.root());
            decisions.add(json.of(Report.of(id, record, false, Report.Status.COUNTED, false)));
          } else if (record.kind().equals(Cancellation.KIND)) {
            record.supersedes().forEach(id -> cancelled.add(id.text()));
          }
        };
    var _ = unit.offline().kept().read(unit.status().saved(), Long.MAX_VALUE, visitor);
    if (!decisions.isEmpty() && (hub.refusesToken() || !hub.mayReadNow(Decision.KIND))) {
      decisions.removeAll();
    }
    return LocalRoutes.json(200, found);
  }
}
