package muster.client.decision;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.client.read.Question;
import muster.client.read.Reading;
import muster.client.read.Reading.CutOff;
import org.jspecify.annotations.Nullable;

/**
 * The value of a record of kind {@code decision}.
 *
 * @param verdict {@code go}, {@code no-go} or {@code override}
 * @param status the label of the read, or {@code unread} if no hub gave a proof that would do
 * @param confirmedBy the other hubs that signed the same answers
 * @param oneHub whether the dispatcher chose to do without them
 * @param ageMillis the age that the hub attested for a complete read
 * @param completeAsOf when the hub attested that the copy of a provisional read was last complete
 * @param take the stock that was asked for, which all but a no-go has taken
 * @param unmet what stood in the way: for an override, exactly what was overridden
 * @param override the dispatcher's reason, if there was something to override
 * @param refuted the requirements and takes that a report speaks against, or may, if an override
 *     was asked for. It is a no-go unless {@code despite} has them all.
 * @param despite those of them that the dispatcher waived by name
 * @param unheard null if nothing was read, and in records of version 1
 */
public record Decision(
    String verdict,
    String ref,
    String status,
    @Nullable String hub,
    List<String> confirmedBy,
    boolean oneHub,
    @Nullable String root,
    @JsonProperty("age_ms") @Nullable Long ageMillis,
    @Nullable String completeAsOf,
    List<String> require,
    List<String> read,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> take,
    List<Unmet> unmet,
    @Nullable String override,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Unmet> refuted,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> despite,
    @Nullable Unheard unheard) {

  public static final String KIND = Question.DECISION_KIND;
  public static final String GO = "go";
  public static final String NO_GO = "no-go";
  public static final String OVERRIDE = "override";

  static final String UNREAD = "unread";

  /** What a protected decision shows to all, so that any unit can cancel it. */
  static final List<String> CLEAR_FIELDS = List.of("verdict", "ref", "status", "take");

  /** The conditions that every decision has. */
  public static final String COMPLETE_READ = "a complete read";

  public static final String A_REQUIREMENT = "a requirement";

  /** It is named only if nothing else stands in the way. */
  public static final String A_CONFIRMATION = "a confirmation";

  /** Likewise. It is one hub's word, so an auditor cannot work it out. */
  public static final String ROOM_FOR_NEWS = "room for news";

  /** Likewise, since no proof has the doubt {@code unmatched_id}. */
  public static final String MATCHED_IDS = "matched ids";

  /** A condition that failed, and why, in words. */
  public record Unmet(String what, String why) {
    private static final String UNJUDGED = "it may be false, since ";

    /** Of a term on which the dispatcher cannot place or read some record. */
    static Unmet unjudged(String what, @Nullable String cause) {
      return new Unmet(what, UNJUDGED + cause);
    }

    public boolean wasJudged() {
      return !why.startsWith(UNJUDGED);
    }
  }

  /**
   * News that may not have reached any hub. It is the hub's word, and blocks nothing.
   *
   * @param silent the first of the silent units, starting with those whose reports were read
   * @param unoffered the first of the ranges that a unit signed or a hub lists, and the read lacks
   * @param refusals says that hubs were refusing reports; else null
   * @param cutOff see {@link Reading#cutOff}
   */
  public record Unheard(
      int silentCount,
      List<String> silent,
      List<String> unoffered,
      @Nullable List<String> refusals,
      @Nullable CutOff cutOff) {
    public Unheard {
      silent = List.copyOf(silent);
      unoffered = List.copyOf(unoffered);
    }
  }

  public Decision {
    confirmedBy = List.copyOf(Objects.requireNonNullElse(confirmedBy, List.of()));
    require = List.copyOf(Objects.requireNonNullElse(require, List.of()));
    read = List.copyOf(Objects.requireNonNullElse(read, List.of()));
    take = List.copyOf(Objects.requireNonNullElse(take, List.of()));
    unmet = List.copyOf(Objects.requireNonNullElse(unmet, List.of()));
    refuted = List.copyOf(Objects.requireNonNullElse(refuted, List.of()));
    despite = List.copyOf(Objects.requireNonNullElse(despite, List.of()));
  }

  /** Null if the text is no decision. */
  static @Nullable Decision parse(byte[] value) {
    try {
      return ApiJson.MAPPER.readValue(value, Decision.class);
    } catch (IOException _) {
      return null;
    }
  }

  /** Whether it is a go, or would be with a confirmation. */
  boolean meetsItsTerms() {
    return unmet.stream().allMatch(one -> one.what.equals(A_CONFIRMATION));
  }

  public boolean tookStock() {
    return !take.isEmpty() && !NO_GO.equals(verdict);
  }

  /** Leaves out what an auditor cannot work out, and wording that may change between releases. */
  Decision withoutWords() {
    return with(verdict, completeAsOf, unworded(unmet), override, unworded(refuted), despite, null);
  }

  private static List<Unmet> unworded(List<Unmet> some) {
    return some.stream().map(one -> new Unmet(one.what, "")).toList();
  }

  /** What it becomes once these are known to be false too. A go stays one. */
  Decision refutedBy(List<Unmet> more, List<String> waived) {
    Map<String, Unmet> all = new TreeMap<>();
    Stream.concat(refuted.stream(), more.stream())
        .forEach(
            one -> all.merge(one.what, one, (first, next) -> first.wasJudged() ? first : next));
    if (unmet.isEmpty() || all.isEmpty()) {
      return this;
    }
    boolean goes = override != null && waived.containsAll(all.keySet());
    return with(
        goes ? OVERRIDE : NO_GO,
        completeAsOf,
        unmet,
        goes ? override : null,
        List.copyOf(all.values()),
        all.keySet().stream().filter(waived::contains).toList(),
        unheard);
  }

  /** What a go becomes if it lacks {@link #ROOM_FOR_NEWS} or {@link #MATCHED_IDS}. */
  Decision lacking(Unmet byHubsWord, @Nullable String reason) {
    return with(
        reason == null ? NO_GO : OVERRIDE,
        completeAsOf,
        List.of(byHubsWord),
        reason,
        refuted,
        despite,
        unheard);
  }

  /** The condition that failed by a hub's word alone, if one did. */
  @Nullable Unmet unmetByHubsWord() {
    return unmet.stream()
        .filter(one -> ROOM_FOR_NEWS.equals(one.what) || MATCHED_IDS.equals(one.what))
        .findFirst()
        .orElse(null);
  }

  /** As a dispatcher before 0.5 records it, whatever its hub attests. */
  Decision withoutCompleteAsOf() {
    return with(verdict, null, unmet, override, refuted, despite, unheard);
  }

  private Decision with(
      String verdict,
      @Nullable String completeAsOf,
      List<Unmet> unmet,
      @Nullable String override,
      List<Unmet> refuted,
      List<String> despite,
      @Nullable Unheard unheard) {
    return new Decision(
        verdict,
        ref,
        status,
        hub,
        confirmedBy,
        oneHub,
        root,
        ageMillis,
        completeAsOf,
        require,
        read,
        take,
        unmet,
        override,
        refuted,
        despite,
        unheard);
  }
}
