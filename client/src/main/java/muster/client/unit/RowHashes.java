package muster.client.unit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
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
 * Takes the plain hashes of single rows out of the copies of imports that were made before their
 * kind was protected. Not thread-safe.
 */
public final class RowHashes {
  /** In the blob of an added row. */
  private static final Pattern OTHER_CELLS = Pattern.compile("(?<= )[0-9a-f]{8}(?= )");

  private final Encrypter writer;
  private final Roster roster;

  /** For each part of such an import, whether its rows are named by a hash. */
  private final Map<Hash, Boolean> namedByHash = new HashMap<>();

  /** Hubs have these already, and tell a withdrawn entry by them. */
  private final RowNames sent;

  /** For the imports that an outbox has from a position on. */
  public RowHashes(Disk outbox, long from, SigningKey writer, Roster roster) throws IOException {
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

  /** What the protected copy of a log entry has for the name that its import made. */
  public static String keyedName(String plain, Encrypter writer) {
    return HexFormat.of().toHexDigits(writer.tag(new Encoder().text("").text(plain)));
  }

  /** Whether it is a row of such an import, which only its sheet record can tell. */
  boolean areIn(FieldRecord record) {
    SheetRow row = record.details().row();
    return row != null && namedByHash.containsKey(row.part());
  }

  public FieldRecord hideIn(FieldRecord copy) {
    if (Exposure.showsHashesOfRows(roster, copy)) {
      JsonNode description = descriptionIn(copy);
      if (description.path(Exposure.SOME_ROWS) instanceof ArrayNode hashes) {
        hashes.removeAll();
      }
      if (description instanceof ObjectNode fields) {
        fields.remove("skipped");
      }
      return copy.withBlob(description.toString().getBytes(UTF_8));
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
