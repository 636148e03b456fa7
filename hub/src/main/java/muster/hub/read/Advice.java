package muster.hub.read;

import java.util.ArrayList;
import java.util.List;
import muster.api.Words;
import muster.client.read.Names;
import muster.protocol.Moment;
import muster.protocol.prove.Isolation;
import muster.protocol.prove.Reasons;
import muster.protocol.view.HubView;

/** Says in words why a read is provisional, and what would clear it. */
final class Advice {
  private Advice() {}

  static List<String> on(Reasons reasons, boolean indexBehind, HubView view, Moment now) {
    Names names = new Names(view.roster());
    List<String> lines = new ArrayList<>(reasons.faults().stream().map(Advice::on).toList());
    if (Isolation.of(view, now).stopsProving() && view.roster().quorum().contains(view.hub())) {
      lines.add("This hub is cut off from too many others to prove its copy complete.");
    }
    if (reasons.hubsNeeded() > 0) {
      lines.addAll(WitnessAdvice.on(reasons, view, names));
    } else if (!reasons.unaccounted().isEmpty()) {
      lines.add(
          "%s unaccounted for: %s. Wait for this hub to sync, or ask another."
              .formatted(
                  Words.count(reasons.unaccounted().size(), "unit"),
                  Words.some(reasons.unaccounted(), names::unit)));
    }
    if (!reasons.missing().isEmpty()) {
      lines.add(onMissing(reasons.missing(), reasons.missingRecords(), names));
    }
    if (indexBehind) {
      lines.add("This hub holds records that it has not yet indexed. Wait, or ask another hub.");
    }
    if (lines.isEmpty()) {
      lines.add("This proof is not recent enough, or has been withdrawn. Ask again.");
    }
    return lines;
  }

  static String onMissing(List<Reasons.Range> missing, long records, Names names) {

    return "This hub lacks %s: %s. Wait for it to sync, or ask another hub."
        .formatted(
            Words.count(records, "record"),
            Words.some(missing, range -> names.range(range).text()));
  }

  private static String on(Reasons.Fault fault) {
    return switch (fault) {
      case LOST ->
          "This hub lost its disk and is recovering from the others. Wait, or ask another hub. If"
              + " too few hubs have kept their disks, sign `muster roster set AUTHDIR --force --hub HUB`.";
      case NEW ->
          "This hub is new, and counts once it has met as many hubs as it takes to save a record."
              + " Start the other hubs, or mend the links to them.";
      case EXHAUSTED ->
          "This hub has been lost too often to count again. Use `muster roster replace-hub`.";
      case DAMAGED ->
          "This hub found damage on its disk, and signs no claim until it has repaired it. Wait, or"
              + " ask another hub.";
      case ROSTER_FORKED ->
          "The roster has two branches. The authority must sign a change that picks one.";
      case ROSTER_UNDONE ->
          "The authority has undone a change of hubs or an enrolment, under which records may have"
              + " been saved. Export from the hubs that served under it, sign `muster roster set"
              + " AUTHDIR --force --seen EXPORT`, and ingest the exports.";
      case ORDER_UNLISTED ->
          "A key that has since been replaced had this hub erase records. Run `muster roster"
              + " resolve-fork AUTHDIR --hub HUB` with this hub, and submit that.";
      case ROSTER_UNSTORED ->
          "The hubs have changed, and this hub's disk has not yet taken the new roster. Ask another"
              + " hub, and check this one's disk if that lasts.";
      case NOT_ENROLLED ->
          "Only an abandoned branch of the roster has this hub. Export its records, ingest them at"
              + " a hub in service, and stop it.";
      case RESTORING ->
          "A forced change of hubs expects records that this hub lacks. Ingest the exports at any"
              + " hub. If they are gone, sign `muster roster set AUTHDIR --force --give-up`.";
      case CUT_OFF_HIDES ->
          "This hub lacks a cut-off that Muster 0.1 signed, which hides that unit's earlier records."
              + " The authority must sign it again with `muster roster revoke --unsaved`.";
      case ROSTER_BEHIND ->
          "This hub lacks a change of the roster that others have long had. Wait, or ask another hub.";
    };
  }
}
