package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.Test;

/** Edits of a ledger's named rows, after which a sum must be right or in doubt. */
class MendedNamedRowsTest extends OnAnImportSite {
  private static final String LEDGER = "add --sheet s --name-by w --time t";

  @Test
  void aRowIsSplitWhileAFormHasItsOldName() throws IOException {
    u0.load(ledger("water,100,2027-01-02,WB-501"), LEDGER);
    u1.write(
        FieldRecord.of(
            ImportSite.KIND,
            "water",
            Op.ADD,
            site.tick(),
            "",
            List.of(),
            "100".getBytes(UTF_8),
            new byte[0],
            Details.NONE.withName("WB-501")));
    u0.agree(ledger("water,60,2027-01-02,WB-501/1~water,40,2027-01-02,WB-501/2"), LEDGER);
    requireRightOrInDoubt(100);
  }

  @Test
  void aRowIsMovedToAfterACount() throws IOException {
    String rows = "water,100,2027-01-02,WB-601~water,30,%s,WB-603";
    u0.load(ledger(rows.formatted("2027-01-09")), LEDGER);
    u1.count("water", 100);
    site.pass(Duration.ofHours(3));
    u0.agree(ledger(rows.formatted(Instant.ofEpochMilli(site.tick()))), LEDGER + " --hub");
    requireRightOrInDoubt(130);
  }

  @Test
  void aStaleCopyThatHasGrownIsImportedWithNoHub() throws IOException {
    String stale = "water,100,2027-01-02,WB-11";
    u0.load(ledger(stale), LEDGER + " --hub");
    u1.load(ledger("water,60,2027-01-02,WB-11"), LEDGER + " --hub");
    try {
      u1.load(ledger(stale + "~rice,5,2027-01-03,WB-12"), LEDGER);
    } catch (ImportRefusedException _) {
      // To list the row is right too.
    }
    requireRightOrInDoubt(60);
  }

  private void requireRightOrInDoubt(long water) {
    if (!site.doubts().contains("water")) {
      assertThat(site.sums()).containsEntry("water", water);
    }
  }

  private TableFile ledger(String rows) throws IOException {
    return site.table("k,v,t,w~" + rows);
  }
}
