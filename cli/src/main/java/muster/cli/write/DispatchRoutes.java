package muster.cli.write;

import static java.net.HttpURLConnection.HTTP_ACCEPTED;
import static java.net.HttpURLConnection.HTTP_OK;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import muster.cli.read.DecisionText;
import muster.cli.read.Resolver;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.OwnLog;
import muster.client.decision.Terms;
import muster.client.read.ApiJson;
import muster.client.read.HubClient;
import muster.client.unit.Unit;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/** {@code decide} and {@code resolve} on a unit's HTTP API. */
final class DispatchRoutes {
  static final String DECIDE = "/v1/decide";
  static final String RESOLVE = "/v1/resolve";

  /** No success, so an app that looks at nothing else sends no truck. */
  private static final int HTTP_NO_GO = 422;

  /** Each holds a proof. */
  private static final int MAX_DECIDING = 16;

  record JsonReply(int status, JsonNode body) {}

  /** Waits, as long as the app asked, for queued records to be saved. */
  interface Saving {
    Sent await(long from, long to);
  }

  private final Path folder;
  private final Unit unit;
  private final @Nullable Path hub;
  private final Dispatcher dispatcher;
  private final Semaphore deciding = new Semaphore(MAX_DECIDING, true);

  DispatchRoutes(Path folder, Unit unit, @Nullable Path hub) throws IOException {
    this.folder = folder;
    this.unit = unit;
    this.hub = hub;
    this.dispatcher = new Dispatcher(folder, unit);
  }

  JsonReply decide(InputStream body, Duration fresh, Saving saving) throws IOException {
    unit.requireNotRevoked();
    var fields = new RequestFields(body, "ref", "require", "read", "take", "override", "one_hub");
    Terms terms =
        Terms.parse(
                fields.text("ref"),
                fields.texts("require"),
                fields.texts("read"),
                fields.texts("take"),
                fields.optionalText("override"))
            .withOneHub(fields.flag("one_hub"));
    Dispatcher.Recorded recorded;
    deciding.acquireUninterruptibly();
    try {
      recorded = dispatcher.decide(terms, this::openHub, fresh);
    } finally {
      deciding.release();
    }
    Sent sent = saving.await(recorded.from(), recorded.to());
    boolean refused = recorded.ruling().decision().verdict().equals(Decision.NO_GO);
    return new JsonReply(
        refused ? HTTP_NO_GO : statusOf(sent), DecisionText.json(recorded.ruling(), sent));
  }

  JsonReply resolve(InputStream body, Duration fresh, Saving saving) throws IOException {
    unit.requireNotRevoked();
    var fields = new RequestFields(body, "kind", "key", "value", "seen");
    Resolver.Resolution resolution =
        new Resolver(
                fields.text("kind"), fields.text("key"), fields.json("value"), fields.texts("seen"))
            .resolve(folder, OwnLog.of(unit), openHub(), fresh);
    Sent sent = saving.await(resolution.from(), resolution.to());
    ObjectNode json =
        ApiJson.MAPPER.createObjectNode().put("status", resolution.reading().status());
    resolution.superseded().stream().map(RecordId::text).forEach(json.putArray("superseded")::add);
    json.put("unit", sent.status().unit()).put("seq", sent.from()).put("state", sent.state());
    return new JsonReply(resolution.reading().complete() ? statusOf(sent) : HTTP_ACCEPTED, json);
  }

  private static int statusOf(Sent sent) {
    return sent.saved() ? HTTP_OK : HTTP_ACCEPTED;
  }

  /** Read each time, since a hub writes a new address when it restarts. */
  HubClient openHub() throws IOException {
    if (hub == null) {
      throw new IOException("This unit has no hub to read. Start `muster unit` with --hub.");
    }
    return HubClient.open(hub);
  }
}
