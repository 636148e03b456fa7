package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.FieldRecord;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.Genesis;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.ProtectKind;

/** A version of a form that makes a record of each op, each with a file. */
record Patrol(String id, String editOf, Map<String, String> answers) {
  /** The questions that take a file. Each file's content is its name. */
  static final List<String> FILES = List.of("sign", "photo", "slip");

  /** Each of these states is the fixed content of a form of its own, beside a blank answer. */
  static final List<String> FIXED_STATES = List.of("7", "8");

  private static final String BLANK =
      """
      <html xmlns:jr="http://openrosa.org/javarosa"><head><model>
        <instance><data id="patrol">
          <road/><state/><seen/><sign/><remark/><photo/><depot/><waybill/><amount/><slip/><finished/>
          <meta><instanceID/></meta>
        </data></instance>
        <bind nodeset="/data/sign" type="binary"/>
        <bind nodeset="/data/photo" type="binary"/>
        <bind nodeset="/data/slip" type="binary"/>
        <bind nodeset="/data/finished" jr:preloadParams="end"/>
      </model></head></html>
      """;

  private static final String RULES =
      """
      {"records": [
        {"kind": "remark", "key": "{road}", "op": "log", "value": "{remark}", "attach": ["photo"]},
        {"kind": "road", "key": "{road}", "op": "set", "value": {"state": "{state}"}, "time": "seen", "attach": ["sign"]},
        {"kind": "supply", "key": "{depot}", "op": "add", "value": "{amount}", "name": "{waybill}", "attach": ["slip"]}
      ]}
      """;

  static CurrentForms serve(Path folder) throws IOException {
    Files.writeString(Files.createDirectories(folder).resolve("patrol.xml"), BLANK);
    Files.writeString(folder.resolve("patrol.json"), RULES);
    return new CurrentForms(folder, _ -> {});
  }

  static void addFormsOfFixedStates(Path folder) throws IOException {
    for (String state : FIXED_STATES) {
      String id = formFor(state);
      Files.writeString(folder.resolve(id + ".xml"), BLANK.replace("patrol", id));
      Files.writeString(
          folder.resolve(id + ".json"),
          RULES.replace("{state}", state + "\", \"why\": \"{remark}"));
    }
  }

  private static String formFor(String state) {
    return FIXED_STATES.contains(state) ? "fixed" + state : "patrol";
  }

  static Roster roster(boolean protectsItsKinds) {
    NewHub hub = new NewHub("h", "north", keyOf("h"), "localhost", 1);
    List<FieldRecord> records = new ArrayList<>();
    records.add(new Genesis(keyOf("a"), Hash.ZERO, 30_000, List.of(hub), 0, 0).toRecord(0));
    records.add(new RosterChange.SetRelease(ReleaseLevel.NEWEST).toRecord(0));
    if (protectsItsKinds) {
      for (String kind : List.of("remark", "road", "supply")) {
        records.add(ProtectKind.erasable(kind, List.of()).toRecord(0));
      }
    }
    return Roster.of(records);
  }

  /** Gives a new key that name. */
  static Roster enrol(Roster roster, String name) {
    var unit = new RosterChange.NewUnit(name, "north", keyOf(name + roster.size()), List.of(0));
    return roster.apply(new RosterChange.EnrolUnits(List.of(unit)).toRecord(0));
  }

  /** Answers are like {@code state=open}. */
  static Patrol of(String id, String... answers) {
    return new Patrol("", "", Map.of()).edit(id, answers);
  }

  Patrol edit(String newId, String... changes) {
    Map<String, String> changed = new TreeMap<>(answers);
    for (String change : changes) {
      String[] parts = change.split("=", 2);
      changed.put(parts[0], parts[1]);
    }
    return new Patrol(newId, id, changed);
  }

  String get(String question) {
    return answers.getOrDefault(question, "");
  }

  Map<String, byte[]> files() {
    Map<String, byte[]> files = new TreeMap<>();
    FILES.forEach(question -> files.put(get(question), get(question).getBytes(UTF_8)));
    files.remove("");
    return files;
  }

  String xml() {
    String filled =
        answers.keySet().stream()
            .map(question -> "<%1$s>%2$s</%1$s>".formatted(question, get(question)))
            .collect(Collectors.joining());
    return "<data id='%s'>%s<meta><instanceID>%s</instanceID><deprecatedID>%s</deprecatedID></meta></data>"
        .formatted(formFor(get("state")), filled, id, editOf);
  }

  private static VerifyingKey keyOf(String name) {
    return SigningKey.fromSeed(Hash.of(name.getBytes(UTF_8)).toArray()).verifyingKey();
  }
}
