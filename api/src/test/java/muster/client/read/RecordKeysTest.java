package muster.client.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.api.secret.KeyState;
import muster.api.secret.WantedKey;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;
import muster.proof.log.RecordKey;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Erasures;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordKeysTest {
  private static final RecordKey KEY = new RecordKey(1, 2);
  private static final Erasures ORDER =
      new Erasures(Set.of(ErasedKey.of("casualty", "C-1")), Map.of());

  @Test
  void aKeyThatIsCalledErasedWithNoOrderForItIsWithheld() {
    Erasures others = new Erasures(Set.of(ErasedKey.of("casualty", "C-2")), Map.of("casualty", 5L));
    assertThatThrownBy(() -> check(RecordKeys.ERASED, null, others))
        .hasMessageContaining("withheld");
  }

  @Test
  void aFalseKeyIsWithheld() {
    for (String key : List.of("01".repeat(16), "00".repeat(16), "", "x")) {
      assertThatThrownBy(() -> check(RecordKeys.HELD, key, Erasures.NONE))
          .hasMessageContaining("withheld");
    }
  }

  @Test
  void onlyTheHashAndTheOrdersDecide() throws IOException {
    assertThat(check(RecordKeys.HELD, null, ORDER)).isEqualTo(new KeyState.Erased());
    assertThat(check(RecordKeys.ERASED, HexFormat.of().formatHex(KEY.toArray()), Erasures.NONE))
        .isEqualTo(new KeyState.Held(KEY));
  }

  private static KeyState check(String state, @Nullable String key, Erasures orders)
      throws IOException {
    WantedKey wanted =
        new WantedKey(new RecordId(1, 0, Hash.ZERO), KEY.hash(), "casualty", "C-1", 5);
    return RecordKeys.checked(
            List.of(wanted), _ -> List.of(new RecordKeys.Said("", state, key)), () -> orders)
        .getFirst();
  }
}
