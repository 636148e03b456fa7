package muster.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.proof.codec.MalformedException.require;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import muster.api.Times;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/** Reads one record from the JSON object that {@code muster append} takes. */
public final class RecordJson {
  private static final Set<String> OPTIONAL =
      Set.of("time", "supersedes", "blob", "id", "name", "attach");
  private static final long YEAR_10000_MILLIS = 253_402_300_800_000L;

  /** Such as 20270105 or 202701051430. As milliseconds, none is between 1977 and 2500. */
  private static final Pattern DATE_DIGITS =
      Pattern.compile("(19|20)\\d\\d(0[1-9]|1[0-2])([0-2]\\d|3[01])(\\d{4}|\\d{6})?");

  private final JsonParser parser;
  private final Attacher attacher;
  private @Nullable String kind;
  private @Nullable String key;
  private @Nullable Op op;
  private @Nullable String value;
  private long timeMillis;
  private String requestId = "";
  private String factName = "";
  private List<RecordId> supersedes = List.of();
  private byte[] blob = {};

  private final List<Attachment> attachments = new ArrayList<>();

  /** Gives the unit the file at a path that a record names. */
  public interface Attacher {
    /** For input from another program, which must not be lent this one's right to read files. */
    Attacher NO_PATHS =
        _ -> {
          throw new MalformedException(
              "\"attach\" takes no path here; send the file to POST /v1/attachments, and give its answer");
        };

    Attachment add(String path) throws IOException;
  }

  private RecordJson(JsonParser parser, long nowMillis, Attacher attacher) {
    this.attacher = attacher;
    this.parser = parser;
    this.timeMillis = nowMillis;
  }

  /** Reads a record, which gets the present time if it names none. */
  public static FieldRecord parse(String json) {
    return parse(json, System.currentTimeMillis());
  }

  /**
   * Reads a record.
   *
   * @throws MalformedException saying what is wrong with it
   */
  public static FieldRecord parse(String json, long nowMillis) {
    return parse(json, nowMillis, Attacher.NO_PATHS);
  }

  static FieldRecord parse(String json, long nowMillis, Attacher attacher) {
    try (JsonParser parser = CanonicalJson.PARSERS.createParser(json)) {
      return new RecordJson(parser, nowMillis, attacher).read();
    } catch (JsonProcessingException e) {
      throw CanonicalJson.notJson(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private FieldRecord read() throws IOException {
    require(
        parser.nextToken() == JsonToken.START_OBJECT,
        "it is not a JSON object; write one object on each line");
    Set<String> seen = new HashSet<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (!seen.add(name)) {
        throw new MalformedException("\"" + name + "\" appears twice");
      }
      if (parser.nextToken() != JsonToken.VALUE_NULL || !OPTIONAL.contains(name)) {
        readField(name);
      }
    }
    require(parser.nextToken() == null, "there is more than one JSON value on the line");
    FieldRecord record =
        FieldRecord.of(
            given(kind, "kind"),
            given(key, "key"),
            given(op, "op"),
            timeMillis,
            requestId,
            supersedes,
            given(value, "value").getBytes(UTF_8),
            blob);
    Details details = Details.NONE.withName(factName).withAttachments(attachments);
    return RecordVersions.ofApp(details.equals(Details.NONE) ? record : record.with(details));
  }

  private void readField(String name) throws IOException {
    switch (name) {
      case "kind" -> kind = text(name);
      case "key" -> key = text(name);
      case "op" -> op = Op.parse(text(name));
      case "value" -> value = CanonicalJson.read(parser);
      case "time" -> timeMillis = isInteger() ? millis() : Times.ISO_UTC.millis(text(name));
      case "id" -> requestId = isInteger() ? parser.getText() : text(name);
      case "name" -> factName = factName();
      case "supersedes" -> supersedes = recordIds();
      case "blob" -> blob = base64();
      case "attach" -> readAttachments();
      default ->
          throw new MalformedException(
              CanonicalJson.string(name)
                  + " is not a field; the fields are kind, key, op, value, time, supersedes, blob,"
                  + " id, name and attach");
    }
  }

  /** As an import reads it from a cell, so that both give one fact the same name. */
  private String factName() throws IOException {
    String tidy = TypedText.tidy(isInteger() ? parser.getText() : text("name"));
    require(!tidy.isEmpty(), "\"name\" cannot be blank");
    return tidy;
  }

  private boolean isInteger() {
    return parser.hasToken(JsonToken.VALUE_NUMBER_INT);
  }

  private String text(String name) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING) || parser.getTextLength() == 0) {
      throw new MalformedException("\"" + name + "\" must be a string that is not empty");
    }
    return parser.getText();
  }

  private long millis() throws IOException {
    long millis = parser.getLongValue();
    // Ten digits are this century in seconds, and the first months of 1970 in milliseconds.
    require(
        millis >= 0 && millis < YEAR_10000_MILLIS && parser.getTextLength() != 10,
        "a number as \"time\" must be milliseconds since 1970, not seconds or a smaller unit");
    require(
        !DATE_DIGITS.matcher(parser.getText()).matches(),
        "a number as \"time\" is milliseconds since 1970; write a date like \"2027-01-05\"");
    return millis;
  }

  private List<RecordId> recordIds() throws IOException {
    require(parser.hasToken(JsonToken.START_ARRAY), "\"supersedes\" must be a list of record ids");
    List<RecordId> ids = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      ids.add(RecordId.parse(parser.getText()));
    }
    return ids;
  }

  private void readAttachments() throws IOException {
    require(parser.hasToken(JsonToken.START_ARRAY), "\"attach\" must be a list of files");
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      require(
          attachments.size() < Attachment.MAX_IN_A_RECORD, "\"attach\" may list at most 64 files");
      attachments.add(
          parser.hasToken(JsonToken.START_OBJECT) ? addedFile() : attacher.add(text("attach")));
    }
  }

  private Attachment addedFile() throws IOException {
    Hash hash = null;
    Long size = null;
    String type = Attachment.UNKNOWN_TYPE;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      switch (name) {
        case "sha256" -> hash = Hash.fromHex(text(name));
        case "size" -> size = parser.getLongValue();
        case "type" -> type = text(name);
        default -> throw new MalformedException("an attachment has only sha256, size and type");
      }
    }
    return new Attachment(given(hash, "sha256"), given(size, "size"), type);
  }

  private byte[] base64() throws IOException {
    require(parser.hasToken(JsonToken.VALUE_STRING), "\"blob\" must be a string of base64");
    try {
      return Base64.getDecoder().decode(parser.getText());
    } catch (IllegalArgumentException e) {
      throw new MalformedException("\"blob\" is not base64");
    }
  }

  private static <T> T given(@Nullable T field, String name) {
    if (field == null) {
      throw new MalformedException("\"" + name + "\" is missing");
    }
    return field;
  }
}
