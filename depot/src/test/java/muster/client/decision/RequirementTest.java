package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.Keys;
import muster.proof.merge.Mention;
import muster.proof.merge.Part;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequirementTest {
  private static final Occasion NOW = new Occasion(Occasion.LATEST_VERSION, 0);
  private static final Requirement OPEN = Requirement.parse("road:R12:state=open");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          state=open    | {"state":"open"}     | true
          state=open    | {"state":"Open"}     | false
          state=open    | {"state":["open"]}   | false
          state=open    | "open"               | false
          state=open    | not JSON             | false
          =open         | "open"               | true
          state!=closed | {"state":"open"}     | true
          state!=closed | {"state":"closed"}   | false
          state!=closed | {"state":"Closed "}  | false
          state!=closed | {}                   | false
          state!=closed | {"state":null}       | false
          state!=closed | {"state":3}          | false
          safe=true     | {"safe":true}        | true
          tons>=7.5     | {"tons":7.50}        | true
          tons>7.5      | {"tons":7.5}         | false
          tons<10       | {"tons":9}           | true
          tons<=10      | {"tons":"1"}         | true
          tons>=100     | {"tons":"1200.5"}    | true
          tons<=10      | {"tons":"1.420"}     | false
          tons<=10      | {"tons":"1,420"}     | false
          tons<=10      | {"tons":"1 or so"}   | false
          tons!=0       | {"tons":"0.0"}       | false
          tons!=0       | {"tons":"0,01"}      | true
          tons!=125     | {"tons":"12,5"}      | true
          tons!=0       | {"tons":"-"}         | true
          state!=fermé  | {"state":"ferme\\u0301"} | false
          at=12:30      | {"at":"12:30"}       | true
          deck.tons>=7  | {"deck":{"tons":7}}  | true
          deck.tons>=7  | {"deck":7}           | false
          a.b=1         | {"a.b":2,"a":{"b":1}} | false
          """)
  void onlyAComparableValueMeetsIt(String condition, String value, boolean met) {
    assertThat(Requirement.parse("road:R:12:" + condition).objection(set(value), NOW) == null)
        .isEqualTo(met);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          sector=3.10   | {"sector":"3.1"}
          route=007     | {"route":"7"}
          route!=7      | {"route":"007"}
          tons!=1200    | {"tons":"1,200"}
          tons!=0       | {"tons":"0,00"}
          tons!=1200    | {"tons":"1,200.00"}
          tons!=1200    | {"tons":"1 200,0"}
          tons!=12.5    | {"tons":"12,50"}
          tons!=12,5    | {"tons":"12.5"}
          tons!=5       | {"tons":"+5"}
          tons!=1.5     | {"tons":"1.500"}
          state!=closed | {"state":" "}
          state!="open" | {"state":"open"}
          """)
  void whatWasMetByMistakeIsNoLongerMetExceptInOldDecisions(String condition, String value) {
    Requirement requirement = Requirement.parse("road:R12:" + condition);

    assertThat(requirement.objection(set(value), NOW)).isNotNull();
    assertThat(requirement.objection(set(value), new Occasion(2, 0))).isNull();
  }

  @Test
  void aContestedKeyMeetsWhatEveryCandidateMeets() {
    Answer bothOpen = set("{\"state\":\"open\",\"why\":\"dry\"}", "{\"state\":\"open\"}");

    assertThat(OPEN.objection(bothOpen, NOW)).isNull();
    assertThat(Requirement.parse("road:R12:why=dry").objection(bothOpen, NOW))
        .contains("contested", "has no why");
    assertThat(OPEN.objection(set("{\"state\":\"closed\"}", "{\"state\":\"open\"}"), NOW))
        .contains("contested", "closed", "muster resolve");
    assertThat(OPEN.objection(bothOpen, new Occasion(3, 0))).contains("contested");
  }

  @Test
  void aCandidateThatWasNotShownMeetsNothing() {
    var shown =
        (Result.Latest)
            set("{\"state\":\"open\",\"n\":1}", "{\"state\":\"open\"}").results().getFirst();
    var hidden = new Mention(new RecordId(9, 0, Hash.ZERO), 0);
    var abridged = new Result.Latest(shown.series(), shown.candidates(), List.of(hidden));

    assertThat(OPEN.objection(new Answer(List.of(abridged), null), NOW)).contains("contested");
  }

  @Test
  void eachRivalValueMustBeYoungEnough() {
    Requirement young = Requirement.parse("road:R12:@age<=1s");
    Occasion whenOnlyTheFirstIsOld = new Occasion(Occasion.LATEST_VERSION, 1_001);

    assertThat(young.objection(set("1", "2"), whenOnlyTheFirstIsOld)).contains("last reported");
    assertThat(young.objection(set("1", "2", "1"), whenOnlyTheFirstIsOld)).isNull();
  }

  @Test
  void inADecisionOfTheFirstVersionTextIsNoNumber() {
    assertThat(
            Requirement.parse("road:R12:tons<=10")
                .objection(set("{\"tons\":\"1\"}"), new Occasion(1, 0)))
        .contains("says \"1\"");
  }

  @Test
  void anUnreadKeyMeetsNothing() {
    Terms terms = new Terms("truck", List.of(OPEN), List.of(), List.of(), null, List.of(), false);

    Decision decision = terms.decide(null, NOW, "no hub answers", null);

    assertThat(decision.verdict()).isEqualTo(Decision.NO_GO);
    assertThat(decision.unmet()).contains(new Decision.Unmet(OPEN.text(), "it could not be read"));
  }

  @Test
  void anAbsentKeyMeetsNothing() {
    assertThat(OPEN.objection(new Answer(List.of(), null), NOW)).contains("nobody");
  }

  @Test
  void aSumIsComparedExactly() {
    var part = new Part(1, new BigInteger("9007199254740993"), 1, 0, 0);
    var sum =
        new Answer(List.of(new Result.Sum(new Series("s", "k", Op.ADD), List.of(part))), null);
    assertThat(Requirement.parse("s:k:>9007199254740992").objection(sum, NOW)).isNull();
    assertThat(Requirement.parse("s:k:>9007199254740993").objection(sum, NOW)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "road:R12",
        "road:state=open",
        "road:R12:state=",
        "road:R12:state==open",
        "s:k:>many",
        "s:k:@age>6h",
        "s:k:age<=6h"
      })
  void anUnclearRequirementIsRefused(String text) {
    assertThatThrownBy(() -> Requirement.parse(text)).hasMessageContaining(text);
  }

  @ParameterizedTest
  @CsvSource({"21600000,", "21600001,6 h ago", "-300000,", "-300001,future"})
  void aReportMeetsALimitOnAgeUnlessItIsOlderOrDatedAhead(long nowMillis, String objection) {
    String found =
        Requirement.parse("road:R12:@age<=6h").objection(set("1"), new Occasion(2, nowMillis));
    assertThat(String.valueOf(found)).contains(String.valueOf(objection));
  }

  @Test
  void aFieldMayHaveAColon() {
    Requirement quoted = Requirement.parse("road:R12:\"maxweight:hgv\">=18");
    assertThat(quoted.objection(set("{\"maxweight:hgv\":40}"), NOW)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          road:R:12:"a:b">=18     | road     | R:12    | a:b    | road     | R:12:"a  | b"
          site:S1:"age <5"=3      | site     | S1      | age <5 |          |          |
          "osm:road":R12:state=3  | osm:road | R12     | state  | "osm     | road":R12 | state
          "a:b":way=7:state=3     | a:b      | way=7   | state  | "a       | b"       | way
          "a:b":A->B:state=3      | a:b      | A->B    | state  |          |          |
          road:R12:"state"=3      | road     | R12     | "state" | road    | R12      | "state"
          road:A:"b:c":state=3    | road     | A:"b:c" | state  | road     | A:"b:c"  | state
          road:R12:note=x:"a:b"=3 | road     | R12     | note   | road     | R12      | note
          "road":R12:state=3      | "road"   | R12     | state  | "road"   | R12      | state
          """)
  void quotesEncloseOnlyWhatNeedsThemAndNothingInOldDecisions(
      String text,
      String kind,
      String key,
      String field,
      String oldKind,
      String oldKey,
      String oldField) {
    Requirement now = Requirement.parse(text);
    assertThat(now.item().keys()).isEqualTo(Keys.one(kind, key));
    assertThat(now.comparison().field()).isEqualTo(field);
    assertThat(now.text()).isEqualTo(text);

    if (oldKind != null) {
      Requirement old = Requirement.parse(text, false);
      assertThat(old.item().keys()).isEqualTo(Keys.one(oldKind, oldKey));
      assertThat(old.comparison().field()).isEqualTo(oldField);
      assertThat(old.text()).isEqualTo(text);
    }
  }

  @Test
  void aDecisionOfTheLastReleaseIsAuditedWithNoNestedFields() {
    assertThat(
            Requirement.parse("road:R12:a.b=1")
                .objection(set("{\"a\":{\"b\":1}}"), new Occasion(3, 0)))
        .isEqualTo("it has no a.b");
  }

  private static Answer set(String... values) {
    List<Candidate> candidates = new ArrayList<>();
    for (int i = 0; i < values.length; i++) {
      var content = new Content(Bytes.utf8(values[i]), 0, Hash.ZERO, null);
      candidates.add(new Candidate(new RecordId(i + 1, 0, Hash.ZERO), i, content));
    }
    return new Answer(
        List.of(new Result.Latest(new Series("road", "R12", Op.SET), candidates)), null);
  }
}
