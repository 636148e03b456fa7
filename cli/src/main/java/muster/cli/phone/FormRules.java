package muster.cli.phone;

import static muster.proof.codec.MalformedException.require;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.Times;
import muster.client.table.Table;
import muster.io.json.CanonicalJson;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/** Which records a form's answers become, and which kinds it carries, as its JSON file says. */
final class FormRules {
  private static final int MAX_RECORDS = 1000;
  private static final int MAX_VALUE_CHARS = 4 << 20;
  private static final Pattern WHOLE = Pattern.compile("-?\\d{1,100}");
  private static final Pattern TWO_READINGS = Pattern.compile("-?\\d{1,100}\\.\\d{3}");
  private static final Pattern QUESTION = Pattern.compile("\\$?\\{([^{}]+)}");

  /**
   * What one record is to say.
   *
   * @param name empty unless the answers identify it, as a waybill does
   * @param files by the names that the phone gave them
   */
  record Fact(
      String kind,
      String key,
      Op op,
      String name,
      long timeMillis,
      String value,
      List<String> files) {
    Target target() {
      return new Target(kind, key, op);
    }

    Fact at(long millis) {
      return new Fact(kind, key, op, name, millis, value, files);
    }

    private Fact plus(Fact other) {
      require(
          WHOLE.matcher(value).matches() && WHOLE.matcher(other.value).matches(),
          "an amount for " + key + " is not a whole number");
      String sum = new BigInteger(value).add(new BigInteger(other.value)).toString();
      List<String> all = Stream.concat(files.stream(), other.files.stream()).distinct().toList();
      return new Fact(kind, key, op, name, Math.min(timeMillis, other.timeMillis), sum, all);
    }
  }

  /** Records merge with those that have the same target. */
  record Target(String kind, String key, Op op) {}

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

  /** When the form was finished, by the phone's clock, or now if it does not say. */
  long finishedMillis(Element filled, long nowMillis) {
    long finished = timeMillis(form.endTime(), new FormNode(form, filled), Long.MAX_VALUE);
    return finished == Long.MAX_VALUE ? nowMillis : finished;
  }

  List<Fact> facts(Element data, long nowMillis) {
    FormNode filled = new FormNode(form, data);
    List<Fact> facts = new ArrayList<>();
    long chars = 0;
    int turns = 0;
    for (Rule rule : rules) {
      for (FormNode turn : filled.find(rule.each)) {
        JsonNode value =
            rule.value.isMissingNode() ? turn.answer(rule.each) : fill(rule.value, turn);
        String json =
            value.isMissingNode() ? "null" : rule.op == Op.ADD ? amount(value) : value.toString();
        chars += json.length();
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
        if (!value.isMissingNode() || !files.isEmpty()) {
          facts.add(
              new Fact(
                  rule.kind,
                  label(rule.key, turn),
                  rule.op,
                  name(rule, turn),
                  timeMillis(rule.time, turn, nowMillis),
                  CanonicalJson.of(json),
                  files));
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
    return new Rule(
        text(json, "kind"),
        text(json, "key"),
        op,
        json.has("name") ? text(json, "name") : "",
        json.path("value"),
        each,
        json.has("time") ? singlePath(text(json, "time"), each) : form.endTime(),
        json.path("attach").valueStream().map(name -> form.pathNamed(name.asText())).toList());
  }

  private void requireQuestions(JsonNode template, String each) {
    template.forEach(part -> requireQuestions(part, each));
    QUESTION
        .matcher(template.asText())
        .results()
        .forEach(found -> singlePath(found.group(1), each));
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

  private String name(Rule rule, FormNode turn) {
    boolean blank =
        QUESTION
            .matcher(rule.name)
            .results()
            .anyMatch(found -> labelPart(found.group(1), turn).isEmpty());
    return blank ? "" : label(rule.name, turn);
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
    return Table.tidy(typed);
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

  /** A phone's clock may be years ahead, and its report would then outrank all later ones. */
  private static long timeMillis(@Nullable String path, FormNode turn, long nowMillis) {
    String time = path == null ? "" : turn.text(path);
    return time.isEmpty() ? nowMillis : Math.min(nowMillis, Times.ISO_UTC.millis(time));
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
