package muster.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;

/**
 * The hubs of an abandoned branch whose ids the kept one has given to others. They cannot be
 * retired, so they hand no shares over.
 */
final class StrandedHubs {
  private StrandedHubs() {}

  /**
   * Refuses to strand more than {@code f} hubs with no export. It returns notes for the operator.
   */
  static List<String> requireExports(
      Roster next, List<Roster> tips, Sources sources, boolean givesUp) throws IOException {
    List<String> notes = new ArrayList<>();
    for (Roster tip : tips) {
      List<String> stranded =
          tip.hubs().stream()
              .filter(hub -> tip.quorum().contains(hub.id()))
              .filter(hub ->
                  next.hubs().stream()
                      .noneMatch(kept -> kept.id() == hub.id() && kept.key().equals(hub.key())))
              .map(HubInfo::name)
              .toList();
      if (givesUp
          || tips.stream().anyMatch(other -> other.abandons(tip.entry()))
          || stranded.size() <= tip.quorum().crashes()) {
        continue;
      }
      String danger =
          "Only %s may have some attachments, and cannot hand them over."
              .formatted(Words.some(stranded));
      List<Frontier> exports = sources.exportedUnder(tip);
      if (exports.isEmpty()) {
        throw CommandFailure.badInput(
            danger + " Nothing was signed.",
            "Give --seen an export from one of those hubs. If they never ran, or are gone, give --give-up.");
      }
      if (!cover(exports, sources.heldByOneOf(stranded, tip))) {
        throw CommandFailure.badInput(
            danger + " The export lacks records that the hub holds. Nothing was signed.",
            "Stop writing to those hubs, export again, and give that to --seen.");
      }
      notes.add(
          danger
              + " Keep their disks until `muster ingest` of an export made after their last write has exited with 0.");
    }
    return notes;
  }

  private static boolean cover(List<Frontier> exports, Frontier held) {
    return held.entries().stream()
        .filter(log -> log.unit() != UnitId.ROSTER)
        .allMatch(
            log -> exports.stream().anyMatch(export -> export.sizeOf(log.unit()) >= log.size()));
  }
}
