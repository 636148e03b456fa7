package muster.client.read;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hub's answer to a query, or to a request for a proof.
 *
 * @param status {@code complete}, {@code provisional} or {@code historical}
 * @param hub the name of the hub that answered
 * @param root the state root of the frontier, in hex
 * @param ageMillis how old the evidence of currency is; null if there is none
 * @param completeAsOf if it is provisional, when its copy was last complete: it has all that was
 *     saved before this time, by the hub's clock. Null if that is unknown.
 * @param cutOff null unless the hub has long heard from too few others to prove anything
 * @param reasons why the answer is provisional, in words; empty otherwise
 * @param warning says that no record has the kind that was asked for; else null
 * @param doubts on rendered values and changes, what they leave out or count twice; else null
 * @param summary on the first page of a filtered or counted answer; else null
 * @param cursor asks for the next page, at the same frontier; null on the last
 * @param evidence what a checker needs; null if the hub can make no claim, because it lacks the
 *     frontier that was named or has found damage
 */
public record Reading(
    String status,
    String hub,
    String root,
    @JsonProperty("age_ms") @JsonInclude @Nullable Long ageMillis,
    @Nullable String completeAsOf,
    @Nullable CutOff cutOff,
    List<String> reasons,
    @JsonUnwrapped Gaps gaps,
    @Nullable String warning,
    @Nullable List<KeyDoubt> doubts,
    @Nullable RowTotals summary,
    List<JsonNode> results,
    @Nullable String cursor,
    @Nullable Evidence evidence) {

  public static final String COMPLETE = "complete";
  public static final String PROVISIONAL = "provisional";
  public static final String HISTORICAL = "historical";

  /**
   * What a hub that is cut off can still do.
   *
   * @param canSave whether it still hears from enough hubs to have records saved
   */
  public record CutOff(boolean canSave) {}

  /**
   * What an answer may lack.
   *
   * @param hubsNeeded how many more hubs must be heard from
   * @param unheardHubs hubs with no inventory that is recent enough
   * @param unaccounted units whose logs too few hubs vouch for
   * @param missing records that other hubs list, or the caller named, and this frontier lacks
   * @param silent units that have not been heard from lately. Of over 1,000, an answer without its
   *     proof names only some, starting with its authors.
   * @param silentCount how many there are in all
   * @param unoffered other records that a unit has signed or a hub lists, and that are left out
   * @param declaredLoss says that saved records may be missing, whatever the label; else null
   * @param refusals says that hubs are refusing reports, so that units may have news; else null
   */
  public record Gaps(
      int hubsNeeded,
      List<String> unheardHubs,
      List<String> unaccounted,
      List<Range> missing,
      List<String> silent,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int silentCount,
      List<Range> unoffered,
      @Nullable String declaredLoss,
      @Nullable List<String> refusals) {
    /** With no word of hubs or of silent units. */
    public static Gaps of(
        List<Range> missing, @Nullable String declaredLoss, @Nullable List<String> refusals) {
      return new Gaps(
          0, List.of(), List.of(), missing, List.of(), 0, List.of(), declaredLoss, refusals);
    }

    public Gaps withUnheard(List<String> someSilent, int count, List<Range> notOffered) {
      return new Gaps(
          hubsNeeded,
          unheardHubs,
          unaccounted,
          missing,
          someSilent,
          count,
          notOffered,
          declaredLoss,
          refusals);
    }
  }

  /** Positions {@code from} up to but not including {@code to} of a unit's log. */
  public record Range(String unit, long from, long to) {
    /** As people read it, with both ends included. */
    public String text() {
      return unit + " #" + from + (to - from > 1 ? "-" + (to - 1) : "");
    }
  }

  /** The label of an answer that no hub signs, with no results. */
  public static Reading unsigned(
      String status,
      String source,
      String root,
      @Nullable String completeAsOf,
      List<String> reasons,
      Gaps gaps,
      @Nullable RowTotals summary) {
    return new Reading(
        status,
        source,
        root,
        null,
        completeAsOf,
        null,
        reasons,
        gaps,
        null,
        null,
        summary,
        List.of(),
        null,
        null);
  }

  /** The label and its reasons alone, with no results, cursor or evidence. */
  public Reading label() {
    return with(reasons, doubts, List.of(), null, null);
  }

  /** The same label over other results. */
  public Reading withPage(List<JsonNode> others, @Nullable String next) {
    return with(reasons, doubts, others, next, evidence);
  }

  public Reading withReasons(List<String> others) {
    return with(others, doubts, results, cursor, evidence);
  }

  public Reading withDoubts(List<KeyDoubt> found) {
    return with(reasons, found.isEmpty() ? null : found, results, cursor, evidence);
  }

  /** The same with this proof in its evidence, if it has any. */
  public Reading withProof(byte @Nullable [] proof) {
    return evidence == null
        ? this
        : with(reasons, doubts, results, cursor, evidence.withProof(proof));
  }

  public Reading relabelled(String label, List<String> why, List<Range> notOffered) {
    Gaps now = gaps.withUnheard(gaps.silent, gaps.silentCount, notOffered);
    return with(label, now, why, doubts, results, cursor, evidence);
  }

  /** The label alone, with other lists of the units that are not heard. */
  public Reading withUnheard(List<String> someSilent, List<Range> notOffered) {
    return new Reading(
        status,
        hub,
        root,
        ageMillis,
        completeAsOf,
        cutOff,
        reasons,
        gaps.withUnheard(someSilent, gaps.silentCount, notOffered),
        null,
        null,
        null,
        List.of(),
        null,
        evidence);
  }

  public boolean complete() {
    return status.equals(COMPLETE);
  }

  public boolean provisional() {
    return status.equals(PROVISIONAL);
  }

  private Reading with(
      List<String> reasons,
      @Nullable List<KeyDoubt> doubts,
      List<JsonNode> results,
      @Nullable String cursor,
      @Nullable Evidence evidence) {
    return with(status, gaps, reasons, doubts, results, cursor, evidence);
  }

  private Reading with(
      String status,
      Gaps gaps,
      List<String> reasons,
      @Nullable List<KeyDoubt> doubts,
      List<JsonNode> results,
      @Nullable String cursor,
      @Nullable Evidence evidence) {
    return new Reading(
        status,
        hub,
        root,
        ageMillis,
        completeAsOf,
        cutOff,
        reasons,
        gaps,
        warning,
        doubts,
        summary,
        results,
        cursor,
        evidence);
  }
}
