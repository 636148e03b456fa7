package muster.client.unit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.secret.Encrypter;
import muster.api.secret.Exposure;
import muster.client.outbox.KeptRecords;
import muster.io.disk.Disk;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.roster.Roster;

/**
 * Renames the queued sheets that 0.4 named by a plain hash of their rows, unless a row has left.
 * They get new parts too. An original row that some hub has after all would else count in place of
 * its copy, under a name that no sheet record has.
 */
final class OldSheetNames {
  private static final Pattern MADE = Pattern.compile(RowHashes.MADE_NAME + "[0-9a-f]{16}");

  /** A field of a sheet's description. */
  private static final String SINCE_0_5_1 = "reading";

  private final Encrypter writer;
  private final Set<String> renamed = new HashSet<>();

  /** No record of that outbox from this position on has left it. */
  OldSheetNames(Disk outbox, long from, Encrypter writer, Roster roster) throws IOException {
    this.writer = writer;
    Map<String, Long> rows = new HashMap<>();
    KeptRecords.visit(
        outbox,
        from,
        roster.protections().isEmpty() ? from : Long.MAX_VALUE,
        (record, _) -> {
          SheetRow row = record.details().row();
          if (row != null) {
            rows.merge(row.sheet(), 1L, Long::sum);
          } else if (Exposure.showsHashesOfRows(roster, record)
              && isNamedByItsRows(record, rows.getOrDefault(record.key(), 0L), writer)) {
            renamed.add(record.key());
          }
        });
  }

  /** A made name is taken to be of 0.4, unless it can be shown to be keyed. */
  private static boolean isNamedByItsRows(FieldRecord sheet, long queuedRows, Encrypter writer) {
    JsonNode about = ApiJson.valueOf(new String(sheet.blob(), UTF_8));
    SheetVersion version = sheet.details().sheet();
    String file = about.path("file").asText();
    String content = about.path("content").asText();
    boolean byName = about.path("by_name").asBoolean();
    // Amounts are in the clear anyway, and must never count twice.
    return version != null
        && version.follows().isEmpty()
        && MADE.matcher(sheet.key()).matches()
        && about.path("op").asText().matches("(?i)set|log")
        && queuedRows > 0
        && queuedRows >= about.path("written").asLong()
        && !about.hasNonNull(SINCE_0_5_1)
        && Stream.of("", file, about.path("saved_millis").asText() + " " + file)
            .map(occasion -> RowHashes.madeName(content, byName, occasion, writer))
            .noneMatch(sheet.key()::equals);
  }

  FieldRecord applyTo(FieldRecord copy) {
    SheetRow row = copy.details().row();
    SheetVersion sheet = copy.details().sheet();
    if (row != null && renamed.contains(row.sheet())) {
      return copy.with(copy.details().withRow(new SheetRow(name(row.sheet()), part(row.part()))));
    } else if (sheet == null || !renamed.contains(copy.key())) {
      return copy;
    }
    SheetVersion moved =
        new SheetVersion(
            sheet.version(),
            sheet.parts().stream().map(this::part).toList(),
            sheet.follows(),
            sheet.replaces(),
            sheet.unnamed(),
            sheet.sample());
    return FieldRecord.of(
        copy.kind(),
        name(copy.key()),
        copy.op(),
        copy.timeMillis(),
        copy.requestId(),
        copy.supersedes(),
        copy.value(),
        copy.blob(),
        copy.details().withSheet(moved));
  }

  private String name(String plain) {
    return RowHashes.MADE_NAME + RowHashes.keyedName(plain, writer);
  }

  private Hash part(Hash plain) {
    return RowHashes.keyedVersion(plain, writer);
  }
}
