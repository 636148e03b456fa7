package muster.api.print;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.client.read.Names;
import muster.client.read.ProtectedJson;
import muster.proof.log.Attachment;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.Mention;
import muster.proof.merge.Part;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.roster.Roster;

/** Renders a canonical answer as the API's JSON. */
public final class ResultJson {
  private interface Fields<T> {
    void put(JsonGenerator json, T item) throws IOException;
  }

  private final Names names;
  private final boolean withBlobs;
  private final Map<RecordId, List<RecordId>> supersedesDenied;

  /** {@code withBlobs} says whether to show the blobs that the answer carries. */
  public ResultJson(Roster roster, boolean withBlobs) {
    this(new Names(roster), withBlobs);
  }

  public ResultJson(Names names, boolean withBlobs) {
    this(names, withBlobs, Map.of());
  }

  private ResultJson(
      Names names, boolean withBlobs, Map<RecordId, List<RecordId>> supersedesDenied) {
    this.withBlobs = withBlobs;
    this.names = names;
    this.supersedesDenied = supersedesDenied;
  }

  /** The same, but each of these records also shows what it lists and may not supersede. */
  public ResultJson marking(Map<RecordId, List<RecordId>> denied) {
    return new ResultJson(names, withBlobs, denied);
  }

  /** As answers list it, and as a unit's API takes it. */
  public static JsonNode fieldsOf(Attachment file) {
    return ApiJson.MAPPER
        .createObjectNode()
        .put("sha256", file.hash().hex())
        .put("size", file.size())
        .put("type", file.type());
  }

  public List<JsonNode> of(Answer answer) {
    return answer.results().stream().map(this::of).toList();
  }

  public JsonNode of(Result result) {
    try {
      return ApiJson.MAPPER.readTree(utf8(result));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * As {@link #of}, but with no text in between, for a table. It lists candidates only if they
   * disagree.
   */
  public JsonNode forTable(Result result) {
    if (result instanceof Result.Latest latest && !latest.contested() && isBare(latest.winner())) {
      // Nearly every row of a long table is such, and this takes half the time.
      Candidate winner = latest.winner();
      return ApiJson.MAPPER
          .createObjectNode()
          .put("kind", latest.series().kind())
          .put("key", latest.series().key())
          .put("op", Op.SET.text())
          .<ObjectNode>set("value", valueOf(winner.content()))
          .put("unit", names.unit(winner.id().unit()))
          .put("seq", winner.id().position())
          .put("time", Instant.ofEpochMilli(winner.timeMillis()).toString())
          .put("record_id", winner.id().text())
          .put("contested", false);
    }
    try (TokenBuffer tokens =
        new TokenBuffer(ApiJson.MAPPER, false) {
          @Override
          public void writeObject(Object value) throws IOException {
            if (value instanceof JsonNode) {
              writeEmbeddedObject(value);
            } else {
              super.writeObject(value);
            }
          }
        }) {
      tokens.writeStartObject();
      if (result instanceof Result.Latest latest && !latest.contested()) {
        putWinner(putSeries(tokens, latest, Op.SET), latest, valueOf(latest.winner().content()));
      } else {
        put(tokens, result);
      }
      tokens.writeEndObject();
      return ApiJson.MAPPER.readTree(tokens.asParser());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isBare(Candidate report) {
    Content content = report.content();
    return content.attachments().isEmpty()
        && content.blobLength() == 0
        && content.protection() == null;
  }

  /** Written straight out, since a hot key has a thousand parts and a tree of them is slow. */
  public byte[] utf8(Result result) {
    return written(result, true);
  }

  /** A change that is listed although it does not meet the follower's filter. */
  public byte[] unmatched(Report change) {
    return written(change, false);
  }

  private byte[] written(Result result, boolean matches) {
    ByteArrayBuilder bytes = new ByteArrayBuilder();
    try (JsonGenerator json = ApiJson.MAPPER.createGenerator(bytes)) {
      json.writeStartObject();
      put(json, result);
      if (!matches) {
        json.writeBooleanField("matches", false);
      }
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private void put(JsonGenerator json, Result result) throws IOException {
    switch (result) {
      case Result.Sum sum -> putSum(putSeries(json, sum, Op.ADD), sum);
      case Result.Latest latest -> putLatest(putSeries(json, latest, Op.SET), latest);
      case Result.Log log ->
          putEach(putSeries(json, log, Op.LOG), "value", log.reports(), this::putReport);
      case Report report -> putReport(putSeries(json, report, report.op()), report);
      case Result.Doubt doubt -> {
        put(json, doubt.subject());
        json.writeStringField("cause", doubt.cause().text());
      }
    }
  }

  private static JsonGenerator putSeries(JsonGenerator json, Result result, Op op)
      throws IOException {
    json.writeStringField("kind", result.series().kind());
    json.writeStringField("key", result.series().key());
    json.writeStringField("op", op.text());
    return json;
  }

  private void putSum(JsonGenerator json, Result.Sum sum) throws IOException {
    Part last = Collections.max(sum.parts(), Comparator.comparingLong(Part::timeMillis));
    json.writeNumberField("value", sum.total());
    putAuthor(json, last.unit(), last.position(), last.timeMillis());
    putEach(json, "parts", sum.parts(), this::putPart);
  }

  private void putPart(JsonGenerator json, Part part) throws IOException {
    json.writeNumberField("value", part.sum());
    json.writeNumberField("records", part.count());
    putAuthor(json, part.unit(), part.position(), part.timeMillis());
  }

  private void putWinner(JsonGenerator json, Result.Latest latest, JsonNode value)
      throws IOException {
    Candidate winner = latest.winner();
    putRecord(json, winner.id(), winner.timeMillis(), winner.content(), value);
    putProtection(json, winner.content(), false);
    json.writeBooleanField("contested", latest.contested());
  }

  private void putLatest(JsonGenerator json, Result.Latest latest) throws IOException {
    Candidate winner = latest.winner();
    JsonNode value = valueOf(winner.content());
    putWinner(json, latest, value);
    Map<RecordId, Candidate> shown =
        latest.candidates().stream()
            .collect(Collectors.toMap(Candidate::id, c -> c, (first, _) -> first));
    putEach(
        json,
        "candidates",
        latest.mentions(),
        (to, mention) -> {
          Candidate candidate = shown.get(mention.id());
          if (candidate != null) {
            JsonNode its =
                candidate.id().equals(winner.id()) ? value : valueOf(candidate.content());
            putRecord(to, candidate.id(), candidate.timeMillis(), candidate.content(), its);
            putProtection(to, candidate.content(), true);
          } else {
            putOmitted(to, mention);
          }
        });
  }

  private void putOmitted(JsonGenerator json, Mention mention) throws IOException {
    json.writeBooleanField("omitted", true);
    putAuthor(json, mention.id().unit(), mention.id().position(), mention.timeMillis());
    json.writeStringField("record_id", mention.id().text());
  }

  private static JsonNode valueOf(Content content) {
    return ApiJson.valueOf(content.valueText());
  }

  private void putReport(JsonGenerator json, Report report) throws IOException {
    putRecord(json, report.id(), report.timeMillis(), report.content(), valueOf(report.content()));
    putProtection(json, report.content(), true);
    if (!report.requestId().isEmpty()) {
      json.writeStringField("request_id", report.requestId());
    }
    if (!report.supersedes().isEmpty()) {
      json.writePOJOField("supersedes", report.supersedes().stream().map(RecordId::text).toList());
      List<RecordId> denied = supersedesDenied.get(report.id());
      if (denied != null) {
        json.writePOJOField("supersedes_denied", denied.stream().map(RecordId::text).toList());
      }
    }
    putDetails(json, report.details());
    json.writeStringField("state", report.status().name().toLowerCase(Locale.ROOT));
    json.writeBooleanField("superseded", report.superseded());
  }

  private static void putDetails(JsonGenerator json, Details details) throws IOException {
    if (!details.name().isEmpty()) {
      json.writeStringField("name", details.name());
    }
    if (details.row() != null) {
      json.writeStringField("sheet", details.row().sheet());
    }
    if (details.origin() != null) {
      json.writeStringField("copy_of", details.origin().text());
    }
    if (details.role() == RecordRole.TAKE || details.role() == RecordRole.CANCEL) {
      json.writeStringField("role", details.role().name().toLowerCase(Locale.ROOT));
    }
    if (details.sheet() != null) {
      json.writeStringField("version", details.sheet().version().hex());
    }
    Count count = details.count();
    if (count != null && !(count.names().isEmpty() && count.records().isEmpty())) {
      json.writePOJOField(
          "includes",
          Stream.concat(count.names().stream(), count.records().stream().map(RecordId::text))
              .toList());
    }
  }

  private void putRecord(
      JsonGenerator json, RecordId id, long timeMillis, Content content, JsonNode value)
      throws IOException {
    json.writePOJOField("value", value);
    putAuthor(json, id.unit(), id.position(), timeMillis);
    json.writeStringField("record_id", id.text());

    if (!content.attachments().isEmpty()) {
      json.writePOJOField(
          "attachments", content.attachments().stream().map(ResultJson::fieldsOf).toList());
    }
    if (content.blobLength() > 0) {
      json.writeNumberField("blob_bytes", content.blobLength());
      json.writeStringField("blob_sha256", content.blobHash().hex());
      if (withBlobs && content.blob() != null) {
        json.writeBinaryField("blob", content.blob().toArray());
      }
    }
  }

  private static void putProtection(JsonGenerator json, Content content, boolean withCiphertext)
      throws IOException {
    if (content.protection() != null) {
      ProtectedJson.put(json, content.protection(), withCiphertext);
    }
  }

  private void putAuthor(JsonGenerator json, long unit, long position, long timeMillis)
      throws IOException {
    json.writeStringField("unit", names.unit(unit));
    json.writeNumberField("seq", position);
    json.writeStringField("time", Instant.ofEpochMilli(timeMillis).toString());
  }

  private static <T> void putEach(JsonGenerator json, String name, List<T> items, Fields<T> fields)
      throws IOException {
    json.writeArrayFieldStart(name);
    for (T item : items) {
      json.writeStartObject();
      fields.put(json, item);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
