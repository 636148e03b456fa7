package muster.cli.read;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Locale;
import muster.api.Words;
import muster.client.decision.FileDecisions;
import muster.client.decision.Grounds;
import muster.client.decision.Ruling;
import muster.client.read.Names;
import muster.proof.check.CheckedProof;
import muster.proof.check.Verdict;
import muster.proof.merge.Report;

/**
 * Adds a file's decisions to what {@code verify} reports.
 *
 * @param proof the verdict on the whole file, after any audit
 */
record DecisionReport(VerifyReport report, Verdict.Valid proof, Instant now) {

  void add(FileDecisions decisions, boolean asked) {
    ArrayNode items = report.json().put("override", false).putArray("decisions");
    decisions.findings().forEach(finding -> add(finding, items.addObject()));
    report.json().put("decisions_unchecked", decisions.unfetched());
    if (decisions.unfetched() > 0) {
      report.warn(Words.count(decisions.unfetched(), "decision") + " NOT CHECKED.");
      report.fact("Decision", "fetch the proofs with `query --kind decision -o`");
      report.couldNotCheck("a decision in it");
    } else if (items.isEmpty()) {
      report.fact(
          "Decision",
          "none in this file%s",
          asked ? "; only --history lists those past a revoked unit's cut-off" : "");
      if (asked) {
        report.warn("It holds NO DECISION.");
      }
    } else if (decisions.allHold() && !report.json().path("override").asBoolean()) {
      report.fact("Override", "none");
    }
  }

  private void add(FileDecisions.Finding finding, ObjectNode item) {
    Report record = finding.record();
    String title = finding.ref() + (record == null ? "" : origin(record, item));
    item.put("ref", finding.ref());
    switch (finding) {
      case FileDecisions.Holds holds -> holds(title, holds, item.put("valid", true));
      case FileDecisions.Fails fails -> {
        item.put("valid", false).put("reason", fails.problem());
        report.fact("Decision", "%s: INVALID, since %s", title, fails.problem());
      }
      case FileDecisions.Unchecked unchecked -> {
        item.putNull("valid").put("reason", unchecked.lack());
        report.fact("Decision", "%s: NOT CHECKED, since %s", title, unchecked.lack());
        report.couldNotCheck("a decision in it");
      }
    }
  }

  private void holds(String title, FileDecisions.Holds finding, ObjectNode item) {
    Ruling ruling = finding.checked().ruling();
    long signer = finding.checked().signer().id();
    String signedBy = "that unit";
    if (signer != finding.record().id().unit()) {
      String revoked = new Names(proof.roster()).unit(signer);
      item.put("carried_from", revoked);
      signedBy = revoked + ", whose key is now REVOKED, and carried to that unit";
      report.warn("A decision in it is signed by a REVOKED KEY.");
    }

    item.setAll(DecisionText.json(ruling));
    Grounds grounds = ruling.grounds();
    item.put("has_proof", grounds != null);
    report.fact(
        "Decision",
        "%s: signed by %s, %s",
        title,
        signedBy,
        grounds == null
            ? "which read no hub, so it has NO PROOF"
            : "and it follows from its own proof");
    DecisionText.lines(ruling, now).forEach(line -> report.fact("", "%s", line));
    if (grounds != null) {
      grounds(ruling, grounds.verdict(), item);
    }
    if (ruling.decision().override() != null) {
      report.json().put("override", true);
    }
  }

  private String origin(Report record, ObjectNode item) {
    String unit = new Names(proof.roster()).unit(record.id().unit());
    Instant time = Instant.ofEpochMilli(record.timeMillis());
    item.put("unit", unit).put("time", time.toString()).put("superseded", record.superseded());
    item.put("state", record.status().name().toLowerCase(Locale.ROOT));
    String marks =
        (record.superseded() ? " [SUPERSEDED]" : "")
            + switch (record.status()) {
              case COUNTED -> "";
              case REPEAT, DUPLICATE -> " [REPEAT]";
              case VOID -> " [VOID]";
              case DENIED -> " [DENIED: outside its unit's grant]";
              case EXCLUDED -> " [EXCLUDED: past its revoked unit's cut-off]";
            };
    if (!marks.isEmpty()) {
      report.warn("A decision in it NO LONGER STANDS.");
    }
    return " by " + unit + " at " + time + marks;
  }

  private void grounds(Ruling ruling, CheckedProof own, ObjectNode item) {
    Long asOfMillis = own.currency().asOfMillis();
    if (asOfMillis != null) {
      item.put("as_of", Instant.ofEpochMilli(asOfMillis).toString());
      report.fact(
          "",
          "Its proof is current as of %s, by its witnesses' clocks.",
          Instant.ofEpochMilli(asOfMillis));
    }
    values(own, item);
    if (ruling.decision().require().isEmpty() && ruling.decision().take().isEmpty()) {
      report.fact("", "It REQUIRED NOTHING.");
    }
    item.put("signer_retired", proof.hasRetired(own.hub()));
    if (proof.hasRetired(own.hub())) {
      report.fact("", "Its proof is signed by %s, which is now RETIRED.", own.hub().name());
    }
    boolean stale = ruling.missedAChangeOfHubs(proof.roster());
    item.put("missed_change_of_hubs", stale);
    if (stale) {
      report.warn("A decision in it rests on an OLD ROSTER.");
      report.fact(
          "", "Its proof lacks a change of hubs that the authority dated before the decision.");
    }
  }

  private void values(CheckedProof own, ObjectNode item) {
    item.put("values_recomputed", proof.answerRecomputed() && !proof.auditLacked(own));
    if (proof.auditLacked(own)) {
      report.fact(
          "",
          "Its values were NOT RECOMPUTED: its proof has records that this hub lacks, which may never have been saved.");
      report.couldNotCheck("the values of a decision in it");
    } else if (proof.answerRecomputed()) {
      report.fact("", "Its values were recomputed from the records.");
    } else {
      report.fact(
          "",
          "Its values are %s; --audit HUB --full recomputes them.",
          own.confirmedBy().isEmpty()
              ? "the hub's word"
              : "the word of " + (own.confirmedBy().size() + 1) + " hubs");
    }
  }
}
