package muster.protocol.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.Moment;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage.Bundle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PeerSharesTest {
  private static final int RELAY = 10;
  private static final int HONEST = 11;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void liarsCannotSpendTheShareOfTheHonestHubThatRelaysForThem(int liars) {
    Turn turn = new Turn(new Moment(0, 0));
    PeerShares shares = new PeerShares(turn);
    for (long millis = 0; millis < 60_000; millis += 100) {
      turn.begin(new Moment(millis * 1_000_000, millis));
      for (int liar = 0; liar < liars; liar++) {
        WorkShare share = shares.of(RELAY, from(liar), liars);
        while (!share.isSpent()) {
          share.charge(Costs.SIGNATURE);
        }
      }
      assertThat(shares.of(RELAY, from(HONEST), liars).isSpent()).isFalse();
    }
  }

  @Test
  @ExpectedToFail("journal/bugs/j44-liars-spend-an-honest-share.md")
  void norCanFour() {
    liarsCannotSpendTheShareOfTheHonestHubThatRelaysForThem(4);
  }

  private static Bundle from(int origin) {
    return new Bundle(origin, 1, List.of(), List.of(), List.of());
  }
}
