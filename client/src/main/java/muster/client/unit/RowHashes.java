package muster.client.unit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import muster.api.ApiJson;
import muster.api.secret.Encrypter;
import muster.api.secret.Exposure;
import muster.client.outbox.KeptRecords;
import muster.io.disk.Disk;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.roster.Roster;

/**
 * Takes the plain hashes of rows out of the copies of imports that were made before their kind was
 * protected. Not thread-safe.
 */
public final class RowHashes {
  /** Starts the name of a sheet that the user did not name. */
  public static final String MADE_NAME = "import-";

  /** In the blob of an added row. */
  private static final Pattern OTHER_CELLS = Pattern.compile("(?<= )[0-9a-f]{8}(?= )");

  /** The digits of a version with which an import's id ends. */
  private static final int ID_DIGITS = 8;

  private final Encrypter writer;
  private final Roster roster;

  /** For each part of such an import, whether its rows are named by a hash. */
  private final Map<Hash, Boolean> namedByHash = new HashMap<>();

  /** Those digits of each version that has been keyed, and what they have become. */
  private final Map<String, String> idEndings = new HashMap<>();

  /** Hubs have these already, and tell a withdrawn entry by them. */
  private final RowNames sent;

  /** For the imports that an outbox has from a position on. */
  RowHashes(Disk outbox, long from, SigningKey writer, Roster roster) throws IOException {
    this.writer = new Encrypter(writer);
    this.roster = roster;
    if (!roster.protections().isEmpty()) {
      KeptRecords.visit(outbox, from, Long.MAX_VALUE, (record, _) -> note(record));
    }
    this.sent = RowNames.in(outbox, 0, namedByHash.isEmpty() ? 0 : from);
  }

  /** What an import of a protected kind stores for a hash of cells. */
  public static long keyed(long hashOfCells, Encrypter writer) {
    return writer.tag(new Encoder().text("").i64(hashOfCells));
  }

  /**
   * The name of a sheet that was given none.
   *
   * @param occasion tells this import from another of the same rows, or is empty
   */
  public static String madeName(String content, boolean byName, String occasion, Encrypter writer) {
    long plain = Hash.of(new Encoder().text(content).bool(byName).text(occasion)).w0();
    return MADE_NAME + HexFormat.of().toHexDigits(keyed(plain, writer));
  }

  /** What the protected copy of a log entry has for the name that its import made. */
  public static String keyedName(String plain, Encrypter writer) {
    return HexFormat.of().toHexDigits(writer.tag(new Encoder().text("").text(plain)));
  }

  /** What the copy of a sheet record has for a version that covers hidden values. */
  public static Hash keyedVersion(Hash plain, Encrypter writer) {
    return new Hash(
        keyed(plain.w0(), writer),
        keyed(plain.w1(), writer),
        keyed(plain.w2(), writer),
        keyed(plain.w3(), writer));
  }

  /**
   * Keys the hashes of all rows together, in a sheet record that still has those of single rows.
   */
  FieldRecord hideWholeFileIn(FieldRecord copy) {
    ObjectNode description = (ObjectNode) descriptionIn(copy);
    description.put("cells", keyed(description.path("cells").asLong(), writer));
    String content = description.path("content").asText();
    if (content.matches("[0-9a-f]{16}")) {
      long hidden = keyed(HexFormat.fromHexDigitsToLong(content), writer);
      description.put("content", HexFormat.of().toHexDigits(hidden));
    }
    FieldRecord described = copy.withBlob(description.toString().getBytes(UTF_8));
    boolean hasAmounts = description.path("op").asText().matches("(?i)add|count");
    if (hasAmounts && !description.path("reading").path("cites").asBoolean()) {
      // Its version covers only keys, names, times and amounts, and other units compare it.
      return described;
    }
    SheetVersion sheet = Objects.requireNonNull(copy.details().sheet());
    Hash plain = sheet.version();
    // Of a version of amounts, only the first word covers the cells that its rows cite.
    Hash version =
        hasAmounts
            ? new Hash(keyed(plain.w0(), writer), plain.w1(), plain.w2(), plain.w3())
            : keyedVersion(plain, writer);
    idEndings.put(
        sheet.version().hex().substring(0, ID_DIGITS), version.hex().substring(0, ID_DIGITS));
    // A return follows its own version.
    List<Hash> follows =
        sheet.follows().stream().map(one -> one.equals(sheet.version()) ? version : one).toList();
    return described.with(copy.details().withSheet(sheet.as(version, follows)));
  }

  /** Whether it is a row of such an import, which only its sheet record can tell. */
  boolean areIn(FieldRecord record) {
    SheetRow row = record.details().row();
    return row != null && namedByHash.containsKey(row.part());
  }

  FieldRecord hideIn(FieldRecord copy) {
    if (Exposure.showsCells(roster, copy)) {
      return hideIn(
          copy.withBlob(new String(copy.blob(), UTF_8).split("\n", 2)[0].getBytes(UTF_8)));
    }
    if (Exposure.showsHashesOfRows(roster, copy)) {
      JsonNode description = descriptionIn(copy);
      if (description.path(Exposure.SOME_ROWS) instanceof ArrayNode hashes) {
        hashes.removeAll();
      }
      if (description instanceof ObjectNode fields) {
        fields.remove(List.of("skipped", "absent"));
      }
      if (description.path("reading") instanceof ObjectNode reading) {
        reading.remove("chance");
      }
      return copy.withBlob(description.toString().getBytes(UTF_8));
    }
    if (copy.op() == Op.SHEET && !idEndings.isEmpty()) {
      return hideNewIdIn(copy);
    }
    SheetRow row = copy.details().row();
    Boolean isNamedByHash = row == null ? null : namedByHash.get(row.part());
    if (isNamedByHash == null || copy.isProtected()) {
      return copy;
    }
    if (Exposure.mayShowHashOfCells(roster, copy)) {
      return copy.withBlob(
          OTHER_CELLS
              .matcher(new String(copy.blob(), UTF_8))
              .replaceFirst(plain -> keyedDigits(plain.group()))
              .getBytes(UTF_8));
    }
    String name = copy.details().name();
    if (copy.op() == Op.LOG && isNamedByHash && !sent.has(copy.kind(), copy.key(), name)) {
      return copy.with(copy.details().withName(keyedName(name, writer)));
    }
    return copy;
  }

  /** The undo that a renaming leaves has the id of the import under its new name. */
  private FieldRecord hideNewIdIn(FieldRecord sheet) {
    JsonNode description = descriptionIn(sheet);
    String id = description.path("renamed_to").asText();
    int cut = Math.max(0, id.length() - ID_DIGITS);
    String ending = idEndings.get(id.substring(cut));
    if (ending == null) {
      return sheet;
    }
    ((ObjectNode) description).put("renamed_to", id.substring(0, cut) + ending);
    return sheet.withBlob(description.toString().getBytes(UTF_8));
  }

  private String keyedDigits(String plain) {
    return HexFormat.of().toHexDigits((int) keyed(HexFormat.fromHexDigits(plain), writer));
  }

  private void note(FieldRecord record) {
    SheetVersion sheet = record.details().sheet();
    if (sheet != null && Exposure.showsHashesOfRows(roster, record)) {
      boolean byColumn = descriptionIn(record).path("by_name").asBoolean();
      sheet.parts().forEach(part -> namedByHash.put(part, !byColumn));
    }
  }

  private static JsonNode descriptionIn(FieldRecord sheet) {
    return ApiJson.valueOf(new String(sheet.blob(), UTF_8));
  }
}
