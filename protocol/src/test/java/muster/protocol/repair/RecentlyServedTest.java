package muster.protocol.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.protocol.wire.Want;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecentlyServedTest {
  private final RecentlyServed handouts = new RecentlyServed();

  @BeforeEach
  void giveARangeToThreeHubs() {
    for (int hub = 0; hub < 3; hub++) {
      assertThat(handouts.grant(hub, List.of(want(7, 0, 100)), 0)).hasSize(1);
    }
  }

  @Test
  void aFourthHubGetsOnlyWhatTheOthersWereNotGiven() {
    List<Want> wants = List.of(want(7, 50, 150), want(7, 100, 200), want(8, 0, 100));

    assertThat(handouts.grant(3, wants, 10)).isEqualTo(wants.subList(1, 3));
  }

  @Test
  void hubsThatPassNothingOnHoldTheOthersUpOnlyForAWhile() {
    assertThat(handouts.grant(3, List.of(want(7, 0, 100)), 4_999)).isEmpty();
    assertThat(handouts.grant(3, List.of(want(7, 0, 100)), 5_000)).hasSize(1);
  }

  @Test
  void oneHubCannotUseUpTheCopies() {
    for (int again = 0; again < 5; again++) {
      assertThat(handouts.grant(0, List.of(want(9, 0, 100)), 0)).hasSize(1);
    }

    assertThat(handouts.grant(1, List.of(want(9, 0, 100)), 0)).hasSize(1);
  }

  private static Want want(long unit, long from, long to) {
    return new Want(unit, from, to, null, List.of());
  }
}
