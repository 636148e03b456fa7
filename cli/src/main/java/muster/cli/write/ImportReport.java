package muster.cli.write;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigInteger;
import muster.client.sheet.Imported;
import org.jspecify.annotations.Nullable;

/** The JSON that tells how an import ended. */
public record ImportReport(
    @JsonProperty("import") String id,
    long rows,
    long skipped,
    @Nullable BigInteger total,
    @Nullable String replaced,
    boolean changed,
    String state,
    int copies) {
  /** With nothing sent, it was a dry run. */
  public static ImportReport of(Imported imported, @Nullable Sent sent) {
    return new ImportReport(
        imported.id(),
        imported.rows(),
        imported.skipped(),
        imported.total(),
        imported.replaced(),
        imported.changed(),
        sent == null ? "dry-run" : sent.state(),
        sent == null ? 0 : sent.status().copies());
  }
}
