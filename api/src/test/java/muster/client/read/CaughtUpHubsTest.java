package muster.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CaughtUpHubsTest {
  private static final int HUBS = 3;

  /** A reply on its way, with the number of saved records that it shows. */
  private record Reply(int hub, long begun, int records, boolean freshAndComplete) {}

  @Test
  void aHubThatIsSparedAFreshReadHasEverySavedRecordThatWasShown() {
    int spared = 0;
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      CaughtUpHubs<Integer> caughtUp = new CaughtUpHubs<>();
      List<Reply> coming = new ArrayList<>();
      int[] held = new int[HUBS];
      int cutOff = 0;
      int saved = 0;
      int shown = 0;
      for (int step = 0; step < 200; step++) {
        int hub = random.nextInt(HUBS);
        switch (random.nextInt(6)) {
          case 0 -> cutOff = hub;
          case 1 -> held[(cutOff + 1) % HUBS] = ++saved;
          case 2, 3 -> {
            boolean fresh = !caughtUp.has(hub);
            if (!fresh) {
              spared++;
              assertThat(held[hub]).as("seed %d", seed).isGreaterThanOrEqualTo(shown);
            } else if (hub != cutOff) {
              held[hub] = saved;
            }
            coming.add(new Reply(hub, caughtUp.now(), held[hub], fresh && hub != cutOff));
          }
          default -> {
            if (!coming.isEmpty()) {
              Reply reply = coming.remove(random.nextInt(coming.size()));
              shown = Math.max(shown, reply.records());
              caughtUp.replied(reply.hub());
              if (reply.freshAndComplete()) {
                caughtUp.completedFreshRead(reply.hub(), reply.begun());
              }
            }
          }
        }
      }
    }
    assertThat(spared).isGreaterThan(1_000);
  }
}
