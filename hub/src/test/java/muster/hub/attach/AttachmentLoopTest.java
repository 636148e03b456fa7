package muster.hub.attach;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import muster.io.disk.FolderDisk;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Sizes;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.Genesis;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.NewUnit;
import muster.protocol.Moment;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.SyncStatus;
import muster.protocol.view.Unsaved;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AttachmentLoopTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final SigningKey key = SigningKey.generate(random);

  @Test
  void aQuestionThatANodeLeavesUnansweredGoesToTheNext(@TempDir Path folder) throws IOException {
    Roster roster = roster();
    var held = new Holdings(roster, List.of(roster), false, List.of(), Sizes.of(2), List.of(), 0);
    var sync =
        new SyncStatus(
            List.of(), 0, null, 0, false, 0, 0, Unsaved.NONE, 0, SyncStatus.Refusing.NOBODY);
    var view =
        new HubView(
            0,
            true,
            false,
            held,
            Standing.sound(roster),
            true,
            List.of(),
            List.of(),
            Map.of(),
            sync);
    AtomicInteger asked = new AtomicInteger();
    try (var loop = new AttachmentLoop(() -> new Moment(0, 0), () -> view)) {
      loop.follow(view);
      loop.start(
          key,
          new ShareFiles(folder),
          new AttachmentLoop.Wiring(
              (_, _) -> {},
              _ -> false,
              (_, _) -> {},
              _ -> {},
              FolderDisk.at(folder),
              () -> 0,
              () -> Erasures.NONE,
              _ -> {}));

      String reply =
          loop.ask((_, answer) -> {
            if (asked.incrementAndGet() == 1) {
              throw new IllegalStateException(
                  "This ends the node, as a change of the roster's branch does.");
            }
            answer.accept("answered");
          });

      assertThat(reply).isEqualTo("answered");
    }
  }

  private Roster roster() {
    var hubs = List.of(new NewHub("h0", "", key.verifyingKey(), "localhost", 1));
    var units =
        Stream.of("a", "b", "c")
            .map(name ->
                new NewUnit(name, "", SigningKey.generate(random).verifyingKey(), List.of(0)));
    return Roster.of(
            List.of(
                new Genesis(
                        SigningKey.generate(random).verifyingKey(), Hash.ZERO, 30_000, hubs, 0, 0)
                    .toRecord(0)))
        .apply(new EnrolUnits(units.toList()).toRecord(0));
  }
}
