package muster.cli.read;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import muster.api.ApiJson;
import muster.api.Words;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.client.decision.Decision;
import muster.client.decision.FileDecisions;
import muster.client.read.Names;
import muster.depot.audit.AuditTotals;
import muster.depot.audit.AuditTotals.Of;
import muster.depot.audit.AuditedCopy;
import muster.depot.audit.Caution;
import muster.depot.audit.DecisionAudit;
import muster.depot.audit.OverrideReview;
import muster.proof.log.RecordId;
import muster.proof.merge.Filter;
import muster.proof.merge.Report;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** What {@code audit} prints. Each finding goes out as it is made, and the totals last. */
final class AuditReport implements DecisionAudit.Listener {
  private static final String CLOCKS =
      "The period and the review of overrides go by the dates that units gave, so they trust units' clocks.";
  private static final String UNSENT =
      "A report that its unit has yet to send could still change what an override would have been.";

  private final Output output;
  private final Filter period;
  private final Instant now;
  private final boolean reviews;
  private final @Nullable JsonGenerator json;
  private final List<String> unchecked = new ArrayList<>();
  private AuditTotals totals = new AuditTotals();
  private @Nullable AuditedCopy copy;
  private @Nullable String hub;
  private @Nullable String failure;
  private @Nullable String noVerdict;
  private boolean listedAll;

  AuditReport(Output output, Filter period, Instant now, boolean reviews) throws IOException {
    this.output = output;
    this.period = period;
    this.now = now;
    this.reviews = reviews;
    json = output.json() ? ApiJson.generatorTo(output.out()) : null;
    if (json != null) {
      json.writeStartObject();
      json.writeArrayFieldStart("findings");
    }
  }

  Filter period() {
    return period;
  }

  /** {@code name} is null for exports. */
  void about(@Nullable String name, AuditedCopy audited, AuditTotals running) {
    hub = name;
    copy = audited;
    totals = running;
    if (audited.asOfMillis() == null) {
      couldNotCheck(
          name == null
              ? "that the exports leave nothing out; give --at a complete proof that they hold"
              : "that %s has every decision, since its copy is provisional".formatted(name));
    }
  }

  void listedAll() {
    listedAll = true;
  }

  void fail(String reason) {
    failure = reason;
  }

  void couldNotCheck(String what) {
    unchecked.add(what);
  }

  void giveUp(String reason) {
    noVerdict = reason;
  }

  @Override
  public void problem(FileDecisions.Finding finding) {
    Report record = Objects.requireNonNull(finding.record());
    boolean fails = finding instanceof FileDecisions.Fails;
    String reason =
        finding instanceof FileDecisions.Fails one
            ? one.problem()
            : ((FileDecisions.Unchecked) finding).lack();
    ObjectNode item =
        item(fails ? "invalid" : "unchecked", finding.ref(), record.id(), record.timeMillis());
    print(item.put("reason", reason), fails ? "INVALID" : "NOT CHECKED", reason, List.of());
  }

  @Override
  public void caution(FileDecisions.Holds valid, List<Caution> cautions) {
    ObjectNode item =
        item("caution", valid.ref(), valid.record().id(), valid.record().timeMillis())
            .put("verdict", valid.checked().ruling().decision().verdict());
    cautions.stream().map(AuditReport::name).forEach(item.putArray("cautions")::add);
    print(
        item,
        "CAUTION",
        String.join("; ", cautions.stream().map(Caution::why).toList()),
        List.of());
  }

  @Override
  public void reviewed(OverrideReview.Finding found) {
    Decision made = found.decision();
    ObjectNode item =
        item(name(found.outcome()), made.ref(), found.record(), found.timeMillis())
            .put("override", made.override())
            .put("status", made.status())
            .put("complete_as_of", made.completeAsOf())
            .putPOJO("despite", made.despite())
            .putPOJO("unmet", found.unmet())
            .put("missed_count", found.missedCount());
    item.putArray("missed").addAll(found.missed());
    List<String> lines = new ArrayList<>();
    if (found.whyUnknown() != null) {
      item.put("reason", found.whyUnknown()).put("so_far", name(found.soFar()));
      lines.add("Unknown, since " + found.whyUnknown() + soFar(found.soFar()));
    }
    for (Decision.Unmet unmet : found.unmet()) {
      String lead =
          made.despite().contains(unmet.what()) ? "Not met, and waived by name" : "Not met";
      lines.add(lead + ": " + unmet.what() + ": " + unmet.why());
    }
    ResultText text = new ResultText(now);
    found.missed().forEach(record -> lines.add("Missed: " + text.lines(record).getFirst()));
    if (found.missedCount() > found.missed().size()) {
      lines.add(
          "Missed: " + Words.count(found.missedCount() - found.missed().size(), "older record"));
    }
    String headline =
        switch (found.outcome()) {
          case HELD -> "OVERRIDE HELD";
          case NO_GO -> "OVERRIDE WOULD HAVE BEEN A NO-GO";
          case UNKNOWN -> "OVERRIDE UNKNOWN";
        };
    print(item, headline, String.valueOf(made.override()), lines);
  }

  private static String soFar(OverrideReview.Outcome outcome) {
    return switch (outcome) {
      case HELD -> ". By the records here, it held.";
      case NO_GO -> ". By the records here, it would have been a no-go.";
      case UNKNOWN -> ".";
    };
  }

  @Override
  public void readsAll(String why) {
    output.progress("Reading every record, since " + why + ".");
  }

  @Override
  public void progress(long count, String noun) {
    output.progressEvery(5, () -> "Checked " + Words.count(count, noun) + " so far.");
  }

  private ObjectNode item(String finding, String ref, RecordId id, long timeMillis) {
    return ApiJson.MAPPER
        .createObjectNode()
        .put("finding", finding)
        .put("ref", ref)
        .put("unit", new Names(Objects.requireNonNull(copy).roster()).unit(id.unit()))
        .put("time", Instant.ofEpochMilli(timeMillis).toString())
        .put("record_id", id.text());
  }

  private static String name(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private void print(ObjectNode item, String headline, String detail, List<String> lines) {
    if (json == null) {
      output.line(
          "%s: %s by %s at %s: %s"
              .formatted(
                  headline,
                  item.path("ref").asText(),
                  item.path("unit").asText(),
                  item.path("time").asText(),
                  detail));
      lines.forEach(line -> output.line("  " + line));
      return;
    }
    Uncheck.accept(json::writeTree, item);
  }

  /** Prints the totals, and returns the exit code. */
  int finish() throws IOException {
    if (totals.get(Of.UNCHECKED) > 0) {
      couldNotCheck(Words.count(totals.get(Of.UNCHECKED), "decision"));
    }
    if (json == null) {
      printTotals();
    } else {
      json.writeEndArray();
      for (var field : summary().properties()) {
        json.writePOJOField(field.getKey(), field.getValue());
      }
      json.writeEndObject();
      json.writeRaw('\n');
      json.flush();
    }
    if (isInvalid() || noVerdict != null) {
      return isInvalid() ? Exit.FAILED : Exit.NO_VERDICT;
    }
    if (totals.get(Of.OVERRIDES_NO_GO) > 0) {
      return Exit.OVERRIDDEN;
    }
    return unchecked.isEmpty() && !(reviews && totals.overridesUnknown() > 0)
        ? Exit.DONE
        : Exit.NOT_YET;
  }

  private boolean isInvalid() {
    return failure != null || totals.get(Of.INVALID) > 0;
  }

  private ObjectNode summary() {
    ObjectNode all = ApiJson.MAPPER.createObjectNode();
    all.put("after", time(period.afterMillis())).put("before", time(period.beforeMillis()));
    all.put("hub", hub).put("listed_all", listedAll).put("decisions", totals.decisions());
    if (copy != null) {
      all.put("root", copy.frontier().root().hex()).put("as_of", time(copy.asOfMillis()));
      all.put("declared_loss", Words.declaredLoss(copy.roster()));
    }
    for (Of sort : Of.values()) {
      all.put(name(sort), totals.get(sort));
    }
    all.put("overrides_unknown", totals.overridesUnknown()).put("trusts", CLOCKS);
    unchecked.forEach(all.putArray("could_not_check")::add);
    all.put("reason", failure != null ? failure : noVerdict);
    return all.put("valid", isInvalid() ? Boolean.FALSE : listedAll ? Boolean.TRUE : null);
  }

  private static @Nullable String time(@Nullable Long millis) {
    return millis == null ? null : Instant.ofEpochMilli(millis).toString();
  }

  private void printTotals() {
    if (copy != null) {
      output.line(
          "%s%s%s%s: %,d go, %,d no-go, %,d override, %,d invalid, %,d not checked."
              .formatted(
                  listedAll ? "" : "STOPPED after ",
                  Words.count(totals.decisions(), "decision"),
                  period.afterMillis() == null ? "" : " from " + time(period.afterMillis()),
                  period.beforeMillis() == null ? "" : " before " + time(period.beforeMillis()),
                  totals.get(Of.GOES),
                  totals.get(Of.NO_GOES),
                  totals.get(Of.OVERRIDES),
                  totals.get(Of.INVALID),
                  totals.get(Of.UNCHECKED)));
      printLimits(copy);
    }
    unchecked.forEach(what -> output.line("COULD NOT CHECK: " + what));
    if (failure != null) {
      output.line("INVALID: " + failure);
    } else if (noVerdict != null) {
      output.line("NO VERDICT: " + noVerdict);
    }
  }

  private void printLimits(AuditedCopy audited) {
    if (totals.get(Of.OVERRIDES) > 0) {
      output.line(
          reviews
              ? "Of the overrides, %,d held, %,d would have been a no-go, and %,d unknown. %s"
                  .formatted(
                      totals.get(Of.OVERRIDES_HELD),
                      totals.get(Of.OVERRIDES_NO_GO),
                      totals.overridesUnknown(),
                      UNSENT)
              : "The overrides were not judged again.");
    }
    if (audited.asOfMillis() != null) {
      output.line(
          "The copy %s has all that was saved before %s."
              .formatted(hub == null ? "in the exports" : "at " + hub, time(audited.asOfMillis())));
    }
    if (Words.declaredLoss(audited.roster()) != null) {
      output.line(Words.DECLARED_LOSS);
    }
    output.line(CLOCKS);
  }
}
