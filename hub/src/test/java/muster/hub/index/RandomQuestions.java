package muster.hub.index;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.print.QuestionText;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;

/** Seeded values with missing, misspelt and mistyped fields, and questions about them. */
final class RandomQuestions {
  private static final List<String> COMPARISONS =
      List.of(
          "state=closed",
          "state=open",
          "state!=closed",
          "load>=2",
          "load<2.5",
          "load=2",
          "load!=2",
          "load>1000",
          "by.team=x",
          "by.team!=7",
          "by=x",
          "value<0",
          "value=closed",
          "@key.2=1",
          "@key.3!=2",
          "@key.3>0");
  private static final List<String> FIELDS =
      List.of("state", "load", "by.team", "by", "value", "@key", "@key.3", "nothing");

  private final Random random;
  private final int keys;
  private final int variety;

  RandomQuestions(Random random) {
    this.random = random;
    keys = pick(List.of(2, 8, 60, 400));
    variety = pick(List.of(3, 1000, 1000));
  }

  String restOfKey() {
    int key = random.nextInt(keys);
    return "/" + key % 3 + (key < 3 ? "" : "/" + key / 3);
  }

  String value() {
    Random dice = new Random(new Random(random.nextInt(variety)).nextLong());
    if (dice.nextInt(12) == 0) {
      return List.of("-3", "\"closed\"", "[1]", "{no json", "null").get(dice.nextInt(5));
    }
    return Stream.of(
            "|'state':'closed'|'state':'closed'|'state':'open'|'state':'open'|'state':'Closed'|'state':''|'state':null",
            "|'load':2|'load':'2'|'load':'02'|'load':2.50|'load':0.1|'load':-7|'load':'n/a'|'load':1e30|'load':true|'load':'1.420'",
            "|'by':{'team':'x'}|'by':{'team':7}|'by':'x'|'by.team':'y'|'by':{'team':'x'},'by.team':'z'",
            "|'lat':27.6,'lon':83.2|'lat':'27.9','lng':'83.2'|'Latitude':30,'LON':80|'lat':95,'lon':0"
                + "|'geometry':{'type':'LineString','coordinates':[[82,27.7],[84,27.7]]}")
        .map(choices -> choices.split("\\|", -1))
        .map(choices -> choices[dice.nextInt(choices.length)].replace('\'', '"'))
        .filter(member -> !member.isEmpty())
        .collect(Collectors.joining(",", "{", "}"));
  }

  Query.Select question() {
    List<String> where =
        Stream.generate(() -> pick(COMPARISONS)).limit(pick(List.of(0, 1, 1, 2))).toList();
    String near = random.nextInt(4) > 0 ? null : "27.6,83.2," + pick(List.of(1, 20, 40));
    Filter filter = new QuestionText(where, null, null, near).filter(0).between(time(), time());
    boolean history = random.nextInt(8) == 0;
    Grouping grouping =
        new Grouping(
            Stream.generate(() -> pick(FIELDS)).limit(random.nextInt(3)).distinct().toList(),
            history || random.nextBoolean() ? null : pick(List.of("load", "value", "@key.3")));
    String kind = random.nextInt(12) == 0 ? "Road" : RandomDetails.KIND;
    Keys all = Keys.all(kind);
    return new Query.Select(
        pick(List.of(all, all, all, Keys.prefix(kind, "a/1"), Keys.one(kind, "a/1"))),
        history,
        !history && random.nextInt(6) == 0 ? filter.onlyContested() : filter,
        random.nextBoolean() ? grouping : null,
        new Page(pick(List.of(1, 5, 1000)), random.nextInt(4) == 0, null));
  }

  private Long time() {
    return random.nextInt(4) == 0 ? Long.valueOf(random.nextInt(pick(List.of(10, 100)))) : null;
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
