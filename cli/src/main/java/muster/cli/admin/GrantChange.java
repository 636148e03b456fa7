package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.cli.shell.CommandFailure;
import muster.cli.source.Hubs;
import muster.client.authority.CutOffMove;
import muster.client.authority.GrantPreview;
import muster.client.authority.ListedUnit;
import muster.client.read.ReadOptions;
import muster.proof.log.Entry;
import muster.proof.roster.Grants;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.proof.roster.WriteGrant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that change what a unit may write, and the change that they make. */
final class GrantChange {
  private static final Duration FRESH = Duration.ofSeconds(10);

  @Mixin private GrantFlags flags;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description =
          "Its former grant covers positions 0 to N-1 (default: all that the hub holds). Alone, it moves that cut-off.")
  private @Nullable Long keep;

  @Option(
      names = "--root",
      paramLabel = "ROOT",
      description =
          "With --keep, if the log has forked: the start of the root of the branch to keep.")
  private String root = "";

  boolean given() {
    return keep != null || !words().equals(GrantWords.NONE);
  }

  private GrantWords words() {
    return flags.words();
  }

  SigningCommand.Draft draft(Roster own, UnitInfo unit, Sources sources) throws IOException {
    Grants before = Objects.requireNonNullElse(own.grants(unit.id()), Grants.UNLIMITED);
    WriteGrant next = words().appliedTo(before.present());
    if (keep != null) {
      CommandFailure.requireWithin("--keep", keep, 0, Long.MAX_VALUE);
      if (keep == 0 && sources.isEmpty() && before.present().includes(next)) {
        return new SigningCommand.Draft(
            own,
            List.of(new RosterChange.SetGrants(List.of(unit.id()), Grants.only(next))),
            List.of("Whatever it has written outside that grant stops counting."));
      }
    }
    boolean narrows = !next.includes(before.present());
    if (narrows && keep == null) {
      requireCurrent(sources.hub());
    }
    ListedUnit records = UnitListings.find(sources, own.cluster(), unit);
    if (records == null) {
      throw CommandFailure.badInput(
          "The records of "
              + unit.name()
              + " are needed, to keep its past and to show what changes.",
          "Give --hub HUB. Offline, give --seen with the file of `muster query HUB --unit %s --fresh 10s -o FILE`. To limit a unit that has written nothing, give --keep 0."
              .formatted(unit.name()));
    }
    if (narrows
        && keep == null
        && records instanceof UnitListings.InFile file
        && !file.isComplete()) {
      throw CommandFailure.failed(
          "The listing is not complete, so it may lack some of the unit's past. Nothing was signed.",
          "Make it again with --fresh at a hub that is complete, or choose the cut-off with --keep.");
    }
    Grants after = before.replacedBy(next, List.of());
    if (narrows || keep != null) {
      List<Entry> cutOffs = keep == null ? records.branches() : List.of(records.cutOff(keep, root));
      for (Entry cutOff : cutOffs) {
        requireSaved(cutOff, sources, own);
      }
      if (keep == null) {
        after = before.replacedBy(next, cutOffs);
      } else {
        CutOffMove move = new CutOffMove(own, records, cutOffs.getFirst());
        after =
            narrows
                ? move.lowered().replacedBy(next, cutOffs)
                : move.moved().replacedBy(next, List.of());
      }
    }
    GrantPreview preview = new GrantPreview(records, before, after);
    Grants signed = new Grants(next, after.ended(), preview.used());
    List<String> notes = new ArrayList<>(preview.lines());
    List<RosterChange> changes = new ArrayList<>();
    if (narrows && keep == null && signed.ended().isEmpty() && own.grants(unit.id()) == null) {
      // No cut-off shows that it was unlimited, and a go must heed what it wrote while away.
      changes.add(new RosterChange.SetGrants(List.of(unit.id()), before));
    }
    changes.add(new RosterChange.SetGrants(List.of(unit.id()), signed));
    return new SigningCommand.Draft(own, changes, notes);
  }

  /** A hub that is behind would cut off records that are saved. */
  private static void requireCurrent(@Nullable Path hub) throws IOException {
    if (hub != null
        && !Hubs.use(hub, client -> client.prove(ReadOptions.RECENT.withFresh(FRESH))).complete()) {
      throw CommandFailure.failed(
          "The hub is not complete, so it may lack some of the unit's past. Nothing was signed.",
          "Use another hub, or choose the cut-off with --keep.");
    }
  }

  /** At a frontier that lacks the cut-off, a fork beneath it would pass for the past. */
  private static void requireSaved(Entry cutOff, Sources sources, Roster own) throws IOException {
    CutOffCopies copies = cutOff.size() == 0 ? null : CutOffCopies.of(cutOff, sources, own);
    if (copies != null && copies.areTooFew()) {
      throw CommandFailure.failed(
          copies.text() + " Nothing was signed.",
          "Try again, use a listing made with --fresh, or give a smaller --keep.");
    }
  }
}
