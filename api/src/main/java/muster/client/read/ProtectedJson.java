package muster.client.read;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.secret.HiddenFile;
import muster.api.secret.LockedRecord;
import muster.api.secret.Opening;
import muster.api.secret.Plaintext;
import muster.api.secret.RecordOpener;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordProtection;
import org.jspecify.annotations.Nullable;

/** Protected records in the API's JSON. */
public final class ProtectedJson {
  /** {@code sealed} or {@code erasable}. It stays once the record is open. */
  public static final String PROTECTION = "protection";

  public static final String UNOPENED = Opening.Unopened.FIELD;
  public static final String CIPHERTEXT = "ciphertext";

  private ProtectedJson() {}

  /** The fields of a record that has yet to be opened. */
  public static void put(JsonGenerator json, RecordProtection protection, boolean withCiphertext)
      throws IOException {

    json.writeStringField(PROTECTION, protection.sealing() == null ? "erasable" : "sealed");
    json.writeStringField(UNOPENED, Opening.Unopened.of(protection).text());
    if (withCiphertext) {
      json.writeBinaryField(CIPHERTEXT, Encoder.bytesOf(protection::write));
    }
  }

  /** Opens in place what it can of these results. */
  public static void open(List<JsonNode> results, RecordOpener opener) throws IOException {
    List<ObjectNode> reports = new ArrayList<>();
    List<LockedRecord> locked = new ArrayList<>();
    IdentityHashMap<JsonNode, ObjectNode> wonBy = new IdentityHashMap<>();
    for (JsonNode result : results) {
      for (JsonNode report : reportsIn(result)) {
        if (report.has(CIPHERTEXT)) {
          reports.add((ObjectNode) report);
          locked.add(locked(result, report));
          if (result.has("candidates")
              && report.path("record_id").equals(result.path("record_id"))) {
            wonBy.put(report, (ObjectNode) result);
          }
        }
      }
    }
    Iterator<Opening> openings = opener.open(locked).iterator();
    reports.forEach(report -> show(report, openings.next()));
    wonBy.forEach((winner, value) ->
        value
            .<ObjectNode>without(UNOPENED)
            .<ObjectNode>setAll((ObjectNode) winner)
            .remove(CIPHERTEXT));
  }

  /**
   * Ends the contest of each value whose opened reports agree. Never give it a list of contested
   * keys, which has only two reports of each.
   */
  public static void compareAgain(List<JsonNode> results) {
    for (JsonNode result : results) {
      if (result.path("contested").asBoolean() && isProtected(result) && agree(reportsIn(result))) {
        ((ObjectNode) result).put("contested", false);
      }
    }
  }

  /** The same for the answer to any question. */
  public static void compareAgain(List<JsonNode> results, Question asked) {
    if (!(asked.subject() instanceof Question.ContestedKeys)) {
      compareAgain(results);
    }
  }

  /** Whether these reports are all readable, and say the same. */
  public static boolean agree(List<JsonNode> reports) {
    return reports.stream().noneMatch(report -> report.has(UNOPENED) || report.has("omitted"))
        && reports.stream()
                .map(report -> report.path("value") + " " + report.path("blob_sha256"))
                .distinct()
                .count()
            == 1;
  }

  public static boolean staysSealed(JsonNode result) {
    return reportsIn(result).stream()
        .anyMatch(report -> Opening.Unopened.in(report) == Opening.Unopened.SEALED);
  }

  public static boolean isProtected(JsonNode result) {
    return reportsIn(result).stream().anyMatch(report -> report.has(PROTECTION));
  }

  /**
   * What one record of a history, still unopened, hides in an attachment. Null if that file is
   * plain.
   *
   * @throws IOException also if the record does not open, or has several files with that hash and
   *     {@code listed} picks none
   */
  public static @Nullable HiddenFile fileIn(
      JsonNode record, Hash stored, @Nullable ListedIn listed, RecordOpener opener)
      throws IOException {
    List<String> hashes = record.path("attachments").findValuesAsText("sha256");
    List<Integer> places =
        IntStream.range(0, hashes.size())
            .filter(place -> hashes.get(place).equals(stored.hex()))
            .boxed()
            .toList();
    Integer named = listed == null ? null : listed.index();
    return switch (opener.open(List.of(locked(record, record))).getFirst()) {
      case Plaintext plain ->
          onlyFile(
              plain, named != null && places.contains(named) ? List.of(named) : places, stored);
      case Opening.Unopened unopened ->
          throw new ApiException(
              HttpURLConnection.HTTP_FORBIDDEN,
              "That attachment cannot be opened: " + unopened.why() + ".");
    };
  }

  private static @Nullable HiddenFile onlyFile(Plaintext plain, List<Integer> places, Hash stored)
      throws ApiException {
    List<HiddenFile> files = plain.files();
    Stream<Hash> meant =
        places.stream()
            .map(place -> place < files.size() ? files.get(place).plain().hash() : stored);
    if (meant.distinct().count() > 1) {
      throw ListedIn.isNeeded();
    }
    return places.stream()
        .filter(place -> place < files.size())
        .findFirst()
        .map(files::get)
        .orElse(null);
  }

  /** It never looks inside a value, where a writer could imitate these fields. */
  private static List<JsonNode> reportsIn(JsonNode result) {
    boolean isLog = result.path("op").asText().equals(Op.LOG.text()) && !result.has("record_id");
    JsonNode listed = result.path(isLog ? "value" : "candidates");
    return listed.isArray() ? listed.valueStream().toList() : List.of(result);
  }

  private static LockedRecord locked(JsonNode series, JsonNode report) throws IOException {
    try {
      return new LockedRecord(
          RecordId.parse(report.path("record_id").asText()),
          series.path("kind").asText(),
          series.path("key").asText(),
          Instant.parse(report.path("time").asText()).toEpochMilli(),
          Decoder.whole(bytes(report.path(CIPHERTEXT)), RecordProtection::read),
          report.has("blob") ? Bytes.of(bytes(report.path("blob"))) : null);
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
      throw new IOException(
          "The hub sent a protected record that does not parse. Ask another hub.", e);
    }
  }

  private static byte[] bytes(JsonNode text) {
    return Base64.getDecoder().decode(text.asText());
  }

  private static void show(ObjectNode report, Opening opening) {
    switch (opening) {
      case Opening.Unopened unopened -> report.put(UNOPENED, unopened.text());
      case Plaintext plain -> {
        report
            .remove(List.of(UNOPENED, CIPHERTEXT))
            .set("value", ApiJson.valueOf(plain.valueText()));
        if (report.has("blob_bytes")) {
          report
              .put("blob_bytes", Plaintext.blobLength(report.path("blob_bytes").intValue()))
              .put("blob_sha256", plain.blobHash().hex());
        }
        if (plain.blob() != null) {
          report.put("blob", Base64.getEncoder().encodeToString(plain.blob().toArray()));
        }
        for (int i = 0; i < plain.files().size(); i++) {
          Attachment file = plain.files().get(i).plain();
          if (report.path("attachments").path(i) instanceof ObjectNode listed) {
            listed.put("type", file.type()).put("plain_sha256", file.hash().hex());
          }
        }
      }
    }
  }
}
