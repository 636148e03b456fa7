package muster.cli.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import muster.api.ApiJson;
import muster.api.Words;
import muster.api.print.ResultJson;
import muster.api.secret.RecordOpener;
import muster.client.decision.Decision;
import muster.client.decision.FileAnswers;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.client.read.ProtectedJson;
import muster.client.read.RowTotals;
import muster.proof.audit.Audit;
import muster.proof.check.Currency;
import muster.proof.check.Findings;
import muster.proof.check.ShortVerdict;
import muster.proof.check.Trust;
import muster.proof.check.Verdict;
import muster.proof.file.Label;
import muster.proof.file.ShortClaim;
import muster.proof.file.ShortProof;
import muster.proof.log.Entry;
import muster.proof.merge.Result;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** What {@code verify} has found, as lines and as JSON. Each claim is stated apart. */
final class VerifyReport {
  private static final int MAX_RESULTS = 1_000;
  private static final int MAX_RESULT_LINES = 20;
  private static final String NOT_PINNED =
      "not pinned: if the hubs have changed since, retired keys could have made this proof";

  private final Instant now;
  private final RecordOpener opener;
  private final List<String> lines = new ArrayList<>();
  private final ObjectNode json = ApiJson.MAPPER.createObjectNode().put("valid", false);

  private final Set<String> unchecked = new LinkedHashSet<>();

  VerifyReport(Instant now, RecordOpener opener) {
    this.opener = opener;
    this.now = now;
  }

  List<String> lines() {
    return lines;
  }

  ObjectNode json() {
    return json;
  }

  void fail(String reason) {
    conclude("invalid", "INVALID", reason);
  }

  /** The file may be valid or not. */
  void giveUp(String reason) {
    conclude("unchecked", "NO VERDICT", reason);
  }

  /** The hub was not caught at anything, but the audit did not come to its end. */
  void auditFailed(String reason) {
    json.put("audit_failure", reason);
    fact("Audit", "stopped: %s", reason);
    couldNotCheck(json.has("exports") ? "the export's records" : "the hub's records");
  }

  void archive(int exports) {
    json.put("exports", exports);
    fact(
        "Challenge",
        "none: the records come from %s, and no hub was asked",
        Words.count(exports, "export"));
  }

  private void conclude(String status, String heading, String reason) {
    json.put("status", status).put("reason", reason);
    if (!lines.isEmpty()) {
      lines.removeFirst();
    }
    lines.addFirst(heading + ": " + reason + ".");
  }

  /** Adds a sentence to the first line, which may be all that is read. */
  void warn(String sentence) {
    if (!lines.getFirst().contains(sentence)) {
      lines.set(0, lines.getFirst() + " " + sentence);
    }
  }

  /** Nothing is wrong with the file, but this part of what was asked for has no verdict. */
  void couldNotCheck(String what) {
    if (unchecked.add(what)) {
      json.withArrayProperty("could_not_check").add(what);
      warn("COULD NOT CHECK " + what + ".");
    }
  }

  boolean checkedAll() {
    return unchecked.isEmpty();
  }

  void roster(Verdict.Valid proof, Trust trust) {
    Entry roster = proof.roster().entry();
    Entry pin = trust.roster();
    json.putObject("roster").put("size", roster.size()).put("root", roster.root().hex());
    json.put("roster_pinned", pin != null).put("signer_retired", false);
    fact(
        "Roster",
        "%s, %s",
        Words.count(roster.size(), "record"),
        pin == null ? NOT_PINNED : "and it has the " + pin.size() + " pinned");
    signer(proof.hub(), proof);
    proof.confirmedBy().forEach(hub -> signer(hub, proof));
  }

  private void signer(HubInfo signer, Verdict.Valid witness) {
    if (witness.hasRetired(signer)) {
      json.put("signer_retired", true);
      warn(signer.name() + " IS RETIRED, and its key can sign any answer.");
    }
  }

  void claims(Verdict.Valid proof) {
    Roster roster = proof.roster();
    String root = proof.frontier().root().hex();
    long records =
        proof.frontier().entries().stream()
            .filter(e -> e.unit() != 0)
            .mapToLong(e -> e.size())
            .sum();
    json.put("kind", "full")
        .put("status", proof.label().text())
        .put("hub", proof.hub().name())
        .put("root", root);
    boolean forked = isForked(proof);
    json.put("units", roster.units().size()).put(forked ? "records_at_most" : "records", records);
    String label = proof.label() == Label.PROVISIONAL ? "but PROVISIONAL" : proof.label().text();
    List<String> confirmers = proof.confirmedBy().stream().map(HubInfo::name).toList();
    confirmers.forEach(json.putArray("confirmed_by")::add);
    String confirmed =
        confirmers.isEmpty() ? "" : ", confirmed by " + String.join(", ", confirmers);
    lines.add("Valid, " + label + ", signed by " + proof.hub().name() + confirmed + ".");
    fact(
        proof.label() == Label.PROVISIONAL ? "Copy" : "Complete",
        "at root %s: %s of %s",
        root,
        (forked ? "at most " : "") + Words.count(records, "record"),
        Words.count(roster.units().size(), "unit"));
    currency(proof.currency(), new Names(roster));
    fact("Proof", "full: every head and witness was checked here");
  }

  /** When a provisional file's copy was last complete. */
  void lastComplete(@Nullable Long timeMillis) {
    String asOf = timeMillis == null ? null : Words.second(timeMillis);
    json.put("complete_as_of", asOf);
    fact("", "%s", Words.lastComplete(asOf, now) + (asOf == null ? "" : " That is its word."));
  }

  void claims(ShortVerdict verdict, Trust trust) {
    ShortProof proof = verdict.proof();
    ShortClaim claim = proof.claim();
    Roster hubs = verdict.roster();
    Names names = namesIn(verdict);
    List<String> signers = verdict.signers().stream().map(HubInfo::name).toList();
    json.put("kind", "short")
        .put("status", Label.COMPLETE.text())
        .put("root", claim.stateRoot().hex());
    json.put("roster_pinned", trust.roster() != null)
        .put("lacked_cut_off_count", claim.lackedCutOffs());
    signers.forEach(json.putArray("signed_by")::add);
    if (claim.facts() != null) {
      String asked = names.hub(claim.facts().hub());
      ArrayNode others = json.put("hub", asked).putArray("confirmed_by");
      signers.stream().filter(name -> !name.equals(asked)).forEach(others::add);
    }
    lines.add("Valid short proof, complete, signed by " + String.join(", ", signers) + ".");
    fact("Complete", "at root %s", claim.stateRoot().hex());
    currency(verdict.currency(), names);
    json.remove("lacked_cut_offs");
    if (claim.lackedCutOffs() > 0) {
      cutOffsLacked(Words.count(claim.lackedCutOffs(), "revoked unit"));
    }
    fact(
        "Proof",
        "short: its signers checked the heads and the witnesses' frontiers, and %d may lie",
        hubs.quorum().liars());
    fact(
        "Roster", "its hubs alone, %s", trust.roster() == null ? NOT_PINNED : "as pinned or later");
  }

  /** The answers of a short proof, by its signers' word. */
  void unaudited(ShortVerdict verdict) {
    Names names = namesIn(verdict);
    FileAnswers answers = new FileAnswers(verdict.proof(), names);
    json.put("answer_recomputed", false);
    answers(
        answers,
        names,
        "signed by " + Words.count(verdict.signers().size(), "hub") + ", not recomputed");
    if (answers.asksForDecisions()
        || answers.results().stream().anyMatch(row -> row.series().kind().equals(Decision.KIND))) {
      couldNotCheck("the decisions in it, which takes a full proof or --audit");
    }
  }

  private static Names namesIn(ShortVerdict verdict) {
    Map<Long, String> units = verdict.proof().claim().names();
    return new Names(verdict.roster(), id -> units.getOrDefault(id, Long.toHexString(id)));
  }

  /** A proof does not show how many records the branches of a log share. */
  private static boolean isForked(Verdict.Valid proof) {
    return proof.roster().units().stream()
        .anyMatch(unit -> proof.frontier().entriesOf(unit.id()).size() > 1);
  }

  private void currency(Currency currency, Names names) {
    Long asOfMillis = currency.asOfMillis();
    List<String> unaccounted = names.units(currency.unaccounted());
    int witnesses = currency.witnesses().size();
    json.put("witnesses", witnesses).put("witnesses_needed", currency.needed());
    json.put("forced", currency.forced());
    unaccounted.forEach(json.putArray("unaccounted")::add);
    if (asOfMillis == null) {
      json.putNull("as_of").putNull("age_ms");
      fact("Current", "not shown; it has %d of %d witnesses", witnesses, currency.needed());
    } else {
      Instant asOf = Instant.ofEpochMilli(asOfMillis);
      long ageMillis = now.toEpochMilli() - asOfMillis;
      json.put("as_of", asOf.toString()).put("age_ms", ageMillis);
      String age = ageMillis < 0 ? "ahead of this machine's clock" : Words.ago(ageMillis);
      fact("Current", "as of %s (%s), by the clocks of %d witnesses", asOf, age, witnesses);
      if (ageMillis > names.roster().maxAgeMillis()) {
        warn("That was " + Words.ago(ageMillis) + ".");
      }
    }
    if (currency.forced()) {
      fact("Forced", "the authority forced a change of hubs; records from before may be missing");
    }
    List<String> lacked = names.units(currency.lackedCutOffs());
    lacked.forEach(json.putArray("lacked_cut_offs")::add);
    if (!lacked.isEmpty()) {
      cutOffsLacked(Words.some(lacked));
    }
  }

  private void cutOffsLacked(String units) {
    fact("Cut-off", "not shown for %s, so a thief's records below it may count", units);
  }

  void challenge(Verdict.@Nullable Valid reply, Verdict.Valid file) {
    boolean current = reply != null && reply.label() == Label.COMPLETE;
    ObjectNode challenge = json.putObject("challenge").put("current", current);
    if (reply != null) {
      signer(file.hub(), reply);
      file.confirmedBy().forEach(hub -> signer(hub, reply));
    }
    if (reply == null || !current) {
      fact("Challenge", "the hub cannot show that it is current now");
      couldNotCheck("that the hub is current");
      return;
    }
    boolean same = reply.frontier().equals(file.frontier());
    challenge.put("hub", reply.hub().name()).put("root", reply.frontier().root().hex());
    fact(
        "Challenge",
        "%s is current now, by no clock, at %s",
        reply.hub().name(),
        same ? "this same root" : "another root, " + reply.frontier().root().hex());
  }

  void audit(Verdict.Valid proof, FileAnswers answers) {
    switch (proof.audit()) {
      case null -> fact("Records", "not audited; --audit HUB tests that a hub holds them");
      case Findings.Spot(long records, double share) -> {
        json.putObject("audit")
            .put("type", "spot")
            .put("records", records)
            .put("caught_share", share);
        String power =
            String.format(
                Locale.ROOT,
                "picked at random; %.1f%% missing would be caught %.0f%% of the time",
                100 * share,
                100 * Audit.CONFIDENCE);
        fact("Records", "%,d served, %s", records, share == 0 ? "which is all of them" : power);
      }
      case Findings.Full(long records, long skipped, _, _) -> {
        json.putObject("audit").put("type", "full").put("records", records).put("skipped", skipped);
        String rest = skipped == 0 ? "" : "; " + Words.count(skipped, "record") + " audited before";
        String shared = isForked(proof) ? ", and shared ones once for each branch" : "";
        fact(
            "Records",
            "all %,d served and hashed to the root, the roster's too%s%s",
            records,
            shared,
            rest);
      }
    }
    json.put("answer_recomputed", proof.answerRecomputed());
    answers(
        answers,
        new Names(proof.roster()),
        proof.answerRecomputed()
            ? "recomputed from the records"
            : signers(proof) + ", not recomputed (--audit HUB --full does that)");
  }

  private static String signers(Verdict.Valid proof) {
    return proof.confirmedBy().isEmpty()
        ? "one hub's word"
        : "signed by " + (proof.confirmedBy().size() + 1) + " hubs";
  }

  private void answers(FileAnswers answers, Names names, String howKnown) {
    List<String> questions = answers.questions(names);
    if (questions.isEmpty()) {
      fact("Answer", "none in this file");
      return;
    }
    json.put("answer_whole", answers.whole())
        .put("result_count", answers.results().size() + answers.groups().size());
    questions.forEach(json.putArray("queries")::add);
    fact(
        "Answer",
        "to %s: %s%s",
        String.join("; ", questions),
        howKnown,
        answers.whole() ? "" : "; SOME PAGES ARE NOT IN THIS FILE");
    if (!answers.whole()) {
      warn("Its answer is CUT SHORT.");
    }
    ResultJson render = new ResultJson(names, false);
    ArrayNode results = json.putArray("results");
    List<Result> shown = answers.results().stream().limit(MAX_RESULTS).toList();
    shown.forEach(result -> results.add(render.of(result)));
    open(results.valueStream().toList());
    if (!answers.asksForContested()) {
      ProtectedJson.compareAgain(results.valueStream().toList());
    }
    results.addAll(answers.groups());
    if (!answers.asksForDecisions()) {
      values(results);
    }
    for (RowTotals summary : answers.summaries()) {
      json.withArrayProperty("summaries").add(ApiJson.MAPPER.<JsonNode>valueToTree(summary));
      summary.warnings().forEach(line -> fact("", "%s", line));
    }
    doubts(answers.doubts());
  }

  private void open(List<JsonNode> results) {
    try {
      ProtectedJson.open(results, opener);
    } catch (IOException e) {
      fact("Keys", "%s", String.valueOf(e.getMessage()));
      couldNotCheck("the protected values");
    }
  }

  private void doubts(List<KeyDoubt> doubts) {
    if (!doubts.isEmpty()) {
      json.set("doubts", ApiJson.MAPPER.valueToTree(doubts));
      warn("Its answer is IN DOUBT.");
      doubts.stream().limit(MAX_RESULT_LINES).forEach(doubt -> fact("Doubt", "%s", doubt.text()));
      if (doubts.size() > MAX_RESULT_LINES) {
        fact("", "and more doubts; --json lists all that this file has");
      }
    }
  }

  private void values(ArrayNode results) {
    ResultText text = new ResultText(now);
    List<String> all = results.valueStream().map(text::lines).flatMap(List::stream).toList();
    all.stream().limit(MAX_RESULT_LINES).forEach(line -> fact("", "%s", line));
    if (all.size() > MAX_RESULT_LINES) {
      fact("", "and more; `query --at FILE` lists them all");
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  void fact(String name, String format, Object... values) {
    lines.add(String.format("%-10s %s", name, String.format(Locale.ROOT, format, values)));
  }
}
