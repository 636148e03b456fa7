package muster.protocol.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import muster.protocol.Moment;
import muster.protocol.node.Turn;
import muster.protocol.wire.PeerMessage.Bundle;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerSharesTest {
  private static final int RELAY = 30;
  private static final int HONEST = 31;

  private final Turn turn = new Turn(new Moment(0, 0));
  private final PeerShares shares = new PeerShares(turn);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7, 19})
  void liarsCannotSpendTheShareOfTheHonestHubThatRelaysForThem(int liars) {
    assertHonestWorkIsDone(liars, liar -> shares.of(RELAY, from(liar), liars));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7, 19})
  void norThatOfTheHonestHubInWhoseNameTheySend(int liars) {
    assertHonestWorkIsDone(liars, liar -> shares.of(liar, from(HONEST), liars));
  }

  /**
   * The honest pair asks for nine tenths of an equal part. Half of the liars save up for bursts.
   */
  private void assertHonestWorkIsDone(int liars, IntFunction<WorkShare> shareOfLiar) {
    long honestMicros = 13_500 / (liars + 1);
    for (long millis = 0; millis < 60_000; millis += 100) {
      turn.begin(new Moment(millis * 1_000_000, millis));
      for (int liar = 0; liar < liars; liar++) {
        WorkShare share = shareOfLiar.apply(liar);
        boolean sending = liar % 2 == 0 || millis > 30_000 || millis % 5_000 == 4_900;
        while (sending && !share.isSpent()) {
          share.charge(Costs.SIGNATURE);
        }
      }
      WorkShare honest = shares.of(RELAY, from(HONEST), liars);
      assertThat(honest.affords(honestMicros)).as("at %d ms", millis).isTrue();
      honest.charge(honestMicros);
    }
  }

  private static Bundle from(int origin) {
    return new Bundle(origin, 1, List.of(), List.of(), List.of());
  }
}
