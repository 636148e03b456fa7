package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.api.ApiJson;
import muster.depot.phone.SubmissionNote.Original;
import muster.io.disk.BadFolderException;
import muster.proof.log.Op;
import muster.proof.roster.ReleaseLevel;
import muster.testkit.FilledForm;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormRulesTest {
  /** Shaped as pyxform writes one, with a template for each repeat. */
  private static final String FORM =
      """
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml"
          xmlns:jr="http://openrosa.org/javarosa" xmlns:orx="http://openrosa.org/xforms">
        <h:head><h:title>Survey</h:title><model>
          <instance><s id="survey" version="2">
            <end/><area><name/></area>
            <house jr:template=""><name/><room jr:template=""><beds/><picture/></room></house>
            <orx:meta><orx:instanceID/></orx:meta>
          </s></instance>
          <bind nodeset="/s/end" type="dateTime" jr:preload="timestamp" jr:preloadParams="end"/>
          <bind nodeset="/s/house/room/beds" type="xsd:decimal"/>
          <bind nodeset="/s/house/room/picture" type="binary"/>
        </model></h:head>
        <h:body><repeat nodeset="/s/house"><repeat nodeset="/s/house/room"/></repeat></h:body>
      </h:html>
      """;

  private static final String FILLED =
      """
      <s id="survey"><end>2027-01-05T05:45:00.000+05:45</end><area><name>$1 {beds}</name></area>
        <house><name>a</name><room><beds>20.0</beds></room><room><beds/></room></house>
        <house><name>b</name><room><beds>1.0E7</beds><picture>1.jpg</picture></room></house>
      </s>
      """;

  private static final String WHOLE = "{'kind': 'k', 'key': 'x', 'op': 'log', 'attach': ['house']}";

  @TempDir Path folder;

  @Test
  void theDefaultValueHasEveryAnswerAndARepeatIsAlwaysAList() throws IOException {
    FormRules.Fact fact = facts(WHOLE).getFirst();
    assertThat(fact.value().replace('"', '\''))
        .contains(
            "'area':{'name':'$1 {beds}'}",
            "{'name':'b','room':[{'beds':10000000,'picture':'1.jpg'}]}");
    assertThat(fact.files()).containsExactly("1.jpg");
  }

  @Test
  void eachTurnOfARepeatSeesTheAnswersAroundIt() throws IOException {
    String beds =
        "{'each': 'room', 'kind': 'beds', 'key': '{area/name}/${house/name}', 'op': 'add', 'value': '{beds}'}";
    assertThat(
            facts(WHOLE + "," + beds).stream().skip(1).map(fact -> fact.key() + "=" + fact.value()))
        .containsExactly("$1 {beds}/a=20", "$1 {beds}/b=10000000");
  }

  @Test
  void aRecordHasThePhonesTimeUnlessThatIsInTheFuture() throws IOException {
    FormRules.Fact fact = facts(WHOLE).getFirst();
    long finished = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();
    FormRules rules = FormFolder.read(folder).find("survey", null).rules();
    assertThat(rules.finishedMillis(Xml.parse(FILLED.getBytes(UTF_8)))).isEqualTo(finished);
    assertThat(Original.of("i", finished, Long.MAX_VALUE).recordMillis(fact, Op.LOG))
        .isEqualTo(finished);
    assertThat(Original.of("i", finished, 77).recordMillis(fact, Op.LOG)).isEqualTo(77);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'x'       | '{nmae}'       | no question "nmae"
          'x'       | '{name}'       | could be any of
          'x'       | '{house/name}' | is in a repeat
          ['house'] | []             | would be lost
          'log'     | 'add'          | an add needs
          'attach'  | 'atach'        | "atach" is not one of
          'kind'    | 'key'          | Duplicate
          """)
  void aMistakeInTheRulesIsNamedAtTheStart(String right, String wrong, String words) {
    assertThatThrownBy(() -> facts(WHOLE.replace(right, wrong)))
        .isInstanceOf(BadFolderException.class)
        .hasMessageContainingAll("survey.json", words);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          set | {'state': 'closed', 'by': '{area/name}'} | 1
          set | {'deck': {'state': '{area/name}'}}       | 0
          set | '{area/name} {area/name}'                | 0
          set | ['{area/name}']                          | 0
          set | {'in': '{area}'}                         | 0
          add | '-{area/name}'                           | 0
          set | {'state': 'closed'}                      | 1
          set | {'state': '{area/name}', 'at': '{end}'}  | 1
          log | {'state': '{area/name}'}                 | 1
          """)
  void blankAnswersMakeAReportOnlyBesideFixedContent(String op, String value, int records)
      throws IOException {
    String rule = ",{'kind': 's', 'key': 'x', 'op': '%s', 'value': %s}".formatted(op, value);
    assertThat(facts(WHOLE + rule, FILLED.replace("$1 {beds}", " "))).hasSize(1 + records);
  }

  @Test
  void theDateOfAnAmountStartsAsEarlyAsItMayIfThePhoneShowsNoZone() throws IOException {
    String rule = ",{'kind': 's', 'key': 'x', 'op': 'add', 'value': 1, 'time': 'area/name'}";
    String filled = FILLED.replace("$1 {beds}", "2027-01-05").replaceAll("<end>.*</end>", "");
    assertThat(facts(WHOLE + rule, filled).getLast().time().millis())
        .isEqualTo(Instant.parse("2027-01-04T10:00:00Z").toEpochMilli());
  }

  @Test
  void anEarlierVersionKeepsItsOwnRules() throws IOException {
    write(folder, FORM, WHOLE);
    write(folder.resolve("old"), FORM.replace("\"2\"", "\"1\""), WHOLE);
    FormFolder forms = FormFolder.read(folder);
    assertThat(forms.find("survey", "1")).isSameAs(forms.old().getFirst());
    assertThat(forms.offered()).containsExactly(forms.find("survey", "0"));
  }

  @Test
  void aRequiredAnswerMayBeBlankOnlyIfItsQuestionMayNotHaveBeenAsked() throws IOException {
    String strict = FORM.replace("type=\"xsd:decimal\"", "required=\"true()\"");
    var filled = Xml.parse(FILLED.replace("<s ", "<s version=\"2\" ").getBytes(UTF_8));
    write(folder, strict, WHOLE);
    FormRules rules = FormFolder.read(folder).find("survey", null).rules();
    assertThatThrownBy(() -> rules.facts(filled, ReleaseLevel.NEWEST))
        .hasMessageContaining("\"house/room/beds\" is blank");
    assertThat(rules.facts(Xml.parse(FILLED.getBytes(UTF_8)), ReleaseLevel.NEWEST))
        .as("another version")
        .hasSize(1);

    write(
        folder,
        strict.replace("</model>", "<bind nodeset=\"/s/house\" relevant=\"name = 'b'\"/></model>"),
        WHOLE);
    assertThat(
            FormFolder.read(folder).find("survey", null).rules().facts(filled, ReleaseLevel.NEWEST))
        .hasSize(1);
  }

  @Test
  void aSpacePassesForARequiredAnswerAsItDoesOnThePhone() throws IOException {
    write(folder, FORM.replace("type=\"xsd:decimal\"", "required=\"true()\""), WHOLE);
    String spaced = FILLED.replace("<s ", "<s version=\"2\" ").replace("<beds/>", "<beds> </beds>");
    FormRules rules = FormFolder.read(folder).find("survey", null).rules();

    assertThat(
            rules.facts(Xml.parse(spaced.getBytes(UTF_8)), ReleaseLevel.NEWEST).getFirst().value())
        .contains("\"room\":[{\"beds\":\"20.0\"},{}]");
  }

  @Test
  void aFormWithNoTitleIsListedByItsId() throws IOException {
    write(folder, FORM.replace("Survey", " "), WHOLE);

    assertThat(FormFolder.read(folder).find("survey", null).blank().title()).isEqualTo("survey");
  }

  @Test
  void aFormIsServedWithNoServerOfItsOwnAndIsOtherwiseTheSame() throws Exception {
    FormFolder.create(folder);
    Path file = folder.resolve("casualty.xml");
    String[] answers = {"site=w", "tag=1", "triage=minor"};
    List<String> shown = FilledForm.of(Files.readAllBytes(file), folder, answers).shown();
    String server = "<submission action=\"https://127.0.0.1:9/submission\" method=\"post\" ";
    Files.writeString(file, Files.readString(file).replace("<submission ", server));
    assertThat(file).content().contains("127.0.0.1");

    try (var in = FormFolder.read(folder).find("casualty", null).xml().content().open()) {
      byte[] served = in.readAllBytes();
      assertThat(new String(served, UTF_8))
          .doesNotContain("127.0.0.1", "method=")
          .contains("odk:client-editable=\"true\"");
      assertThat(FilledForm.of(served, folder, answers).shown()).isEqualTo(shown);
    }
  }

  @Test
  void aChangedFormIsReadAgainAndABrokenOneIsNamedOnceWhileTheLastServes() throws IOException {
    write(folder, FORM, WHOLE);
    List<String> log = new ArrayList<>();
    CurrentForms forms = new CurrentForms(folder, log::add);
    FormFolder first = forms.get();

    write(folder, FORM.substring(0, 200), WHOLE);
    assertThat(List.of(forms.get().offered(), forms.get().offered())).containsOnly(first.offered());
    assertThat(log).singleElement().asString().contains("survey.xml");

    write(folder, FORM.replace("\"2\"", "\"10\""), WHOLE);
    assertThat(forms.get().find("survey", null).blank().version()).isEqualTo("10");
  }

  @Test
  void aWrongFormKeepsNoOtherFromBeingServed() throws IOException {
    write(folder, FORM, WHOLE);
    Files.writeString(folder.resolve("broken.xml"), "<html");
    List<String> log = new ArrayList<>();
    CurrentForms forms = new CurrentForms(folder, log::add);
    assertThat(log).singleElement().asString().contains("broken.xml");

    write(folder, FORM.replace("\"2\"", "\"10\""), WHOLE);
    assertThat(forms.get().find("survey", null).blank().version()).isEqualTo("10");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFormIsServedThoughTheLocaleCannotSpellItsName() throws IOException {
    write(folder, FORM, WHOLE);
    for (String ending : List.of(".xml", ".json")) {
      Files.move(
          folder.resolve("survey" + ending),
          Path.of(URI.create(folder.toUri() + "%E9valuation" + ending)));
    }
    assertThat(FormFolder.read(folder).offered()).hasSize(1);
  }

  @Test
  void aControlCharacterIsKeptAsJavaRosaWroteIt() throws IOException {
    String filled = FILLED.replace("$1 {beds}", "a&#11;b&#0;&amp;#11;<![CDATA[&#11;]]>");
    assertThat(ApiJson.valueOf(facts(WHOLE, filled).getFirst().value()).at("/area/name").asText())
        .isEqualTo("a\013b\0&#11;&#11;");
  }

  @Test
  void aDefaultPictureIsNoFileOfThePhone() throws IOException {
    String filled = FILLED.replace("1.jpg", "jr://images/body.png");
    assertThat(facts(WHOLE, filled).getFirst().files()).isEmpty();
  }

  @Test
  void aTypedAmountWithTwoReadingsIsRefused() throws IOException {
    String rules = WHOLE + ",{'kind': 's', 'key': 'x', 'op': 'add', 'value': '{area/name}'}";
    assertThat(facts(rules, FILLED.replace("$1 {beds}", "2000")).getLast().value())
        .isEqualTo("2000");
    assertThatThrownBy(() -> facts(rules, FILLED.replace("$1 {beds}", "2.000")))
        .hasMessageContaining("thousands");
  }

  @Test
  void whatTheBlankFormLacksIsNeverRead() throws IOException {
    String rules = WHOLE + ",{'kind': 'm', 'key': 'x', 'op': 'log', 'value': '{meta}'}";
    String wide =
        IntStream.range(0, 100_000)
            .mapToObj(i -> "<n" + i + ">1</n" + i + ">")
            .collect(Collectors.joining("", "<meta><instanceID>i</instanceID>", "</meta></s>"));
    assertThat(facts(rules, FILLED.replace("</s>", wide)).getLast().value())
        .isEqualTo("{\"instanceID\":\"i\"}");
  }

  @Test
  void aLongAnswerIsNotCopiedIntoTheKeyOfEachTurn() {
    String rules = WHOLE + ",{'each': 'house', 'kind': 'k', 'key': '{area/name}', 'op': 'log'}";
    assertThatThrownBy(() -> facts(rules, FILLED.replace("$1 {beds}", "x".repeat(900_000))))
        .hasMessageContaining("too long for a key");
  }

  /** A form that is sent again must not be taken for another, though it now gives another name. */
  @Test
  void zerosStayInANameOnlyOnceHubsCanDoubtItAndTheRulesHashSaysSo() throws IOException {
    write(
        folder,
        FORM,
        WHOLE
            + ",{'kind': 'k', 'key': 'x', 'op': 'add', 'value': '1', 'name': '{area/name}/{end}'}");
    FormRules rules = FormFolder.read(folder).find("survey", null).rules();
    var filled = Xml.parse(FILLED.replace("$1 {beds}", "000").getBytes(UTF_8));

    assertThat(rules.facts(filled, ReleaseLevel.V0_4).getLast().name()).isEmpty();
    assertThat(rules.facts(filled, ReleaseLevel.V0_5).getLast().name()).startsWith("000/2027");
    assertThat(rules.hash(ReleaseLevel.V0_5)).isNotEqualTo(rules.hash(ReleaseLevel.V0_4));
  }

  private List<FormRules.Fact> facts(String records) throws IOException {
    return facts(records, FILLED);
  }

  private List<FormRules.Fact> facts(String records, String filled) throws IOException {
    write(folder, FORM, records);
    return FormFolder.read(folder)
        .find("survey", null)
        .rules()
        .facts(Xml.parse(filled.getBytes(UTF_8)), ReleaseLevel.NEWEST);
  }

  private static void write(Path folder, String form, String records) throws IOException {
    Files.writeString(Files.createDirectories(folder).resolve("survey.xml"), form);
    Files.writeString(
        folder.resolve("survey.json"), ("{'records': [" + records + "]}").replace('\'', '"'));
  }
}
