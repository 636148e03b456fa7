package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import muster.client.decision.LaterRecords.Later;
import muster.client.input.RecordJson;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;
import org.junit.jupiter.api.Test;

class LaterRecordsTest {
  private static final String REPORT =
      "{\"kind\":\"road\",\"key\":\"R1\",\"op\":\"set\",\"value\":1";

  @Test
  void aDecisionStoresNoRootOfTheLogThatHasYetToLeave() {
    RecordId first = new RecordId(7, 3, Hash.of(new byte[] {1}));
    RecordId second = new RecordId(7, 4, Hash.of(new byte[] {2}));
    String correction = REPORT + ",\"supersedes\":[\"" + first.text() + "\"]}";
    Encoder out = new Encoder();

    new LaterRecords(
            List.of(
                new Later(first, RecordJson.parse(REPORT + "}")),
                new Later(second, RecordJson.parse(correction))))
        .write(out);

    assertThat(HexFormat.of().formatHex(out.toByteArray()))
        .doesNotContain(first.root().hex().substring(0, 16), second.root().hex().substring(0, 16));
    List<Later> read = Decoder.whole(out.toByteArray(), LaterRecords::read).records();
    assertThat(read).extracting(later -> later.id().position()).containsExactly(3L, 4L);
    assertThat(read.getLast().record().supersedes()).containsExactly(read.getFirst().id());
  }
}
