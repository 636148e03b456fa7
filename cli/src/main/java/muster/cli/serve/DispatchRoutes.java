package muster.cli.serve;

import static java.net.HttpURLConnection.HTTP_ACCEPTED;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Semaphore;
import muster.api.ApiJson;
import muster.api.Times;
import muster.cli.read.DecisionText;
import muster.cli.write.Sent;
import muster.client.carry.SuccessorCarry;
import muster.client.count.CountRequest;
import muster.client.count.Counter;
import muster.client.count.Resolver;
import muster.client.count.Settled;
import muster.client.count.Stocktake;
import muster.client.decision.Cancellation;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.Item;
import muster.client.decision.OwnLog;
import muster.client.decision.Requirement;
import muster.client.decision.Take;
import muster.client.decision.Terms;
import muster.client.input.RefusedException;
import muster.client.outbox.Outbox;
import muster.client.read.HubClient;
import muster.client.read.Reading;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.depot.phone.InheritedForms;
import muster.io.disk.BadFolderException;
import muster.proof.file.ProofFile;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/** The routes of a unit's HTTP API that read a hub, such as {@code decide} and {@code count}. */
final class DispatchRoutes {
  static final String DECIDE = "/v1/decide";
  static final String DECIDED = "/v1/decided";
  static final String RESOLVE = "/v1/resolve";
  static final String CANCEL = "/v1/cancel";
  static final String BEGIN_COUNT = "/v1/begin-count";
  static final String COUNT = "/v1/count";
  static final String CARRY = "/v1/carry";
  static final List<String> PATHS =
      List.of(DECIDE, DECIDED, RESOLVE, CANCEL, BEGIN_COUNT, COUNT, CARRY);

  private static final Duration CARRY_PATIENCE = Duration.ofSeconds(30);

  /** No success, so an app that looks at nothing else sends no truck. */
  private static final int HTTP_NO_GO = 422;

  /** Each holds a proof. */
  private static final int MAX_DECIDING = 16;

  record JsonReply(int status, JsonNode body) {
    static JsonReply error(int status, String text) {
      return new JsonReply(status, ApiJson.MAPPER.createObjectNode().put("error", text));
    }
  }

  /** Waits, as long as the app asked, for queued records to be saved. */
  interface Saving {
    Sent await(long from, long to) throws IOException;
  }

  private final OwnLog log;
  private final Unit unit;
  private final DeskHub hub;
  private final Dispatcher dispatcher;
  private final RecentDecisions recent;
  private final Semaphore deciding = new Semaphore(MAX_DECIDING, true);

  DispatchRoutes(Path folder, Unit unit, @Nullable Path hub) throws IOException {
    this.log = OwnLog.of(unit);
    this.unit = unit;
    this.hub = new DeskHub(unit, hub);
    this.recent =
        new RecentDecisions(InstantSource.system(), () -> unit.folder().roster().erasures());
    this.dispatcher = new Dispatcher(folder, unit);
  }

  /** For one of {@link #PATHS}. {@code whileCutOff} waits if a hub says that it cannot save. */
  JsonReply answer(String path, InputStream body, Duration fresh, Saving saving, Saving whileCutOff)
      throws IOException {
    if (!path.equals(DECIDED)) {
      unit.requireNotRevoked();
    }
    Saving afterRead =
        (from, to) -> (hub.saidItCannotSave() ? whileCutOff : saving).await(from, to);
    return switch (path) {
      case DECIDE -> decide(body, fresh, afterRead);
      case DECIDED -> decided(body, afterRead);
      case RESOLVE -> resolve(body, fresh, afterRead);
      case CANCEL -> cancel(body, fresh, afterRead);
      case BEGIN_COUNT -> beginCount(body, fresh);
      case COUNT -> count(body, fresh, afterRead);
      case CARRY -> carry(body, saving);
      default -> throw new IllegalArgumentException(path + " is no route");
    };
  }

  private JsonReply decide(InputStream body, Duration fresh, Saving saving) throws IOException {
    var fields =
        new RequestFields(
            body,
            "id",
            "ref",
            "require",
            "read",
            "take",
            "override",
            "despite",
            "one_hub",
            "dry_run");
    boolean dryRun = fields.flag("dry_run");
    Terms terms =
        Terms.parse(
                dryRun && fields.optionalText("ref") == null
                    ? DecisionText.NO_REF
                    : fields.text("ref"),
                fields.texts(
                    "require",
                    DispatchRoutes::requirement,
                    "kind",
                    "key",
                    "field",
                    "operator",
                    "value"),
                fields.texts("read"),
                fields.texts("take", DispatchRoutes::take, "kind", "key", "amount"),
                fields.optionalText("override"))
            .withDespite(fields.texts("despite"))
            .withOneHub(fields.flag("one_hub"));
    RecentDecisions.Made made;
    boolean[] isRepeat = {true};
    deciding.acquireUninterruptibly();
    try {
      if (dryRun) {
        ObjectNode ruling = DecisionText.dryRunJson(dispatcher.dryRun(terms, hub, fresh));
        return new JsonReply(isNoGo(ruling) ? HTTP_NO_GO : HTTP_OK, ruling);
      }
      made =
          recent.once(
              fields.optionalText("id"),
              terms,
              () -> {
                isRepeat[0] = false;
                return dispatcher.decide(terms, hub, fresh);
              });
    } finally {
      deciding.release();
    }
    return isRepeat[0] ? replyAgain(made, hub, fresh, saving) : reply(made, saving);
  }

  /** The first answer no longer holds for a truck that has been cancelled. */
  private JsonReply replyAgain(
      RecentDecisions.Made made,
      Dispatcher.@Nullable HubOpener asked,
      Duration fresh,
      Saving saving)
      throws IOException {
    String ref = made.terms().ref();
    if (made.terms().takes().isEmpty()
        || isNoGo(recent.ruling(made))
        || !new Cancellation(log, ref).hasEnded(made.from(), asked, fresh)) {
      return reply(made, saving);
    }
    String error = ref + " has since been cancelled, and its stock is back. It may not go.";
    return new JsonReply(
        HTTP_CONFLICT,
        ApiJson.MAPPER.createObjectNode().put("error", error).put("cancelled", true));
  }

  private static String requirement(RequestFields parts) {
    return Requirement.of(
            item(parts), parts.text("field"), parts.text("operator"), parts.text("value"))
        .text();
  }

  private static String take(RequestFields parts) {
    return Take.of(item(parts), parts.text("amount")).text();
  }

  private static Item item(RequestFields parts) {
    return new Item(Keys.one(parts.text("kind"), parts.text("key")));
  }

  private JsonReply decided(InputStream body, Saving saving) throws IOException {
    RecentDecisions.Made made = recent.find(new RequestFields(body, "id").text("id"));
    String unknown =
        "This unit remembers no request with that id. It may have decided on one even so.";
    return made == null
        ? JsonReply.error(HTTP_NOT_FOUND, unknown)
        : replyAgain(made, null, Duration.ZERO, saving);
  }

  private JsonReply reply(RecentDecisions.Made made, Saving saving) throws IOException {
    Sent sent = saving.await(made.from(), made.to());
    ObjectNode ruling = recent.ruling(made);
    return new JsonReply(
        isNoGo(ruling) ? HTTP_NO_GO : sent.httpStatus(),
        ruling.<ObjectNode>setAll(sent.json()).put("time", made.time().toString()));
  }

  private static boolean isNoGo(JsonNode ruling) {
    return ruling.path("verdict").asText().equals(Decision.NO_GO);
  }

  private JsonReply resolve(InputStream body, Duration fresh, Saving saving) throws IOException {
    var fields = new RequestFields(body, "kind", "key", "value", "seen");
    Settled settled =
        new Resolver(
                fields.text("kind"), fields.text("key"), fields.json("value"), fields.texts("seen"))
            .resolve(log, hub.open(), fresh);
    Sent sent = saving.await(settled.from(), settled.to());
    return new JsonReply(
        settled.complete() ? sent.httpStatus() : HTTP_ACCEPTED, json(settled, sent));
  }

  private JsonReply cancel(InputStream body, Duration fresh, Saving saving) throws IOException {
    var fields = new RequestFields(body, "ref", "taken_by", "despite", "override");
    List<Item> despite = fields.texts("despite").stream().map(Item::parse).toList();
    Cancellation.Cancelled done =
        new Cancellation(
                log,
                fields.text("ref"),
                fields.texts("taken_by"),
                despite,
                fields.optionalText("override"))
            .cancel(hub.isNamed() ? hub.open() : null, fresh);
    Sent sent = saving.await(done.from(), done.to());
    ObjectNode json = sent.json().put("receipts_checked", done.receiptsChecked());
    done.refs().forEach(json.putArray("refs")::add);
    done.returned().stream().map(Take::text).forEach(json.putArray("returned")::add);
    done.standingAt().forEach(json.putArray("standing_at")::add);
    return new JsonReply(sent.httpStatus(), json);
  }

  private JsonReply beginCount(InputStream body, Duration fresh) throws IOException {
    var fields = new RequestFields(body, "kind", "key");
    Keys keys = Keys.one(fields.text("kind"), fields.text("key"));
    byte[] proof = new Counter(log).proofNow(keys, hub.open(), fresh).toBytes();
    return new JsonReply(HTTP_OK, ApiJson.MAPPER.createObjectNode().put("seen", proof));
  }

  private JsonReply count(InputStream body, Duration fresh, Saving saving) throws IOException {
    CountRequest request =
        countRequest(
            new RequestFields(
                body,
                "kind",
                "key",
                "value",
                "seen",
                "includes",
                "rest_later",
                "time",
                "replaces"));
    HubClient client = hub.isNamed() ? hub.open() : null;
    Settled settled = new Counter(log).count(request, client, fresh);
    Sent sent = saving.await(settled.from(), settled.to());
    ObjectNode json = json(settled, sent);
    if (client != null && sent.saved()) {
      try {
        json.putPOJO("doubts", new Counter(log).doubts(request.found().keys(), client, fresh));
      } catch (IOException _) {
        // The count is saved, and an error would invite the app to send it again.
      }
    }
    return new JsonReply(sent.httpStatus(), json);
  }

  private static CountRequest countRequest(RequestFields fields) {
    String proof = fields.optionalText("seen");
    String time = fields.optionalText("time");
    ProofFile seen = proof == null ? null : ProofFile.fromBytes(Base64.getDecoder().decode(proof));
    return new CountRequest(
        Stocktake.parse(
            fields.optionalText("kind"),
            fields.optionalText("key"),
            fields.json("value"),
            fields.texts("includes"),
            seen),
        seen,
        fields.flag("rest_later"),
        time == null ? null : Times.ISO_UTC.millis(time),
        fields.texts("replaces").stream().map(RecordId::parse).toList());
  }

  private JsonReply carry(InputStream body, Saving saving) throws IOException {
    UnitFolder old;
    try {
      old = UnitFolder.read(Path.of(new RequestFields(body, "from").text("from")));
    } catch (BadFolderException e) {
      throw new RefusedException(String.valueOf(e.getMessage()), e.wayOut());
    }
    List<String> notes = new ArrayList<>();
    SuccessorCarry carrier = new SuccessorCarry(old, hub.isNamed() ? hub : null, notes::add);
    Outbox.Span span = carrier.carryTo(unit, CARRY_PATIENCE);
    InheritedForms.pass(old, unit.folder().readAgain(), notes::add);
    Sent sent = saving.await(span.from(), span.to()).lacking(carrier.lackedFiles().size());
    ObjectNode json = sent.json().put("records", span.to() - span.from());
    notes.forEach(json.putArray("notes")::add);
    return new JsonReply(sent.httpStatus(), json);
  }

  private static ObjectNode json(Settled settled, Sent sent) {
    ObjectNode json =
        sent.json().put("status", settled.complete() ? Reading.COMPLETE : Reading.PROVISIONAL);
    settled.superseded().stream().map(RecordId::text).forEach(json.putArray("superseded")::add);
    return json;
  }

  DeskHub hub() {
    return hub;
  }
}
