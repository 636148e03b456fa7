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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import muster.api.ApiJson;
import muster.api.ClusterToken;
import muster.api.print.ResultJson;
import muster.client.decision.Cancellation;
import muster.client.decision.Decision;
import muster.client.outbox.KeptLog;
import muster.client.read.ApiAccess;
import muster.client.read.ApiException;
import muster.client.read.Names;
import muster.client.unit.Unit;
import muster.depot.http.LocalConnection;
import muster.depot.http.LocalConnection.AppGoneException;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorSettings;
import muster.proof.codec.MalformedException;
import muster.proof.log.RecordId;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * What the holder of a unit's token may read: no more than the token of the unit's {@code --hub}
 * may.
 */
final class DeskReads {
  /** As {@link MirrorRoute#PATH}. */
  static final String MIRROR = DeskPages.ROOT + "/v1/mirror";

  static final String UNSAVED = DeskPages.ROOT + "/v1/unsaved";

  /** The hub's routes that the console reads. Its token may well be good for others. */
  static final Pattern RELAYED =
      Pattern.compile(
          DeskPages.ROOT
              + "/v1/(status|query|checks|kinds|prove|sample|map(/tile|/outlines)?|attachments(/status)?/[0-9a-f]+)");

  private static final String REFUSED =
      "The hub refuses this unit's token. Ask whoever runs the hub for a new one.";
  private static final int CHUNK_BYTES = 64 << 10;

  private final Unit unit;
  private final DispatchRoutes dispatch;
  private final Mirror mirror;
  private final MirrorRoute fromMirror;

  /** Whether the hub's last word was that the token is no good. */
  private volatile boolean tokenRefused;

  DeskReads(Unit unit, DispatchRoutes dispatch, Mirror mirror) {
    this.unit = unit;
    this.dispatch = dispatch;
    this.mirror = mirror;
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
      reply = dispatch.openHub().relay(path.substring(DeskPages.ROOT.length()), parameters);
    } catch (IOException e) {
      int status = e instanceof ApiException refusal ? refusal.httpStatus() : HTTP_BAD_GATEWAY;
      tokenRefused |= status == HTTP_UNAUTHORIZED;
      // A 401 would tell the page that the unit's own token is wrong.
      app.send(
          status == HTTP_UNAUTHORIZED
              ? LocalRoutes.refusal(HTTP_FORBIDDEN, REFUSED)
              : LocalRoutes.refusal(status, String.valueOf(e.getMessage())));
      return;
    }
    tokenRefused = false;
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
    String why = forbiddingMirror();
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
    if (!decisions.isEmpty() && (tokenRefused || !mayRead(Decision.KIND))) {
      decisions.removeAll();
    }
    return LocalRoutes.whole(200, LocalRoutes.JSON, ApiJson.MAPPER.writeValueAsBytes(found));
  }

  /** Whether the hub's token is known to read this kind. Only its hub can tell that of its own. */
  boolean mayRead(String kind) throws IOException {
    Path hub = dispatch.hub();
    if (hub == null || Files.isDirectory(hub)) {
      return true;
    }
    ClusterToken token = ClusterToken.parse(ApiAccess.read(hub).token());
    if (token != null) {
      return token.grant().reads(kind) && !token.grant().isRevokedIn(unit.roster());
    }
    try (var _ =
        dispatch.openHub().relay("/v1/query", Map.of("kind", List.of(kind), "key", List.of("-")))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Why the desk may not show the mirror, which can have a token of its own; null if it may. */
  private @Nullable String forbiddingMirror() throws IOException {
    Path hub = dispatch.hub();
    MirrorSettings kept = mirror.settings();
    // Whoever has a hub's folder may read all of it.
    if (hub == null || kept == null || Files.isDirectory(hub)) {
      return tokenRefused ? REFUSED : null;
    }
    MirrorSettings own = MirrorSettings.of(hub, kept.parsedScope(), Duration.ZERO);
    // Hubs refuse a replaced key's token too, which says nothing against its holder.
    if (tokenRefused && !own.isOfReplacedKey(unit.folder().roster())) {
      return REFUSED;
    }
    boolean mayRead =
        own.token() == null
            ? own.hub().equals(kept.hub()) || haveOneToken(hub, Path.of(kept.hub()))
            : own.forbidding(unit.folder().roster(), Instant.now()) == null;
    return mayRead
        ? null
        : "This unit's token for its hub may not read all that its mirror keeps, or has ended. Give `muster mirror` and `muster unit` the same --hub.";
  }

  private static boolean haveOneToken(Path one, Path other) {
    try {
      return ApiAccess.read(one).token().equals(ApiAccess.read(other).token());
    } catch (IOException _) {
      return false;
    }
  }
}
