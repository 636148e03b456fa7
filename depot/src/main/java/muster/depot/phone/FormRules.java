package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.proof.codec.MalformedException.require;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.Times;
import muster.client.input.TypedText;
import muster.client.table.Table;
import muster.io.json.CanonicalJson;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Spelling;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/** Which records a form's answers become, and which kinds it carries, as its JSON file says. */
final class FormRules {
  private static final int MAX_RECORDS = 1000;
  private static final int MAX_VALUE_CHARS = 4 << 20;
  private static final ZoneOffset EARLIEST_ZONE = ZoneOffset.ofHours(14);
  private static final Pattern WHOLE = Pattern.compile("-?\\d{1,100}");
  private static final Pattern TWO_READINGS = Pattern.compile("-?\\d{1,100}\\.\\d{3}");
  private static final Pattern QUESTION = Pattern.compile("\\$?\\{([^{}]+)}");

  /**
   * What one record is to say.
   *
   * @param name empty unless the answers identify it, as a waybill does
   * @param time null unless a question gives it
   * @param value null if the answer is blank, so that there are only files
   * @param files by the names that the phone gave them
   * @param isUnanswered whether its value has only what the rule puts around blank answers
   */
  record Fact(
      String kind,
      String key,
      Op op,
      String name,
      @Nullable AnsweredTime time,
      @Nullable String value,
      List<String> files,
      boolean isUnanswered) {
    Target target() {
      return new Target(kind, key, op);
    }

    private Fact plus(Fact other) {
      String sum = amount().add(other.amount()).toString();
      List<String> all = Stream.concat(files.stream(), other.files.stream()).distinct().toList();
      require(all.size() <= Attachment.MAX_IN_A_RECORD, "a record may have 64 files");
      boolean isFirst = other.time == null || (time != null && time.millis <= other.time.millis);
      return new Fact(kind, key, op, name, isFirst ? time : other.time, sum, all, false);
    }

    private BigInteger amount() {
      String digits = value == null ? "0" : value;
      require(WHOLE.matcher(digits).matches(), "an amount for " + key + " is not a whole number");
      return new BigInteger(digits);
    }
  }

  /** The answer to a question on when something was so. A date stands for the start of its day. */
  record AnsweredTime(long millis, boolean isDate) {
    /** Whether it is a date that starts at that time in some zone, since a phone's may change. */
    boolean mayStartAt(long otherMillis) {
      return isDate
          && otherMillis % Duration.ofMinutes(15).toMillis() == 0
          && Math.abs(otherMillis - millis) <= EARLIEST_ZONE.getTotalSeconds() * 1000L;
    }
  }

  /** Records merge with those that have the same target. */
  record Target(String kind, String key, Op op) {
    /** Where a record can go on the same key, and change no value. */
    Target ofCarrier() {
      return op == Op.SET ? new Target(kind, key, Op.LOG) : this;
    }

    /** The value of a record here that states nothing. */
    String nothing() {
      return op == Op.ADD ? "0" : "null";
    }
  }

  /** {@code each}, {@code time} and {@code attach} are paths in the form. */
  private record Rule(
      String kind,
      String key,
      Op op,
      String name,
      JsonNode value,
      String each,
      @Nullable String time,
      List<String> attach) {}

  private final XForm form;
  private final String hash;
  private final List<String> sealed;
  private final List<Rule> rules = new ArrayList<>();
  private final Map<String, String> kindsByFile = new TreeMap<>();

  /** Refuses now whatever would fail, or lose a file, once a phone sends the form. */
  FormRules(XForm form, byte[] file) throws IOException {
    this.form = form;
    JsonNode json;
    try {
      json =
          ApiJson.MAPPER
              .reader()
              .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
              .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .readTree(file);
    } catch (JsonProcessingException e) {
      throw CanonicalJson.notJson(e);
    }
    String shape = form.types().toString() + new TreeSet<>(form.repeats());
    hash = Hash.of((shape + json.path("records")).getBytes(UTF_8)).hex().substring(0, 6);
    requireOnly(json, List.of("records", "lists", "sealed"));
    require(
        json.path("records").isArray() && !json.path("records").isEmpty(),
        "\"records\" must list at least one record");
    json.path("records").forEach(rule -> rules.add(rule(rule)));
    sealed = json.path("sealed").valueStream().map(JsonNode::asText).toList();
    require(
        (!json.has("sealed") || json.get("sealed").isArray())
            && rules.stream().map(Rule::kind).toList().containsAll(sealed),
        "\"sealed\" must list kinds of its records, like [\"casualty\"]");
    require(
        !json.has("lists") || json.get("lists").isObject(),
        "\"lists\" must be like {\"roads.csv\": \"road\"}");
    json.path("lists")
        .fieldNames()
        .forEachRemaining(name -> kindsByFile.put(name, text(json.path("lists"), name)));
    for (String path : form.types().keySet()) {
      require(
          !form.isFile(path)
              || rules.stream()
                  .flatMap(rule -> rule.attach.stream())
                  .anyMatch(outer -> XForm.isWithin(path, outer)),
          "no record has \"" + path + "\" in its \"attach\", so that file would be lost");
    }
  }

  /** Why the form cannot be taken under this roster; null if it can. */
  @Nullable String objection(Roster roster) {
    for (String kind : sealed) {
      RosterChange.ProtectKind rule = roster.protection(kind);
      if (rule == null || rule.key() == null) {
        return "The form %s is refused until the authority has run `muster roster kind AUTH %s --seal READER`."
            .formatted(form.id(), kind);
      }
    }
    return null;
  }

  Map<String, String> kindsByFile() {
    return kindsByFile;
  }

  /** It changes with anything that could make the same answers give other facts. */
  String hash(ReleaseLevel level) {
    boolean readsZeros =
        level.includes(ReleaseLevel.V0_5)
            && rules.stream().anyMatch(rule -> QUESTION.matcher(rule.name).results().count() > 1);
    return readsZeros ? Hash.of(hash.getBytes(UTF_8)).hex().substring(0, hash.length()) : hash;
  }

  /** When the form was finished, by the phone's clock, if it says. */
  @Nullable Long finishedMillis(Element filled) {
    AnsweredTime finished = time(form.endTime(), new FormNode(form, filled), ZoneOffset.UTC);
    return finished == null ? null : finished.millis;
  }

  List<Fact> facts(Element data, ReleaseLevel level) {
    FormNode filled = new FormNode(form, data);
    List<Fact> facts = new ArrayList<>();
    long chars = 0;
    int turns = 0;
    for (Rule rule : rules) {
      for (FormNode turn : filled.find(rule.each)) {
        String json = json(rule, turn);
        chars += json == null ? 0 : json.length();
        require(
            ++turns <= MAX_RECORDS && chars <= MAX_VALUE_CHARS,
            "it makes over 1,000 records, or over 4 MiB of them");
        List<String> files =
            rule.attach.stream()
                .flatMap(path -> turn.find(path).stream())
                .flatMap(FormNode::fileNames)
                .distinct()
                .toList();
        require(files.size() <= Attachment.MAX_IN_A_RECORD, "a record may have 64 files");
        if (json != null || !files.isEmpty()) {
          facts.add(
              new Fact(
                  rule.kind,
                  label(rule.key, turn),
                  rule.op,
                  name(rule, turn, level),
                  time(rule.time, turn, zoneOf(filled, rule.op)),
                  json == null && rule.op == Op.LOG ? "null" : json,
                  files,
                  isUnanswered(rule, turn)));
        }
      }
    }
    require(!facts.isEmpty(), "it has no answer that makes a record");
    Set<String> attached =
        facts.stream().flatMap(fact -> fact.files.stream()).collect(Collectors.toSet());
    require(
        filled.fileNames().allMatch(attached::contains),
        "it has a file, but not the answers for that file's record");
    // A form of an earlier version cannot be held to what is required today.
    if (data.getAttribute("version").equals(form.version())) {
      filled.requireAnswers();
    }
    return addedUp(facts);
  }

  /**
   * Moves the files of each blank {@code set} to the form's first {@code log} entry. Those of a
   * protected kind stay on their key, where an erasure finds them.
   */
  static List<Fact> withSpareFilesLogged(List<Fact> facts, Roster roster) {
    Fact entry = facts.stream().filter(fact -> fact.op == Op.LOG).findFirst().orElse(null);
    if (entry == null) {
      return facts;
    }
    Predicate<Fact> isSpare =
        fact -> fact.op == Op.SET && fact.value == null && roster.protection(fact.kind) == null;
    List<String> files =
        Stream.concat(Stream.of(entry), facts.stream().filter(isSpare))
            .flatMap(fact -> fact.files.stream())
            .distinct()
            .toList();
    if (files.size() > Attachment.MAX_IN_A_RECORD) {
      return facts;
    }
    List<Fact> merged = new ArrayList<>(facts);
    merged.set(
        facts.indexOf(entry),
        new Fact(
            entry.kind,
            entry.key,
            entry.op,
            entry.name,
            entry.time,
            entry.value,
            files,
            entry.isUnanswered));
    merged.removeIf(isSpare);
    return merged;
  }

  /** A name counts once on a key, so the amounts that share one become a single record. */
  private static List<Fact> addedUp(List<Fact> facts) {
    Map<List<?>, Fact> merged = new LinkedHashMap<>();
    for (Fact fact : facts) {
      merged.merge(
          List.of(fact.target(), fact.name.isEmpty() ? merged.size() : fact.name),
          fact,
          Fact::plus);
    }
    return List.copyOf(merged.values());
  }

  private Rule rule(JsonNode json) {
    requireOnly(json, List.of("kind", "key", "op", "name", "value", "each", "time", "attach"));
    String each = json.has("each") ? form.pathNamed(text(json, "each")) : "";
    require(each.isEmpty() || form.repeats().contains(each), "\"each\" must name a repeat");
    require(
        !json.has("attach") || json.get("attach").isArray(),
        "\"attach\" must be a list of questions");
    Op op = Op.parse(text(json, "op"));
    require(
        op != Op.ADD || json.path("value").isValueNode(),
        "an add needs one \"value\", such as \"{amount}\"");
    require(op == Op.ADD || !json.has("name"), "only an add can have a \"name\"");
    requireQuestions(json.path("key"), each);
    requireQuestions(json.path("name"), each);
    requireQuestions(json.path("value"), each);
    String time = json.has("time") ? singlePath(text(json, "time"), each) : null;
    return new Rule(
        text(json, "kind"),
        text(json, "key"),
        op,
        json.has("name") ? text(json, "name") : "",
        json.path("value"),
        each,
        Objects.equals(time, form.endTime()) ? null : time,
        json.path("attach").valueStream().map(name -> form.pathNamed(name.asText())).toList());
  }

  private void requireQuestions(JsonNode template, String each) {
    questionsIn(template).forEach(question -> singlePath(question, each));
  }

  private static Stream<String> questionsIn(JsonNode template) {
    return Stream.concat(
        template.valueStream().flatMap(FormRules::questionsIn),
        QUESTION.matcher(template.asText()).results().map(found -> found.group(1)));
  }

  private String singlePath(String name, String each) {
    String path = form.pathNamed(name);
    for (String repeat : form.repeats()) {
      require(
          !path.startsWith(repeat + "/") || XForm.isWithin(each, repeat),
          "\"%s\" is in a repeat, so its record needs \"each\": \"%s\"".formatted(name, repeat));
    }
    return path;
  }

  private JsonNode fill(JsonNode template, FormNode turn) {
    if (template.isObject()) {
      ObjectNode filled = ApiJson.MAPPER.createObjectNode();
      template.forEachEntry((name, part) -> filled.set(name, fill(part, turn)));
      return filled.removeIf(JsonNode::isMissingNode);
    }
    if (template.isArray()) {
      return ApiJson.MAPPER
          .createArrayNode()
          .addAll(template.valueStream().map(part -> fill(part, turn)).toList());
    }
    if (!template.isTextual()) {
      return template;
    }
    Matcher questions = QUESTION.matcher(template.asText());
    return questions.matches()
        ? turn.answer(form.pathNamed(questions.group(1)))
        : TextNode.valueOf(
            questions.replaceAll(found -> Matcher.quoteReplacement(typed(found.group(1), turn))));
  }

  /** Empty if it has no waybill. */
  private String name(Rule rule, FormNode turn, ReleaseLevel level) {
    List<String> parts =
        QUESTION
            .matcher(rule.name)
            .results()
            .map(found -> labelPart(found.group(1), turn))
            .toList();
    List<String> missing =
        IntStream.range(0, parts.size())
            .filter(i -> parts.get(i).isEmpty() || Table.isPlaceholder(parts, i))
            .mapToObj(parts::get)
            .toList();
    if (missing.isEmpty()) {
      return label(rule.name, turn);
    }
    // WB-3 and 00 may be a waybill and its line, or a supplier and none. From this level, hubs put
    // two forms with such a name in doubt.
    boolean mayBeOne =
        level.includes(ReleaseLevel.V0_5)
            && missing.stream().allMatch(part -> part.matches("0+"))
            && parts.stream().anyMatch(part -> Spelling.fold(part).matches(".*[1-9].*"))
            && !SerialNumbers.isPlain(label(rule.name, turn));
    return mayBeOne ? label(rule.name, turn) : "";
  }

  private String label(String template, FormNode turn) {
    return QUESTION
        .matcher(template)
        .replaceAll(found -> {
          String part = labelPart(found.group(1), turn);
          require(!part.isEmpty(), "\"" + found.group(1) + "\" is blank, and a key needs it");
          return Matcher.quoteReplacement(part);
        });
  }

  private String labelPart(String question, FormNode turn) {
    String typed = typed(question, turn);
    require(
        typed.length() <= FieldRecord.MAX_KEY_BYTES,
        "\"" + question + "\" is too long for a key or a name");
    return TypedText.tidy(typed);
  }

  /** Whether a rule's value names questions, and none of them is answered. */
  private boolean isUnanswered(Rule rule, FormNode turn) {
    List<String> asked =
        rule.value.isMissingNode()
            ? List.of(rule.each)
            : questionsIn(rule.value).map(form::pathNamed).toList();
    return !asked.isEmpty() && asked.stream().allMatch(turn::isBlank);
  }

  private static boolean hasContent(JsonNode value) {
    return (!value.isNull() && !value.asText().isBlank())
        || value.valueStream().anyMatch(FormRules::hasContent);
  }

  /** Null if blank answers leave no amount, or a report that says nothing. */
  private @Nullable String json(Rule rule, FormNode turn) {
    JsonNode value = rule.value.isMissingNode() ? turn.answer(rule.each) : fill(rule.value, turn);
    boolean needsAnswer = rule.op == Op.ADD || (rule.op == Op.SET && !hasContent(value));
    if (value.isMissingNode() || (needsAnswer && isUnanswered(rule, turn))) {
      return null;
    }
    return CanonicalJson.of(rule.op == Op.ADD ? amount(value) : value.toString());
  }

  private static String amount(JsonNode value) {
    require(
        !value.isTextual() || !TWO_READINGS.matcher(value.asText()).matches(),
        "the point in the amount " + value + " may mark thousands, so type only its digits");
    return value.asText();
  }

  private String typed(String question, FormNode turn) {
    return turn.text(form.pathNamed(question));
  }

  /**
   * The phone's, as the form's finish shows it. Failing that, an amount's day starts as early as it
   * does anywhere, or it could pass for later than a count that had its goods.
   */
  private ZoneId zoneOf(FormNode filled, Op op) {
    String end = form.endTime();
    ZoneOffset shown = end == null ? null : Times.offsetIn(filled.text(end));
    return Objects.requireNonNullElse(shown, op == Op.ADD ? EARLIEST_ZONE : ZoneOffset.UTC);
  }

  private static @Nullable AnsweredTime time(@Nullable String path, FormNode turn, ZoneId zone) {
    String time = path == null ? "" : turn.text(path);
    return time.isEmpty()
        ? null
        : new AnsweredTime(Times.iso(zone).millis(time), !time.contains(":"));
  }

  private static String text(JsonNode json, String name) {
    require(
        json.path(name).isTextual() && !json.path(name).asText().isBlank(),
        "\"" + name + "\" must be given, as text");
    return json.path(name).asText();
  }

  private static void requireOnly(JsonNode json, List<String> names) {
    json.fieldNames()
        .forEachRemaining(
            name -> require(names.contains(name), "\"" + name + "\" is not one of " + names));
  }
}
